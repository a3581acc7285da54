package io.sealstore.server.access;

import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import io.sealstore.protocol.message.AdminMessage.DrainRequest;
import io.sealstore.protocol.message.AdminMessage.FinalizeRequest;
import io.sealstore.protocol.message.AdminMessage.ReloadRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.LogRateLimiter;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.FeedKeys;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.Identity;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the administrative actions and the denials of a node's binary port. */
final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final int MAX_DENIALS_PER_SECOND = 10;

  private final Environment environment;

  /** A command repeats its request until it has had its effect. */
  private final Map<Peer, Set<String>> actionsByPeer = new HashMap<>();

  /** The denials of one identity do not hide those of another. */
  private final Map<String, LogRateLimiter> limitersByName = new HashMap<>();

  AuditLog(Environment environment) {
    this.environment = environment;
    environment.addDisconnectHandler(actionsByPeer::remove);
  }

  void recordAction(Peer sender, Identity identity, Message request) {
    String parameters =
        switch (request) {
          case DrainRequest drain -> " node=" + drain.nodeId();
          case DeclareLostRequest loss -> " nodes=" + loss.nodeIds();
          case ReloadRequest reload ->
              " configDigest=" + reload.configDigest() + " isDryRun=" + reload.isDryRun();
          case FinalizeRequest upgrade ->
              " version=" + upgrade.version() + " isDryRun=" + upgrade.isDryRun();
          default -> "";
        };
    String action = request.getClass().getSimpleName() + parameters;
    if (actionsByPeer.computeIfAbsent(sender, _ -> new HashSet<>()).add(action)) {
      logAction(sender, identity, action);
    }
  }

  void recordSettingsWrite(
      Peer sender, Identity identity, TransactionRecord record, ClusterSettings current) {
    for (Mutation mutation : record.mutations()) {
      if (mutation.key().equals(ClusterSettings.KEY)) {
        String change;
        try {
          change = ClusterSettings.parseValue(mutation.value()).describeChange(current);
        } catch (IllegalArgumentException e) {
          change = e.getMessage();
        }
        logAction(sender, identity, "ChangeSettings " + change);
      } else if (FeedKeys.isFeedKey(mutation.key().getEncoded(), 0)) {
        String action = mutation.isDelete() ? "DeleteFeed" : "CreateFeed";
        logAction(sender, identity, action + " feed=" + mutation.key().getSortKey());
      }
    }
  }

  void recordDenial(Peer sender, String name, Message request, String detail) {
    long suppressedCount =
        limitersByName
            .computeIfAbsent(name, _ -> new LogRateLimiter(MAX_DENIALS_PER_SECOND))
            .admitMessage(environment.getNanoTime());
    if (suppressedCount >= 0) {
      LOG.warn(
          "Denied identity={} request={} connection={} suppressedCount={}: {}",
          name,
          request.getClass().getSimpleName(),
          sender,
          suppressedCount,
          removeControlCharacters(detail));
    }
  }

  private static void logAction(Peer sender, Identity identity, String action) {
    LOG.info(
        "Accepted identity={} connection={} action={}",
        identity.name(),
        sender,
        removeControlCharacters(action));
  }

  /** A table name could otherwise forge a line. */
  private static String removeControlCharacters(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }
}
