package io.sealstore.transaction.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.reader.ReaderCluster.TestPeer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** Acts as a gateway of the first reader of a {@link ReaderCluster}. */
abstract class ReaderFixture {
  static final long GATEWAY_INCARNATION = 77;

  /** A key of shard 0 of 2. */
  static final Key KEY = findKey(0);

  final TestPeer gateway = new TestPeer();
  ReaderCluster cluster;
  private long lastClientId;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  static Key findKey(int shard) {
    return IntStream.range(0, 100)
        .mapToObj(index -> Key.of("t", "p" + index))
        .filter(key ->
            BucketRange.ofShard(shard, 2).contains(BucketRange.getBucket(key.getPartitionHash())))
        .findFirst()
        .orElseThrow();
  }

  static SnapshotSelector selectAtLeast(long position, long preferredPosition) {
    return new SnapshotSelector(SnapshotSelector.Mode.AT_LEAST, position, preferredPosition);
  }

  static ShardRead createRead(SnapshotSelector selector, Key... keys) {
    return new ShardRead(1, new ReadRequest(1, Priority.NORMAL, selector, List.of(keys)));
  }

  /** Appends a blind write. Client ids and batch ids count from 1. */
  void writeValue(int valueSize, Key... keys) {
    List<Mutation> mutations =
        Arrays.stream(keys).map(key -> Mutation.ofPut(key, new byte[valueSize])).toList();
    var id = new TransactionId(++lastClientId, 0, 1);
    var record = new TransactionRecord(id, 0, 0, ReadSet.EMPTY, mutations, List.of());
    cluster.appendEntry(BatchEntry.encodeEntry(GATEWAY_INCARNATION, lastClientId, List.of(record)));
  }

  void sendMessage(Message message) {
    cluster.deliverMessage(0, gateway, message);
  }

  <M extends Message> M takeReply(Class<M> type) {
    assertThat(gateway.messages).singleElement().isInstanceOf(type);
    return type.cast(gateway.messages.removeFirst());
  }

  <M extends Message> M sendRequest(Message request, Class<M> replyType) {
    sendMessage(request);
    return takeReply(replyType);
  }

  void assertRefused(Message request, Refusal.Reason reason) {
    assertThat(sendRequest(request, Refusal.class).reason()).isEqualTo(reason);
  }
}
