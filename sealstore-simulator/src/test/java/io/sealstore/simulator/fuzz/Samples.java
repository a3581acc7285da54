package io.sealstore.simulator.fuzz;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ChangeRequest;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.UnreserveRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.simulator.ClusterSpec;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.UploadedFiles;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.oracle.LogOracle.Decision;
import io.sealstore.simulator.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Valid messages, entries and disks from one simulated run, from which fuzzing starts. */
final class Samples {
  static final ClusterSpec SPEC = ClusterSpec.of(1, 1, 2, 0);
  static final List<Class<? extends ClientMessage>> REQUEST_TYPES =
      List.of(
          CommitRequest.class,
          ReadRequest.class,
          ScanRequest.class,
          TableScanRequest.class,
          ValidateRequest.class,
          ChangeRequest.class,
          ReserveRequest.class,
          UnreserveRequest.class);

  /** A seed also selects the kinds of operations, so not every run sends every request type. */
  static final Samples INSTANCE =
      LongStream.rangeClosed(1, 20)
          .mapToObj(Samples::new)
          .filter(samples -> samples.messagesByType.keySet().containsAll(REQUEST_TYPES))
          .findFirst()
          .orElseThrow();

  final Map<Class<?>, List<Message>> messagesByType = new LinkedHashMap<>();
  final Map<String, SimulatedDirectory> directoriesByNodeId = new LinkedHashMap<>();
  final UploadedFiles uploads = new UploadedFiles();
  final List<Decision> decisions;

  private Samples(long seed) {
    try (var cluster = SimulatedCluster.startCluster(seed, SPEC)) {
      cluster
          .getNetwork()
          .observeSends(sent ->
              messagesByType
                  .computeIfAbsent(sent.message().getClass(), _ -> new ArrayList<>())
                  .add(sent.message()));
      cluster.getNetwork().observeSends(sent -> uploads.observeMessage(sent.message()));
      var workload = Workload.startWorkload(cluster);
      cluster.waitUntil(() -> workload.getCommitCount() >= 100, RECOVERY_TIMEOUT);
      cluster.getSequencer().kill();
      cluster.waitUntil(() -> workload.getCommitCount() >= 300, RECOVERY_TIMEOUT);
      workload.finishWorkload();
      cluster.runFor(Duration.ofSeconds(1));
      cluster
          .getNodes()
          .forEach(node -> directoriesByNodeId.put(node.getId(), node.getDirectory().createCopy()));
      decisions =
          LongStream.range(Layout.FIRST_OFFSET, cluster.getLogOracle().getEndOffset())
              .mapToObj(cluster.getLogOracle()::getDecision)
              .toList();
    }
  }

  <M extends Message> List<M> getMessages(Class<M> type) {
    return messagesByType.getOrDefault(type, List.of()).stream().map(type::cast).toList();
  }

  /** Returns up to {@code count} evenly spaced elements. */
  static <T> List<T> selectElements(List<T> elements, int count) {
    return IntStream.range(0, Math.min(count, elements.size()))
        .mapToObj(index -> elements.get(index * Math.max(1, elements.size() / count)))
        .toList();
  }

  static byte[] encodeMessage(Message message) {
    ByteBuf output = Unpooled.buffer();
    MessageCodec.writeMessage(output, message);
    return ByteBufUtil.getBytes(output);
  }
}
