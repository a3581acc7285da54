package io.sealstore.transaction.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.TrimHold;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.CheckpointReply;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.AdminMessage.DigestRequest;
import io.sealstore.protocol.message.LayoutMessage.TrimLimit;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.TestNetwork;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkList;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.reader.Reader;
import io.sealstore.transaction.reader.ReaderInternals;
import io.sealstore.transaction.reader.ReaderSettings;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Readers on a {@link MemoryLog}, and a reference state that replays without checkpoints. */
final class ReaderCluster implements AutoCloseable {
  final TestNetwork network = new TestNetwork();
  final MemoryLog log = new MemoryLog(network.startNode("log"));

  private final ReaderSettings settings;
  private final Environment operator = network.startNode("operator");
  private final List<AdminMessage> replies = new ArrayList<>();
  private final Map<String, Reader> readersById = new TreeMap<>();
  private final Replayer referenceReplayer;
  private final RecordStore referenceStore;
  private final NavigableMap<Long, Long> referenceDigestsByOffset = new TreeMap<>();
  private Topology topology = createTopology(1, 0);

  ReaderCluster(ReaderSettings settings) {
    this.settings = settings;
    this.referenceReplayer = new Replayer(settings.replayFormat(), BucketRange.ALL, new Metrics());
    this.referenceStore = new RecordStore(settings.store());
    operator.addMessageHandler(DigestReply.class, (_, reply) -> replies.add(reply));
    operator.addMessageHandler(AdminFailure.class, (_, reply) -> replies.add(reply));
    operator.addMessageHandler(CheckpointReply.class, (_, reply) -> replies.add(reply));
    // Stands for a layout node that knows of no backup.
    operator.scheduleRepeatedly(
        Timing.POLL_INTERVAL_NANOS,
        () ->
            topology
                .getNodeIds(Role.READER)
                .forEach(nodeId ->
                    operator
                        .getPeer(nodeId)
                        .send(
                            new TrimLimit(
                                "layout", Long.MAX_VALUE, /* standbyOffset= */ 0, TrimHold.NONE))));
  }

  static String getReaderId(int shard, int replica) {
    return "reader-" + shard + "-" + replica;
  }

  /** Replaces all readers by empty ones. */
  void startReaders(int shardCount, int replicaCount) {
    topology.getNodeIds(Role.READER).forEach(network::stopNode);
    topology = createTopology(shardCount, replicaCount);
    topology.getNodeIds(Role.READER).forEach(this::startReader);
  }

  void startReader(String nodeId) {
    var context = NodeContext.create(network.startNode(nodeId), topology);
    readersById.put(nodeId, new Reader(context, settings));
    context.layouts().adoptLayout(log.getLayout());
  }

  RecordStore getStore(String readerId) {
    return ReaderInternals.getStore(readersById.get(readerId));
  }

  void appendBatch(List<TransactionRecord> batch) {
    byte[] entry = BatchEntry.encodeEntry(1, 1, batch);
    referenceReplayer.applyBatch(log.getNextOffset(), entry, referenceStore);
    referenceStore.flushWrites();
    referenceDigestsByOffset.put(log.getNextOffset(), referenceStore.getDigest());
    log.appendEntry(entry);
  }

  /** Appends a checkpoint as format version 3 wrote it, and trims the log below it. */
  void appendChunkCheckpoint() {
    var header = new ChunkHeader(BucketRange.ALL, log.getNextOffset() - 1);
    List<byte[]> chunks = ChunkWriter.encodeTableChunks(header, referenceReplayer, 500);
    int tableChunkCount = chunks.size();
    chunks.addAll(ChunkWriter.encodeRecordChunks(header, referenceStore, 500));
    long[] offsets =
        LongStream.rangeClosed(1, chunks.size())
            .map(index -> header.startOffset() + index)
            .toArray();
    long[] epochs = Arrays.stream(offsets).map(_ -> log.getLayout().epoch()).toArray();
    chunks.forEach(chunk -> log.appendEntry(ChunkWriter.compressChunk(chunk)));
    log.appendEntry(
        ChunkWriter.encodeManifest(
            new ManifestHeader(
                BucketRange.ALL, header.startOffset(), referenceReplayer.getLogBytes(), 1),
            new ChunkList(tableChunkCount, epochs, offsets)));
    log.handleTrim(new Trim(header.startOffset() + 1, 0, new byte[0]));
  }

  CheckpointReply requestCheckpoint(String readerId) {
    return (CheckpointReply) exchangeMessages(readerId, new CheckpointRequest(1));
  }

  long sumReaderMetrics(String name) {
    return topology.getNodeIds(Role.READER).stream()
        .mapToLong(nodeId -> network.getMetric(nodeId, name))
        .sum();
  }

  /** Waits until every reader has applied the log, and compares them with the reference. */
  void assertReadersEqualReference() {
    long lastOffset = log.getNextOffset() - 1;
    long digestSum = 0;
    for (Topology.Node node : topology.getNodes(Role.READER)) {
      network.runUntil(() ->
          network.getMetric(node.id(), "reader_applied_offset") >= lastOffset
              && network.getMetric(node.id(), "reader_serving") == 1
              && network.getMetric(node.id(), "reader_loading") == 0);
      StateDigests digests =
          ((DigestReply) exchangeMessages(node.id(), new DigestRequest(1, 0))).digests();
      assertThat(digests.verdictDigest()).isEqualTo(referenceReplayer.getDigest());
      digestSum += digests.recordDigest();
    }
    int replicaCount = topology.getNodes(Role.READER).size() / topology.shardCount();
    assertThat(digestSum).isEqualTo(replicaCount * referenceStore.getDigest());
    assertThat(sumReaderMetrics("reader_digest_mismatches_total")).isZero();
  }

  /** Compares each snapshot that the only shard's reader declares readable with the reference. */
  void assertReadableSnapshotsEqualReference(String readerId) {
    int readableCount = 0;
    for (var expected : referenceDigestsByOffset.entrySet()) {
      if (exchangeMessages(readerId, new DigestRequest(1, expected.getKey()))
          instanceof DigestReply reply) {
        assertThat(reply.digests().recordDigest()).isEqualTo(expected.getValue());
        readableCount++;
      }
    }
    assertThat(readableCount).isPositive();
  }

  @Override
  public void close() {
    network.close();
    referenceStore.close();
  }

  private AdminMessage exchangeMessages(String nodeId, AdminMessage request) {
    operator.getPeer(nodeId).send(request);
    network.runUntil(() -> !replies.isEmpty());
    return replies.removeFirst();
  }

  private static Topology createTopology(int shardCount, int replicaCount) {
    List<Topology.Node> nodes = new ArrayList<>();
    nodes.add(new Topology.Node("log", List.of(Role.SEQUENCER, Role.STORAGE), "log", 0));
    for (int shard = 0; shard < shardCount; shard++) {
      for (int replica = 0; replica < replicaCount; replica++) {
        String nodeId = getReaderId(shard, replica);
        nodes.add(new Topology.Node(nodeId, List.of(Role.READER), nodeId, shard));
      }
    }
    return new Topology("cluster", 0, 1, shardCount, nodes);
  }
}
