package io.sealstore.http.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.PartialDeletionException;
import org.junit.jupiter.api.Test;

class HttpFailureTest {
  @Test
  void omitsTransactionIdOfOnePageOfDeletion() {
    var error = new PartialDeletionException(0, new OutcomeUnknownException("id", "timeout"));

    HttpFailure.ErrorBody body = HttpFailure.fromThrowable(error, /* canWrite= */ true).toBody();

    assertThat(body.outcome()).isEqualTo("unknown");
    assertThat(body.transactionId()).isNull();
  }

  @Test
  void marksOnlyForgottenOutcome() {
    for (boolean isForgotten : new boolean[] {false, true}) {
      var error = new OutcomeUnknownException("id", "detail", isForgotten);

      assertThat(HttpFailure.fromThrowable(error, /* canWrite= */ true).toBody().forgotten())
          .isEqualTo(isForgotten ? true : null);
    }
  }

  @Test
  void truncatesMessageBetweenCodePoints() {
    String prefix = "a".repeat(499);
    var failure = new HttpFailure(ErrorCode.INVALID_REQUEST, prefix + "\uD83D\uDE00");

    assertThat(new String(Response.ofJson(400, failure.toBody()).body(), UTF_8))
        .contains("\"" + prefix + "\"");
  }
}
