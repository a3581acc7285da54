package io.sealstore.log.storage;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.log.storage.file.LocalLog;
import io.sealstore.log.storage.file.StorageState;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LiveFiles;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.message.FileMessage.ErasureRequest;
import io.sealstore.protocol.message.LogMessage.Anchor;
import io.sealstore.protocol.message.LogMessage.AnchorRequest;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the trim offset, the anchor (rule 11) and the list of live files. A node that missed a
 * {@link Trim} copies them from another storage node. It never adopts a bare trim offset, because
 * the anchor would then be lost as nodes are replaced, and no reader could restore.
 *
 * <p>A node or reader can outlive a rollback of the others. So a trim counts only once this node
 * knows that its own history has released the trim's offsets (rule 16).
 */
final class TrimHandler {
  /** A node that knows of no later trim asks only on every such tick. */
  private static final int IDLE_TICK_COUNT = 10;

  private final NodeContext context;
  private final Environment environment;
  private final LocalLog log;
  private final ReleaseTracker releases;

  private final FileList list;
  private final FileRepairer repairer;
  private long tickCount;

  /** The last trim whose offsets this node did not know to be released. */
  private @Nullable Trim pendingTrim;

  TrimHandler(
      NodeContext context,
      LocalLog log,
      ReleaseTracker releases,
      FileList list,
      FileRepairer repairer) {
    this.context = context;
    this.environment = context.environment();
    this.log = log;
    this.releases = releases;
    this.list = list;
    this.repairer = repairer;

    environment.addMessageHandler(
        Trim.class,
        (_, trim) -> {
          // The trim of a standby's skip, or of a reader of version 5, has no witness.
          if (trim.witness().equals(Witness.NONE)) {
            storeTrim(trim);
          } else {
            handleTrim(trim);
          }
        });
    environment.addMessageHandler(Release.class, (_, _) -> storePendingTrim());
    environment.addMessageHandler(
        Anchor.class,
        (_, reply) ->
            handleTrim(
                new Trim(
                    reply.trimOffset(),
                    reply.anchorOffset(),
                    reply.anchor(),
                    reply.files(),
                    reply.replayedOffset(),
                    reply.deletionOffset(),
                    reply.witness())));
    environment.addMessageHandler(AnchorRequest.class, this::handleAnchorRequest);
    environment.addMessageHandler(
        ErasureRequest.class,
        (sender, request) -> sender.send(log.getEraser().handleRequest(request)));
    environment.scheduleRepeatedly(Timing.RETRY_INTERVAL_NANOS, this::pollAnotherNode);
  }

  private void handleTrim(Trim trim) {
    if (isInHistory(trim)) {
      storeTrim(trim);
    } else {
      pendingTrim = trim;
      releases.pollSequencer();
    }
  }

  private void storePendingTrim() {
    Trim trim = pendingTrim;
    if (trim != null && isInHistory(trim)) {
      pendingTrim = null;
      storeTrim(trim);
    }
  }

  private boolean isInHistory(Trim trim) {
    Layout layout = releases.getLayout();
    long endOffset =
        Math.max(
            releases.getEndOffset(),
            log.getDurableState().releasedEnd().getOffsetIn(layout.epoch()));
    return trim.anchorOffset() < endOffset
        && trim.trimOffset() <= endOffset
        && !layout.history().lacksOffset(trim.witness());
  }

  private void storeTrim(Trim trim) {
    log.trimBelow(
        trim.trimOffset(),
        trim.anchorOffset(),
        trim.anchor(),
        trim.witness(),
        () ->
            list.updateList(
                trim.anchorOffset(), trim.files(), trim.replayedOffset(), trim.deletionOffset()));
  }

  private void handleAnchorRequest(Peer sender, AnchorRequest request) {
    StorageState state = log.getDurableState();
    Layout layout = releases.getLayout();
    // A reader would restore from the anchor before it could compare the witness with a layout.
    if (!state.witness().equals(Witness.NONE)
        && (!layout.isBootstrapped() || layout.history().lacksOffset(state.witness()))) {
      return;
    }
    boolean hasList = list.getAnchorOffset() == state.anchorOffset();
    sender.send(
        new Anchor(
            request.requestId(),
            state.trimOffset(),
            state.anchorOffset(),
            state.anchor(),
            hasList ? list.getLiveFiles() : LiveFiles.NONE,
            hasList ? list.getReplayedOffset() : 0,
            list.getDeletionOffset(),
            state.witness()));
  }

  private void pollAnotherNode() {
    boolean isBehind =
        releases.getTrimOffset() > log.getIndex().getTrimOffset() || !repairer.hasCurrentList();
    if ((isBehind || ++tickCount % IDLE_TICK_COUNT == 0)
        && context.layouts().getLayout().isBootstrapped()) {
      List<String> nodeIds = new ArrayList<>(context.getTopology().getNodeIds(Role.STORAGE));
      nodeIds.remove(environment.getSelf().nodeId());
      if (!nodeIds.isEmpty()) {
        String nodeId = nodeIds.get(environment.getRandom().nextInt(nodeIds.size()));
        environment.getPeer(nodeId).send(new AnchorRequest(environment.createRequestId()));
      }
    }
  }
}
