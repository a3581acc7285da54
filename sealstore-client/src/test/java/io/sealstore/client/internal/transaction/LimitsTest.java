package io.sealstore.client.internal.transaction;

import static io.sealstore.Limits.MAX_TRANSACTION_KEYS;
import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.getFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.client.Precondition;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The documented limits count only what the caller reads and writes. */
class LimitsTest {
  private static final TransactionOptions OPTIONS =
      DEFAULT.withIdempotencyKey("k".repeat(Limits.MAX_SORT_KEY_BYTES));

  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void commitsFunctionAtAllLimits() {
    var result = runFunction(MAX_TRANSACTION_KEYS);

    assertThat(cluster.acceptCommit().transaction().getWriteCount())
        .isEqualTo(MAX_TRANSACTION_KEYS + 1);
    assertThat(result).isCompleted();
  }

  @Test
  void commitsConditionallyAtAllLimits() {
    var result = commitConditionally(OPTIONS, MAX_TRANSACTION_KEYS);
    answerReads();

    assertThat(cluster.acceptCommit().conditions()).hasSize(MAX_TRANSACTION_KEYS + 1);
    assertThat(result).isCompleted();
  }

  @Test
  void rejectsOneMoreReadOrPrecondition() {
    var result = runFunction(MAX_TRANSACTION_KEYS + 1);
    cluster.acceptFence();

    assertThat(getFailure(result, IllegalArgumentException.class))
        .hasMessage("readCount=20001 exceeds the limit of 20000");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> commitConditionally(DEFAULT, MAX_TRANSACTION_KEYS + 1).isDone())
        .withMessage("conditionCount=20001 exceeds the limit of 20000");
  }

  private CompletableFuture<?> runFunction(int readCount) {
    var result =
        cluster.client.runTransaction(
            OPTIONS, tx -> tx.getAll(createKeys(readCount)).thenRun(() -> writeMaximum(tx)));
    answerReads();
    return result;
  }

  private CompletableFuture<?> commitConditionally(TransactionOptions options, int conditionCount) {
    return cluster.client.commitConditionally(
        options,
        createKeys(conditionCount).stream().map(Precondition::ofAbsence).toList(),
        LimitsTest::writeMaximum);
  }

  private void answerReads() {
    while (cluster.isNextRequest(ReadRequest.class)) {
      ReadRequest request = cluster.receiveRequest(ReadRequest.class);
      cluster.sendReply(
          new ReadReply(
              request.requestId(),
              SNAPSHOT,
              Collections.nCopies(request.keys().size(), VersionedValue.ABSENT)));
    }
  }

  private static void writeMaximum(WriteOperations writes) {
    List<Key> keys = createKeys(MAX_TRANSACTION_KEYS);
    int valueBytes = Limits.MAX_TRANSACTION_BYTES / keys.size() - keys.get(0).getEncoded().length;
    keys.forEach(key -> writes.put(key, new byte[valueBytes]));
    writes.put(keys.get(0), new byte[valueBytes + Limits.MAX_TRANSACTION_BYTES % keys.size()]);
    writes.setStoredResult(new byte[Limits.MAX_STORED_RESULT_BYTES]);
  }

  private static List<Key> createKeys(int keyCount) {
    return IntStream.range(0, keyCount)
        .mapToObj(index -> Key.of("t", Integer.toString(100_000 + index)))
        .toList();
  }
}
