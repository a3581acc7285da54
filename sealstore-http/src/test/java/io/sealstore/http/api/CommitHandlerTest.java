package io.sealstore.http.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Limits;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.http.api.Bodies.DeleteIdempotencyKeysRequest;
import io.sealstore.http.api.Bodies.ScanRequest;
import io.sealstore.http.json.Json;
import io.sealstore.http.server.ErrorCode;
import io.sealstore.http.server.HttpFailure;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** The handlers of writes, with a client whose calls end only when the test completes them. */
class CommitHandlerTest {
  private final List<CompletableFuture<Object>> calls = new ArrayList<>();
  private final AsyncSealstoreClient client =
      (AsyncSealstoreClient)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {AsyncSealstoreClient.class},
              (_, _, _) -> {
                calls.add(new CompletableFuture<>());
                return calls.getLast();
              });

  @Test
  void refusesDeletionsWhoseKeysExceedTheBudgetUntilOneEnds() {
    var handler =
        new DeletionHandler(() -> client, new DeletionBudget(Limits.MAX_TRANSACTION_BYTES));
    ScanRequest range =
        parseBody(
            "{\"table\":\"t\",\"partitionKey\":\"p\",\"limit\":20000,\"idempotencyKey\":\"k\"}",
            ScanRequest.class);
    var keys = parseBody("{\"prefix\":\"\"}", DeleteIdempotencyKeysRequest.class);
    var _ = handler.deleteRange(range);

    assertOverloaded(() -> handler.deleteRange(range));
    assertOverloaded(() -> handler.deleteIdempotencyKeys(keys));
    assertThat(calls).hasSize(1);
    calls.getFirst().completeExceptionally(new IllegalArgumentException());
    var _ = handler.deleteIdempotencyKeys(keys);
    var _ = handler.deleteIdempotencyKeys(keys);
    assertThat(calls).hasSize(3);
  }

  @Test
  void reportsUnknownOutcomeOfFailureAfterCommit() {
    CompletableFuture<Object> response =
        CommitHandler.createResponse(
                completedFuture("committed"),
                _ -> {
                  throw new IllegalArgumentException();
                })
            .toCompletableFuture();

    HttpFailure failure = HttpFailure.fromThrowable(response.exceptionNow(), /* canWrite= */ true);

    assertThat(failure.toBody().outcome()).isEqualTo("unknown");
  }

  private static void assertOverloaded(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            HttpFailure.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.OVERLOADED));
  }

  private static <T> T parseBody(String json, Class<T> type) {
    return Json.parseBody(ByteBuffer.wrap(json.getBytes(StandardCharsets.UTF_8)), type);
  }
}
