package io.sealstore.tools.admin;

import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.message.AdminMessage.ResetTimeReply;
import io.sealstore.protocol.message.AdminMessage.ResetTimeRequest;
import io.sealstore.protocol.message.Message;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.LongFunction;

/** Changes log time through any serving reader (rule 13). Both requests can be repeated safely. */
public final class LogTimeAdmin {
  /** A time to live counts from the upper bound of a round, which is ahead of log time. */
  private static final Duration BASE_LEAD = Duration.ofSeconds(1);

  private final ClusterAdmin admin;
  private final Duration timeout;

  public LogTimeAdmin(ClusterAdmin admin, Duration timeout) {
    this.admin = admin;
    this.timeout = timeout;
  }

  /** Lowers log time to that of the clocks, and changes nothing unless it is ahead of them. */
  public ResetTimeReply resetTime(Duration expireWithin) throws IOException, InterruptedException {
    long expireWithinMillis = expireWithin.isZero() ? 0 : expireWithin.plus(BASE_LEAD).toMillis();
    return sendToReader(id -> new ResetTimeRequest(id, expireWithinMillis), ResetTimeReply.class);
  }

  <R extends Message> R sendToReader(LongFunction<Message> requestFactory, Class<R> replyType)
      throws IOException, InterruptedException {
    List<R> replies = new ArrayList<>();
    Polling.waitForChange(
        timeout,
        "repeat this command to see its result",
        () -> {
          String reason = "no reader is serving";
          for (String nodeId : listServingReaderIds()) {
            try {
              replies.add(admin.sendRequest(nodeId, requestFactory, replyType).join());
              return Optional.empty();
            } catch (CompletionException e) {
              reason = "node=" + nodeId + ": " + ClusterAdmin.describeFailure(e);
            }
          }
          return Optional.of(reason);
        });
    return replies.getFirst();
  }

  private List<String> listServingReaderIds() {
    return admin.fetchNewestStatus().stream()
        .flatMap(status -> status.nodes().stream())
        .filter(NodeStatus::isUp)
        .filter(node -> node.health().reader().isReaderServing())
        .map(node -> node.member().nodeId())
        .toList();
  }
}
