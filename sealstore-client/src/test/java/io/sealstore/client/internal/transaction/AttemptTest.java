package io.sealstore.client.internal.transaction;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.createValue;
import static io.sealstore.client.internal.ScriptedCluster.encodeText;
import static io.sealstore.client.internal.ScriptedCluster.getFailure;
import static io.sealstore.client.internal.ScriptedCluster.getValue;
import static io.sealstore.protocol.transaction.VersionedValue.ABSENT;
import static io.sealstore.protocol.transaction.VersionedValue.OMITTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.VersionedValue;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Point reads and buffered writes within one attempt. */
class AttemptTest {
  private static final Key A = Key.of("t", "a");
  private static final Key B = Key.of("t", "b");
  private static final Key C = Key.of("t", "c");

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final AsyncTransaction tx = cluster.client.beginTransaction(DEFAULT);

  @Test
  void sharesOneSnapshotAmongConcurrentFirstReads() {
    var first = tx.get(A);
    var second = tx.get(B);
    tx.put(B, encodeText("later write"));
    cluster.answerRead(SNAPSHOT, createValue("a"));

    assertThat(cluster.answerRead(SNAPSHOT, createValue("b")).selector())
        .isEqualTo(
            SnapshotSelector.ofExact(SNAPSHOT).withAttempt(ScriptedCluster.PASSED_MILLIS, 0));
    assertThat(getValue(first)).contains(encodeText("a"));
    assertThat(getValue(second)).contains(encodeText("b"));
  }

  @Test
  void continuesOmittedValuesAndSkipsOwnWrites() {
    tx.put(B, new byte[0]);
    var values = tx.getAll(List.of(A, B, C));
    assertThat(cluster.answerRead(SNAPSHOT, OMITTED, ABSENT).keys()).containsExactly(A, C);
    assertThat(cluster.answerRead(SNAPSHOT, createValue("a")).keys()).containsExactly(A);
    var unusedCommit = tx.commit();

    assertThat(getValue(values).get(0)).contains(encodeText("a"));
    assertThat(getValue(values).get(1)).contains(new byte[0]);
    assertThat(getValue(values).get(2)).isEmpty();
    assertThat(cluster.acceptCommit().transaction().reads().keyHashes())
        .containsExactlyInAnyOrder(A.getHash(), C.getHash());
  }

  @Test
  void readsLastOwnWriteAsCopy() {
    for (int index = 0; index < 200; index++) {
      tx.put(Key.of("t", "k" + index % 100), encodeText("v" + index));
    }
    tx.delete(Key.of("t", "k99"));
    getValue(tx.get(Key.of("t", "k0"))).orElseThrow()[0] = 'X';

    assertThat(getValue(tx.get(Key.of("t", "k0")))).contains(encodeText("v100"));
    assertThat(getValue(tx.get(Key.of("t", "k99")))).isEmpty();
    assertThat(cluster.hasRequests()).isFalse();
  }

  @Test
  void addsOwnDeltaToCounterAndNoConflictForSnapshotRead() {
    tx.addToCounter(A, -2, 0);
    var count = tx.getSnapshotView().getCounter(A);
    var request =
        cluster.answerRead(
            SNAPSHOT, new VersionedValue(1, ByteBuffer.allocate(8).putLong(7).array()));
    var unusedCommit = tx.commit();

    assertThat(request.keys()).containsExactly(A.toCounterKey());
    assertThat(getValue(count)).isEqualTo(5);
    assertThat(cluster.acceptCommit().transaction().reads().isEmpty()).isTrue();
  }

  @Test
  void rejectsAccessAfterCommit() {
    var outstanding = tx.get(A);
    var unusedCommit = tx.commit();
    cluster.answerRead(SNAPSHOT, ABSENT);

    assertThat(getFailure(outstanding, IllegalStateException.class)).hasMessageContaining("ended");
    assertThatIllegalStateException().isThrownBy(() -> tx.delete(A));
    assertThatIllegalStateException().isThrownBy(() -> tx.commit().join());
  }

  @Test
  void rejectsWritesBeyondLimits() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> tx.put(A, new byte[Limits.MAX_VALUE_BYTES + 1]))
        .withMessageContaining("valueBytes=");
    byte[] largeValue = new byte[Limits.MAX_VALUE_BYTES];
    IntStream.range(0, 20).forEach(index -> tx.put(Key.of("t", "k" + index % 7), largeValue));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> tx.put(A, largeValue))
        .withMessageContaining("transactionBytes=");
    IntStream.range(0, Limits.MAX_TRANSACTION_KEYS)
        .forEach(index -> tx.delete(Key.of("t", "k" + index)));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> tx.delete(A))
        .withMessageContaining("writeCount=");
  }

  @Test
  void readsManyKeysInPartsButRejectsTheirCommit() {
    int keyCount = Limits.MAX_TRANSACTION_KEYS + 1;
    var values =
        tx.getAll(
            IntStream.range(0, keyCount).mapToObj(index -> Key.of("t", "k" + index)).toList());
    while (cluster.hasRequests()) {
      ReadRequest request = cluster.receiveRequest(ReadRequest.class);
      cluster.sendReply(
          new ReadReply(
              request.requestId(), SNAPSHOT, Collections.nCopies(request.keys().size(), ABSENT)));
    }
    tx.delete(A);

    assertThat(getValue(values)).hasSize(keyCount);
    assertThat(getFailure(tx.commit(), IllegalArgumentException.class))
        .hasMessageContaining("readCount=20001");
  }
}
