package io.sealstore.server.access;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ReaderMessage.SettingsReply;
import io.sealstore.protocol.message.ReaderMessage.SettingsRequest;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.gateway.read.ReadRouter;
import io.sealstore.transport.security.ClusterSettings;
import java.util.List;

/** Lets a gateway read the {@link ClusterSettings} for any node. */
public final class SettingsService {
  private static final ReadRouter.ReadOptions OPTIONS =
      new ReadRouter.ReadOptions(/* sessionId= */ 0, Priority.HIGH);
  private static final SnapshotSelector FRESH =
      new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);
  private static final byte[] NO_VALUE = {};

  private SettingsService() {}

  public static void addHandler(NodeContext context, ReadRouter router) {
    context
        .environment()
        .addMessageHandler(
            SettingsRequest.class,
            (sender, request) ->
                router.routeRead(
                    OPTIONS,
                    FRESH,
                    List.of(ClusterSettings.KEY),
                    reply -> sendReply(context, sender, request, reply)));
  }

  /** After any other refusal the sender asks another gateway. */
  private static void sendReply(
      NodeContext context, Peer sender, SettingsRequest request, ClientMessage reply) {
    if (context.layouts().getLayout().history().awaitsRestore()
        || (reply instanceof Refusal refusal && refusal.detail().equals(Refusal.RESTORE_DETAIL))) {
      sender.send(new SettingsReply(request.requestId(), /* isRestoring= */ true, 0, NO_VALUE));
    } else if (reply instanceof ReadReply read) {
      VersionedValue record = read.values().getFirst();
      sender.send(
          new SettingsReply(
              request.requestId(),
              /* isRestoring= */ false,
              record.version(),
              record.version() == request.knownVersion() ? NO_VALUE : record.value()));
    }
  }
}
