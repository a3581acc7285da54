package io.sealstore.http.api;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Retry.Cause;
import io.sealstore.client.SnapshotClient.Snapshot;
import io.sealstore.client.SnapshotClient.TableCursor;
import io.sealstore.http.api.Bodies.Options;
import io.sealstore.http.json.Json;
import io.sealstore.http.server.ErrorCode;
import io.sealstore.http.server.HttpFailure;
import io.sealstore.http.server.HttpFailure.Retry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Each step passes the state through its token, as consecutive requests do. */
class RetryStateTest {
  private static final Key KEY = Key.of("seat", "hot");
  private static final Snapshot SNAPSHOT = new Snapshot(7, new Position(8191), 1234);

  private String token;
  private int remainingMillis = 10_000;

  @Test
  void keepsOutcomeUnknownIfNoRetryFollowsRefusalAtHotKey() {
    Throwable unknown =
        new OutcomeUnknownException("id", "")
            .initCause(new NotAppliedException(Reason.OVERLOADED, KEY, ""));

    Throwable error =
        LostAttempts.handleCommit(failedFuture(unknown), /* state= */ null, /* hasFirstId= */ false)
            .toCompletableFuture()
            .exceptionNow();

    assertThat(HttpFailure.fromThrowable(error, /* canWrite= */ true).toBody())
        .matches(body -> body.outcome().equals("unknown") && body.cause() == ErrorCode.OVERLOADED);
  }

  @Test
  void queuesFastTransactionAfterTwelveLosses() {
    for (int lossCount = 1; lossCount < 12; lossCount++) {
      Retry retry = loseAttempt(1, Reason.CONFLICT);
      assertThat(retry.queued()).isFalse();
      assertThat(retry.delayMillis()).isBetween(0, Math.min(500, 1 << lossCount));
    }

    assertThat(loseAttempt(1, Reason.CONFLICT).queued()).isTrue();
  }

  @Test
  void queuesSlowTransactionSoonerAndExtendsLeaseAfterLossInTurn() {
    for (int index = 0; index < 3; index++) {
      assertThat(loseAttempt(300, Reason.CONFLICT).queued()).isFalse();
    }

    assertThat(loseAttempt(300, Reason.CONFLICT).queued()).isTrue();
    assertThat(parseState().getClaimedDuration()).isEqualTo(Duration.ofMillis(300));
    assertThat(loseAttempt(300, Reason.CONFLICT).queued()).isTrue();
    assertThat(parseState().getClaimedDuration()).isEqualTo(Duration.ofMillis(600));
  }

  @Test
  void queuesAfterQuarterOfTimeout() {
    assertThat(loseAttempt(2500, Reason.CONFLICT).queued()).isTrue();
  }

  @Test
  void queuesAtOnceInQueueThatOutlastsOneRequest() {
    assertThat(loseAttempt(1, Reason.OVERLOADED).queued()).isTrue();
    assertThat(parseState().isConflictKey(KEY)).isTrue();
  }

  @Test
  void queuesAtOnceAfterConflictWithReservation() {
    var cause = new io.sealstore.client.Retry(Cause.RESERVED, Optional.of(KEY));
    var failure = new NotAppliedException(Reason.CONFLICT, KEY, "").withRetries(List.of(cause));

    assertThat(loseAttempt(1, failure).queued()).isTrue();
  }

  @Test
  void offersNoRetryAfterFinalRefusal() {
    assertThat(loseAttempt(1, Reason.OUT_OF_BOUNDS)).isNull();
  }

  @Test
  void keepsLogAndTimeOfFirstRead() {
    recordRead(SNAPSHOT);
    recordRead(new Snapshot(8, SNAPSHOT.position(), 5678));

    assertThat(parseState().getSnapshotAt(SNAPSHOT.position())).isEqualTo(SNAPSHOT);
  }

  @Test
  void rejectsDamagedTokenAndThatOfTableScan() {
    recordRead(SNAPSHOT);
    String cursor =
        new TableScanToken(SNAPSHOT, new TableCursor(0, 1, new byte[64])).formatText("seat");

    for (String text :
        List.of("", "!", token.substring(4), token.replaceFirst("AAAA", "AAAB"), cursor)) {
      token = text;
      assertThatThrownBy(this::parseState).hasMessageContaining("retryToken has a wrong syntax");
    }
    assertThatThrownBy(() -> TableScanToken.parseText(cursor, "hold"))
        .hasMessageContaining("table=hold");
  }

  @Test
  void keepsTimeOfSnapshotInCursorOfTableScan() {
    for (Snapshot snapshot : List.of(SNAPSHOT, Snapshot.ofHistory(7, SNAPSHOT.position()))) {
      String text =
          new TableScanToken(snapshot, new TableCursor(1, 2, new byte[] {3})).formatText("seat");

      TableScanToken parsed = TableScanToken.parseText(text, "seat");

      assertThat(parsed.snapshot()).isEqualTo(snapshot);
      assertThat(parsed.cursor())
          .usingRecursiveComparison()
          .isEqualTo(new TableCursor(1, 2, new byte[] {3}));
    }
  }

  private Retry loseAttempt(int attemptMillis, Reason reason) {
    return loseAttempt(attemptMillis, new NotAppliedException(reason, KEY, ""));
  }

  private Retry loseAttempt(int attemptMillis, NotAppliedException failure) {
    recordRead(SNAPSHOT);
    remainingMillis -= attemptMillis;
    Throwable error =
        LostAttempts.handleCommit(failedFuture(failure), parseState(), /* hasFirstId= */ false)
            .toCompletableFuture()
            .exceptionNow();
    Retry retry = HttpFailure.fromThrowable(error, /* canWrite= */ true).toBody().retry();
    token = retry == null ? null : retry.retryToken();
    return retry;
  }

  private void recordRead(Snapshot snapshot) {
    RetryState state = parseState();
    state.recordRead(snapshot, /* hasExpiringRecord= */ false);
    token = state.formatToken();
  }

  private RetryState parseState() {
    Map<String, Object> fields = new HashMap<>(Map.of("remainingMillis", remainingMillis));
    fields.put("retryToken", token);
    return RetryState.parseOptions(
        Json.parseBody(ByteBuffer.wrap(Json.encodeValue(fields)), Options.class));
  }
}
