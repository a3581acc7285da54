package io.sealstore.log.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StagingGatewayTest {
  private static final int REQUEST_COUNT = 5000;

  @Test
  void rejectsDuplicatesOfRequestIdsThatItHasEvicted() {
    var gateway = new StagingGateway();
    // Each pair of request ids arrives in reverse order.
    assertThat(LongStream.range(0, REQUEST_COUNT)).allMatch(id -> gateway.tryAcceptRequest(id ^ 1));

    assertThat(LongStream.range(0, REQUEST_COUNT)).noneMatch(gateway::tryAcceptRequest);
  }
}
