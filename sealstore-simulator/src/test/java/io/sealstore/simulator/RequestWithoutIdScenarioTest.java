package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sealstore.Key;
import io.sealstore.client.Precondition;
import io.sealstore.client.TransactionOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two copies of a request with a lifetime key, and without an id or a stored refusal. */
class RequestWithoutIdScenarioTest {
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withIdempotencyKey("order");

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0));

  @Test
  @ExpectedToFail(value = "request-without-identity", withExceptions = AssertionError.class)
  void abortsRequestThatHttpServiceReadsAfterRefusal() {
    assertThat(catchSaleFailure(List.of(Precondition.ofPresence(Key.of("hold", "absent")))))
        .hasMessageContaining("CONDITION_FAILED");

    // The HTTP service starts the call only when it reads the delayed request.
    assertThat(catchSaleFailure(List.of())).isNotNull();
  }

  private @Nullable Throwable catchSaleFailure(List<Precondition> preconditions) {
    var sale =
        cluster
            .connectClient()
            .getApi()
            .commitConditionally(
                OPTIONS, preconditions, writes -> writes.put(Key.of("seat", "1"), new byte[1]));
    return catchThrowable(() -> cluster.waitForResult(sale));
  }
}
