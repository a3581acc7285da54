package io.sealstore.simulator.fuzz;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.Message;
import io.sealstore.simulator.ClusterSpec;
import io.sealstore.simulator.SimulatedCluster;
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
  static final Samples INSTANCE = new Samples();

  final Map<Class<?>, List<Message>> messagesByType = new LinkedHashMap<>();
  final Map<String, SimulatedDirectory> directoriesByNodeId = new LinkedHashMap<>();
  final List<Decision> decisions;

  private Samples() {
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, SPEC)) {
      cluster
          .getNetwork()
          .observeSends(sent ->
              messagesByType
                  .computeIfAbsent(sent.message().getClass(), _ -> new ArrayList<>())
                  .add(sent.message()));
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
