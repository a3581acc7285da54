package io.sealstore.server.access;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.message.ReaderMessage.SettingsReply;
import io.sealstore.protocol.message.ReaderMessage.SettingsRequest;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.gateway.read.ReadRouter;
import io.sealstore.transport.security.ClusterSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets a gateway read the {@link ClusterSettings} for any node. While their shard does not answer,
 * the reader of any other can still validate the last read, so that shard stops no other.
 */
public final class SettingsService {
  private static final ReadRouter.ReadOptions OPTIONS =
      new ReadRouter.ReadOptions(/* sessionId= */ 0, Priority.HIGH);
  private static final SnapshotSelector FRESH =
      new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);
  private static final ReadSet READS =
      new ReadSet(new long[] {ClusterSettings.KEY.getHash()}, List.of());
  private static final byte[] NO_VALUE = {};

  /** The {@code record} is unchanged through {@code snapshot}. */
  private record KnownRecord(VersionedValue record, long snapshot) {}

  private final NodeContext context;
  private final ReadRouter router;
  private @Nullable KnownRecord knownRecord;
  private long readNanos;

  private SettingsService(NodeContext context, ReadRouter router) {
    this.context = context;
    this.router = router;
  }

  public static void addHandler(NodeContext context, ReadRouter router) {
    var service = new SettingsService(context, router);
    context.environment().addMessageHandler(SettingsRequest.class, service::handleRequest);
  }

  private void handleRequest(Peer sender, SettingsRequest request) {
    router.routeRead(
        OPTIONS, FRESH, List.of(ClusterSettings.KEY), reply -> handleRead(sender, request, reply));
    KnownRecord known = knownRecord;
    if (known != null
        && context.isPrimary()
        && context.environment().getNanoTime() - readNanos > 2 * SettingsPoller.INTERVAL_NANOS) {
      router.routeValidation(
          OPTIONS.sessionId(),
          new ValidateRequest(0, OPTIONS.priority(), known.snapshot(), READS),
          reply -> {
            if (knownRecord != null
                && reply instanceof ValidateReply validation
                && validation.outcome().verdict() == Verdict.COMMITTED) {
              sendRecord(sender, request, new KnownRecord(known.record(), validation.snapshot()));
            }
          });
    }
  }

  /** After any other refusal the sender asks another gateway. */
  private void handleRead(Peer sender, SettingsRequest request, ClientMessage reply) {
    if (context.layouts().getLayout().history().awaitsRestore()
        || (reply instanceof Refusal refusal && refusal.detail().equals(Refusal.RESTORE_DETAIL))) {
      knownRecord = null;
      sender.send(new SettingsReply(request.requestId(), /* isRestoring= */ true, 0, NO_VALUE));
    } else if (reply instanceof ReadReply read) {
      readNanos = context.environment().getNanoTime();
      sendRecord(sender, request, new KnownRecord(read.values().getFirst(), read.snapshot()));
    }
  }

  private void sendRecord(Peer sender, SettingsRequest request, KnownRecord current) {
    if (knownRecord == null || current.snapshot() >= knownRecord.snapshot()) {
      knownRecord = current;
    }
    VersionedValue record = current.record();
    sender.send(
        new SettingsReply(
            request.requestId(),
            /* isRestoring= */ false,
            record.version(),
            record.version() == request.knownVersion() ? NO_VALUE : record.value()));
  }
}
