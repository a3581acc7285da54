package io.sealstore.log.sequencer;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.message.LogMessage.Acknowledge;
import io.sealstore.protocol.message.LogMessage.BindRequest;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.protocol.message.LogMessage.SubscribeReleases;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Peer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The sequencer role: a standby, until a layout names this incarnation (rule 3). Nothing outlives
 * an epoch, so the role has no durable state.
 */
public final class Sequencer {
  private interface EpochHandler<M> {
    void handleMessage(ActiveSequencer sequencer, Peer sender, M message);
  }

  private final NodeContext context;
  private final Supplier<GrantFilter> filterFactory;
  private @Nullable ActiveSequencer active;

  public Sequencer(NodeContext context, Supplier<GrantFilter> filterFactory) {
    this.context = context;
    this.filterFactory = filterFactory;
    context.layouts().addListener(this::handleLayout);
    addHandler(GrantRequest.class, GrantRequest::epoch, ActiveSequencer::handleGrantRequest);
    addHandler(BindRequest.class, BindRequest::getEpoch, ActiveSequencer::handleBindRequest);
    addHandler(Acknowledge.class, Acknowledge::epoch, ActiveSequencer::handleAcknowledge);
    addHandler(
        WatermarkRequest.class, WatermarkRequest::epoch, ActiveSequencer::handleWatermarkRequest);
    addHandler(
        SubscribeReleases.class,
        SubscribeReleases::epoch,
        ActiveSequencer::handleSubscribeReleases);
    Environment environment = context.environment();
    environment.addMessageHandler(Trim.class, (_, trim) -> runIfActive(s -> s.handleTrim(trim)));
    environment.addDisconnectHandler(peer -> runIfActive(s -> s.handleDisconnect(peer)));
    environment.addFlushHandler(
        FlushStage.RELEASES, () -> runIfActive(ActiveSequencer::flushMessages));
  }

  /** Returns the offsets of the current epoch, if this is the sequencer of a standby. */
  public @Nullable CopyTarget findCopyTarget() {
    Replication replication = context.layouts().getLayout().getReplication();
    return replication.mode() == Replication.Mode.STANDBY && replication.isPaired() ? active : null;
  }

  private void handleLayout(Layout layout) {
    runIfActive(ActiveSequencer::stop);
    boolean isNamed = layout.sequencer().equals(context.environment().getSelf());
    active = isNamed ? new ActiveSequencer(context, layout, filterFactory.get()) : null;
  }

  private void runIfActive(Consumer<ActiveSequencer> action) {
    if (active != null) {
      action.accept(active);
    }
  }

  private <M extends Message> void addHandler(
      Class<M> type, ToLongFunction<M> epochGetter, EpochHandler<M> handler) {
    context
        .environment()
        .addMessageHandler(
            type,
            (sender, message) ->
                dispatchMessage(epochGetter.applyAsLong(message), handler, sender, message));
  }

  /** Rule 19: only a primary grants offsets. */
  private boolean isRefusedAppend(Object message) {
    return !context.layouts().getLayout().isPrimary()
        && (message instanceof GrantRequest || message instanceof BindRequest);
  }

  /** Drops a message of an old epoch: its sender learns the new layout from the layout servers. */
  private <M> void dispatchMessage(long epoch, EpochHandler<M> handler, Peer sender, M message) {
    long knownEpoch = context.layouts().getLayout().epoch();
    if (epoch > knownEpoch) {
      int payloadBytes =
          switch (message) {
            case GrantRequest request -> request.filterInput().length;
            case BindRequest request -> request.batch().filterInput().length;
            default -> 0;
          };
      context
          .layouts()
          .deferUntilNextLayout(
              payloadBytes, () -> dispatchMessage(epoch, handler, sender, message));
    } else if (epoch == knownEpoch && active != null && !isRefusedAppend(message)) {
      handler.handleMessage(active, sender, message);
    }
  }
}
