package io.sealstore.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.IdempotencyKey;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.RequestKey;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.simulator.runtime.Transmission;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The oracle rejects a duplicate from a client's memory unless the manual permits it. */
class RepeatOracleTest {
  private static final Duration LIFETIME = Duration.ofSeconds(1);
  private static final long POSITION = 4096;

  private final RepeatOracle oracle = new RepeatOracle();
  private long callCount;

  @Test
  void acceptsOwnCommitOnlyAfterLimitOfSameKey() {
    loseReply();
    Operation repeat = beginCall(LIFETIME.multipliedBy(5));

    reportLimit("other payment");
    assertThat(oracle.mayRememberCommit(repeat, POSITION)).isFalse();
    reportLimit("payment");
    assertThat(oracle.mayRememberCommit(repeat, POSITION)).isTrue();
    assertThat(oracle.mayRememberCommit(repeat, POSITION + 1)).isFalse();
  }

  @Test
  void rejectsCommitOfAnsweredRequest() {
    loseReply();
    Operation repeat = beginCall(Duration.ZERO);
    repeat.endNanos = 0;
    oracle.reportResult(repeat, POSITION);

    Operation newRequest = beginCall(LIFETIME);
    reportLimit("payment");

    assertThat(oracle.mayRememberCommit(newRequest, POSITION)).isFalse();
  }

  private void loseReply() {
    Operation call = beginCall(Duration.ZERO);
    call.commitPosition = POSITION;
    call.endNanos = 0;
    oracle.reportUnknown(call, /* nowNanos= */ 0, /* isForgotten= */ false);
  }

  private Operation beginCall(Duration startTime) {
    IdempotencyKey key = IdempotencyKey.of("payment").withLifetime(LIFETIME);
    var call = new Operation(++callCount, "client", false, 0, 0, key, startTime.toNanos(), 0);
    oracle.beginCall(call);
    return call;
  }

  private void reportLimit(String keyName) {
    var key = new RequestKey(keyName, LIFETIME.toMillis(), 1, 1);
    sendMessage("client", "gateway", new CloseKeyRequest(1, Priority.NORMAL, key, new byte[0]));
    sendMessage(
        "gateway",
        "client",
        new CloseKeyReply(1, CloseKeyReply.Status.FORGOTTEN, POSITION, VersionedValue.ABSENT));
  }

  private void sendMessage(String senderId, String receiverId, Message message) {
    oracle.observeSend(
        new Transmission(new Member(senderId, 1), 1, VersionRange.SUPPORTED, receiverId, message));
  }
}
