package io.sealstore.client.internal.transaction;

import static io.sealstore.client.internal.ScriptedCluster.POSITION;
import static io.sealstore.client.internal.ScriptedCluster.getFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.ChangeFilter;
import io.sealstore.FeedDefinition;
import io.sealstore.Position;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage.FeedAcknowledgementRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An acknowledgement counts as not applied only if its only copy was refused. */
class FeedRequestTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final CompletableFuture<?> acknowledgement =
      cluster.client.acknowledgeFeed(
          TransactionOptions.DEFAULT,
          new FeedDefinition("billing", ChangeFilter.ofTables(Set.of("payment")), 3_600_000),
          new Position(POSITION));

  @Test
  void reportsUnknownOutcomeWithoutReply() {
    cluster.receiveRequest(FeedAcknowledgementRequest.class);
    cluster.advanceTime(11_000);

    assertThat(getFailure(acknowledgement, OutcomeUnknownException.class).getTransactionId())
        .isEmpty();
  }

  @Test
  void reportsUnknownOutcomeAfterRefusalOfSecondCopy() {
    cluster.refuseRequest(FeedAcknowledgementRequest.class, Refusal.Reason.UNAVAILABLE);
    cluster.refuseRequest(FeedAcknowledgementRequest.class, Refusal.Reason.DISK_FULL);

    assertThat(getFailure(acknowledgement, OutcomeUnknownException.class).isForgotten()).isFalse();
  }

  @Test
  void reportsRefusalOfOnlyCopy() {
    cluster.refuseRequest(FeedAcknowledgementRequest.class, Refusal.Reason.INVALID_REQUEST);

    assertThat(getFailure(acknowledgement, NotAppliedException.class).getReason())
        .isEqualTo(NotAppliedException.Reason.INVALID_REQUEST);
  }
}
