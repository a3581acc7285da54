package io.sealstore.http.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HttpFailureTest {
  @Test
  void truncatesMessageBetweenCodePoints() {
    String prefix = "a".repeat(499);
    var failure = new HttpFailure(ErrorCode.INVALID_REQUEST, prefix + "\uD83D\uDE00");

    assertThat(new String(Response.ofJson(400, failure.toBody()).body(), UTF_8))
        .contains("\"" + prefix + "\"");
  }
}
