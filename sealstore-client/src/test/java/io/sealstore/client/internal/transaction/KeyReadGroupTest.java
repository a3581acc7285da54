package io.sealstore.client.internal.transaction;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.createValue;
import static io.sealstore.client.internal.ScriptedCluster.getFailure;
import static io.sealstore.client.internal.ScriptedCluster.getValue;
import static io.sealstore.protocol.transaction.VersionedValue.ABSENT;
import static io.sealstore.protocol.transaction.VersionedValue.OMITTED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which reads of an attempt share a request. */
class KeyReadGroupTest {
  private static final Key FIRST_KEY = Key.of("t", "first");
  private static final Key SECOND_KEY = Key.of("t", "second");
  private static final Key IDEMPOTENCY_KEY = IdempotencyRecord.createKey("order");
  private static final TransactionOptions IDEMPOTENT =
      DEFAULT.withReadMode(ReadMode.BARRIER).withIdempotencyKey("order");

  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void sendsEachRoundOfIndependentReadsInOneRequest() {
    var result =
        cluster.client.runReadOnly(
            tx -> joinTexts(followLink(tx, FIRST_KEY), followLink(tx, SECOND_KEY)));

    ReadRequest first = cluster.answerRead(SNAPSHOT, createValue("a"), createValue("b"));
    ReadRequest second = cluster.answerRead(SNAPSHOT, createValue("x"), createValue("y"));

    assertThat(first.keys()).containsExactly(FIRST_KEY, SECOND_KEY);
    assertThat(second.keys()).containsExactly(Key.of("t", "a"), Key.of("t", "b"));
    assertThat(second.selector())
        .isEqualTo(
            SnapshotSelector.ofExact(SNAPSHOT).withAttempt(ScriptedCluster.PASSED_MILLIS, 0));
    assertThat(getValue(result).value()).isEqualTo("xy");
  }

  @Test
  void readsOmittedValueAgainAndTracksOnlyTrackedReads() {
    var result =
        cluster.client.runTransaction(tx -> {
          var texts =
              joinTexts(readText(tx, FIRST_KEY), readText(tx.getSnapshotView(), SECOND_KEY));
          tx.put(SECOND_KEY, new byte[1]);
          return texts;
        });

    cluster.answerRead(SNAPSHOT, createValue("a"), OMITTED);
    assertThat(cluster.answerRead(SNAPSHOT, createValue("b")).keys()).containsExactly(SECOND_KEY);

    assertThat(cluster.acceptCommit().transaction().reads().keyHashes())
        .containsExactly(FIRST_KEY.getHash());
    assertThat(getValue(result).value()).isEqualTo("ab");
  }

  @Test
  void failsEveryReadOfRefusedRequest() {
    List<CompletableFuture<String>> reads = new ArrayList<>();
    var result =
        cluster.client.runTransaction(tx -> {
          reads.addAll(List.of(readText(tx, FIRST_KEY), readText(tx, SECOND_KEY)));
          return joinTexts(reads.get(0), reads.get(1));
        });

    cluster.refuseRequest(ReadRequest.class, Refusal.Reason.INVALID_REQUEST);

    assertThat(reads).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(getFailure(result, NotAppliedException.class).getReason())
        .isEqualTo(NotAppliedException.Reason.INVALID_REQUEST);
  }

  @Test
  void splitsGroupAtTheLimitOfARequest() {
    int keyCount = KeyRead.MAX_KEYS_PER_REQUEST;
    var result =
        cluster.client.runReadOnly(tx ->
            CompletableFuture.allOf(
                IntStream.rangeClosed(0, keyCount)
                    .mapToObj(index -> tx.get(Key.of("t", "p" + index)))
                    .toArray(CompletableFuture[]::new)));

    cluster.answerRead(
        SNAPSHOT, Collections.nCopies(keyCount, ABSENT).toArray(VersionedValue[]::new));
    cluster.answerRead(SNAPSHOT, ABSENT);

    assertThat(result).isCompleted();
  }

  @Test
  void readsIdempotencyKeyWithFirstRead() {
    var result =
        cluster.client.runTransaction(
            IDEMPOTENT,
            tx -> readText(tx, FIRST_KEY).thenRun(() -> tx.put(FIRST_KEY, new byte[1])));

    ReadRequest read = cluster.answerStartAndRead(SNAPSHOT, ABSENT, createValue("a"));

    assertThat(read.keys()).containsExactly(IDEMPOTENCY_KEY, FIRST_KEY);
    assertThat(cluster.acceptCommit().transaction().reads().keyHashes())
        .containsExactly(IDEMPOTENCY_KEY.getHash(), FIRST_KEY.getHash());
    assertThat(getValue(result).isDuplicate()).isFalse();
  }

  @Test
  void showsNoValueToRepeatAndDiscardsItsWrites() {
    List<String> seenTexts = new ArrayList<>();
    var result =
        cluster.client.runTransaction(
            IDEMPOTENT,
            tx -> {
              tx.put(SECOND_KEY, new byte[1]);
              return readText(tx, FIRST_KEY)
                  .thenApply(seenTexts::add)
                  .exceptionally(failure -> false);
            });

    byte[] record = new IdempotencyRecord(OptionalLong.empty(), null).encodeValue();
    cluster.answerStartAndRead(SNAPSHOT, new VersionedValue(1, record), createValue("a"));

    assertThat(getValue(result).isDuplicate()).isTrue();
    assertThat(seenTexts).isEmpty();
    assertThat(cluster.hasRequests()).isFalse();
  }

  private static CompletableFuture<String> readText(AsyncReadTransaction transaction, Key key) {
    return transaction.get(key).thenApply(value -> new String(value.orElseThrow(), UTF_8));
  }

  private static CompletableFuture<String> followLink(AsyncReadTransaction transaction, Key key) {
    return readText(transaction, key).thenCompose(link -> readText(transaction, Key.of("t", link)));
  }

  private static CompletableFuture<String> joinTexts(
      CompletableFuture<String> first, CompletableFuture<String> second) {
    return first.thenCombine(second, String::concat);
  }
}
