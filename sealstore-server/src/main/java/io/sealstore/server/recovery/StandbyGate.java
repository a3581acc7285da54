package io.sealstore.server.recovery;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.log.Replication.Mode;
import io.sealstore.protocol.log.SharedHistory;
import io.sealstore.protocol.log.SignedTerm;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.ResetTimeRequest;
import io.sealstore.protocol.message.AdminMessage.WitnessRequest;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ChangeRequest;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.FeedAcknowledgementRequest;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.Refusal.Reason;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.message.LayoutMessage.TermNotice;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.transaction.gateway.Gateway;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Limits a gateway to what the role of its cluster allows (rule 19). */
public final class StandbyGate {
  private final NodeContext context;
  private final Environment environment;
  private final Gateway gateway;

  private Replication replication = Replication.NONE;

  /** One that a client has shown, and that no layout has reached or stated yet. */
  private SignedTerm laterTerm = SignedTerm.NONE;

  public StandbyGate(NodeContext context, Gateway gateway) {
    this.context = context;
    this.environment = context.environment();
    this.gateway = gateway;
    var _ = new GatewayLease(context, gateway);
    context.layouts().addListener(layout -> handleReplication(layout.getReplication()));
    environment.addMessageHandler(WitnessRequest.class, (_, request) -> handleTerm(request.term()));
  }

  /** Makes a reader refuse the commands that append, which would otherwise wait for a promotion. */
  public static void guardCommands(NodeContext context) {
    for (Class<?> type : List.of(CheckpointRequest.class, ResetTimeRequest.class)) {
      context
          .environment()
          .addMessageFilter(
              type,
              (sender, request) -> {
                if (!context.isPrimary()) {
                  sender.send(
                      new AdminFailure(
                          ((AdminMessage) request).requestId(),
                          Refusal.NOT_PRIMARY_PREFIX + "run this command on the primary"));
                }
                return context.isPrimary();
              });
    }
  }

  /** Returns null if {@code request} may pass. */
  @Nullable Refusal findRefusal(ClientMessage request) {
    if (replication.isStandalone()) {
      return null;
    }
    if (!context.health().hasRoleLease.getAsBoolean()) {
      return new Refusal(
          request.requestId(),
          Reason.UNAVAILABLE,
          (context.isPrimary() ? "" : Refusal.NOT_PRIMARY_PREFIX)
              + "no layout server confirms that the standby was not promoted; run 'sealstore status'");
    }
    if (!context.isPrimary() && !isServedWithoutPrimary(request)) {
      String detail =
          replication.mode() == Mode.STANDBY
              ? "this cluster is a standby, which serves only stale reads"
              : "another cluster has become the primary by force";
      return new Refusal(
          request.requestId(), Reason.UNAVAILABLE, Refusal.NOT_PRIMARY_PREFIX + detail);
    }
    return replication.history().lostRanges().isEmpty() ? null : findLossRefusal(request);
  }

  /**
   * A deposed cluster serves only the bounded reads of its changes that export the lost commits.
   */
  private boolean isServedWithoutPrimary(ClientMessage request) {
    SnapshotSelector selector = findSelector(request);
    return switch (replication.mode()) {
      case PRIMARY -> false;
      case STANDBY ->
          replication.isPaired()
              && selector != null
              && selector.mode() != SnapshotSelector.Mode.FRESH;
      case DEPOSED ->
          request instanceof ChangeRequest changes
              && changes.lastOffset() < context.layouts().getLayout().startOffset();
    };
  }

  /**
   * A position in the gap of a failover is one of the former primary. This log has no write above
   * it, so a read of a lost commit would count as unchanged.
   */
  private @Nullable Refusal findLossRefusal(ClientMessage request) {
    SharedHistory history = replication.history();
    SnapshotSelector selector = findSelector(request);
    Reason reason = Reason.SNAPSHOT_TOO_OLD;
    boolean isLost;
    if (selector != null && history.isLost(selector.callerPosition())) {
      reason = Reason.INVALID_REQUEST;
      isLost = true;
    } else if (request instanceof ChangeRequest changes) {
      reason = Reason.POSITION_TRIMMED;
      isLost = history.isLost(changes.afterPosition());
    } else if (request instanceof FeedAcknowledgementRequest acknowledgement) {
      reason = Reason.POSITION_TRIMMED;
      isLost = history.isLost(acknowledgement.position());
    } else if (request instanceof CommitRequest commit) {
      isLost =
          history.isLost(commit.transaction().snapshot())
              || commit.conditions().stream()
                  .mapToLong(Condition::getMinimumPosition)
                  .anyMatch(history::isLost);
    } else if (request instanceof ValidateRequest validation) {
      isLost = history.isLost(validation.snapshot());
    } else {
      isLost =
          selector != null
              && selector.mode() == SnapshotSelector.Mode.EXACT
              && history.isLost(selector.position());
    }
    return isLost ? new Refusal(request.requestId(), reason, Refusal.LOST_POSITION_DETAIL) : null;
  }

  private static @Nullable SnapshotSelector findSelector(ClientMessage request) {
    return switch (request) {
      case ReadRequest read -> read.selector();
      case ClientMessage.ScanRequest scan -> scan.selector();
      case TableScanRequest scan -> scan.selector();
      default -> null;
    };
  }

  /** A call that was admitted in one term must not get the barrier of an epoch of another role. */
  private void handleReplication(Replication next) {
    Replication previous = replication;
    replication = next;
    environment.setHistoryId(next.history().id());
    laterTerm = next.isSupersededBy(laterTerm) ? laterTerm : SignedTerm.NONE;
    context.health().isSuperseded = !laterTerm.equals(SignedTerm.NONE);
    if (previous.mode() == Mode.PRIMARY
        && (next.mode() != Mode.PRIMARY
            || (previous.isPaired() && next.term() != previous.term()))) {
      gateway.disconnectClients();
    }
    if (!next.isStandalone()) {
      gateway.publishRole();
    }
  }

  private void handleTerm(SignedTerm term) {
    if (!context.layouts().getLayout().isBootstrapped() && term.term() > 0) {
      context.layouts().deferUntilNextLayout(0, () -> handleTerm(term));
    } else if (!context.health().isSuperseded && replication.isSupersededBy(term)) {
      laterTerm = term;
      context.health().isSuperseded = true;
      gateway.disconnectClients();
      gateway.publishRole();
      reportTerm();
    }
  }

  private void reportTerm() {
    if (context.health().isSuperseded) {
      environment.sendToGroup(
          context.layouts().getLayout().layoutServers(), new TermNotice(laterTerm));
      environment.schedule(Timing.RETRY_INTERVAL_NANOS, this::reportTerm);
    }
  }
}
