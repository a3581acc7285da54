package io.sealstore.server.recovery;

import io.sealstore.log.LayoutTracker;
import io.sealstore.log.NodeContext;
import io.sealstore.log.NodeHealth;
import io.sealstore.log.client.ReadBarrier;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogHistory;
import io.sealstore.protocol.log.SignedTerm;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.message.AdminMessage.WitnessReply;
import io.sealstore.protocol.message.AdminMessage.WitnessRequest;
import io.sealstore.protocol.message.LayoutMessage.LossReport;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Issues a gateway's witnesses, and compares those that clients present with the layout. */
public final class WitnessService {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessService.class);

  private final Environment environment;
  private final LayoutTracker layouts;
  private final NodeHealth health;
  private final ReadBarrier barrier;

  /** The latest of each connection. A later layout can reveal its loss. */
  private final Map<Peer, Witness> witnessesByClient = new LinkedHashMap<>();

  private final Set<Peer> divergedClients = new HashSet<>();

  /** Proves a loss that no layout has stated yet, or is {@link Witness#NONE}. */
  private Witness unreportedWitness = Witness.NONE;

  private boolean hasLoss;
  private boolean hasPassedBarrier;

  public WitnessService(NodeContext context, ReadBarrier barrier) {
    this.environment = context.environment();
    this.layouts = context.layouts();
    this.health = context.health();
    this.barrier = barrier;
    environment.addMessageHandler(WitnessRequest.class, this::handleRequest);
    environment.addDisconnectHandler(client -> {
      witnessesByClient.remove(client);
      divergedClients.remove(client);
    });
    layouts.addListener(this::handleLayout);
    requestFirstBarrier();
  }

  /** Until then, the layout may precede a recovery that drops the offset of a witness. */
  boolean hasPassedBarrier() {
    return hasPassedBarrier;
  }

  boolean hasLoss() {
    return hasLoss;
  }

  /** Returns whether {@code client} has seen offsets that the log lacks, by its own account. */
  boolean hasDiverged(Peer client) {
    return !divergedClients.isEmpty() && divergedClients.contains(client);
  }

  private void requestFirstBarrier() {
    var _ = barrier.requestBarrier(_ -> hasPassedBarrier = true, this::requestFirstBarrier);
  }

  private void handleRequest(Peer client, WitnessRequest request) {
    witnessesByClient.put(client, request.witness());
    checkWitnessOfKnownEpoch(client, request.witness());
    var _ = barrier.requestBarrier(offset -> sendReply(client, request, offset), () -> {});
  }

  /** The barrier proves that no later epoch had started when the witness arrived. */
  private void sendReply(Peer client, WitnessRequest request, long releasedOffset) {
    Layout layout = layouts.getLayout();
    boolean isLost = detectLoss(client, request.witness()) || hasDiverged(client);
    Witness witness =
        isLost ? request.witness() : layout.history().issueWitness(layout.logId(), releasedOffset);
    witnessesByClient.replace(client, witness);
    SignedTerm term =
        health.hasRoleLease.getAsBoolean() ? layout.getReplication().signTerm() : SignedTerm.NONE;
    client.send(new WitnessReply(request.requestId(), witness, isLost, term));
  }

  private void handleLayout(Layout layout) {
    LogHistory history = layout.history();
    if (history.hasLoss() || !history.isAuthentic(unreportedWitness)) {
      unreportedWitness = Witness.NONE;
      hasLoss = history.hasLoss();
    }
    witnessesByClient.forEach(this::checkWitnessOfKnownEpoch);
  }

  private void checkWitnessOfKnownEpoch(Peer client, Witness witness) {
    if (witness.timeline().firstEpoch() <= layouts.getLayout().epoch()) {
      var _ = detectLoss(client, witness);
    }
  }

  private boolean detectLoss(Peer client, Witness witness) {
    Layout layout = layouts.getLayout();
    if (witness.logId() != layout.logId() || !layout.history().lacksOffset(witness)) {
      return false;
    }
    if (witnessesByClient.containsKey(client)) {
      divergedClients.add(client);
    }
    if (!hasLoss && layout.history().isAuthentic(witness)) {
      LOG.error(
          "Acknowledged commits are lost: client={} has witnessed offset={}, which the log lacks",
          client,
          witness.offset());
      hasLoss = true;
      unreportedWitness = witness;
      reportLoss();
    }
    return true;
  }

  private void reportLoss() {
    if (!unreportedWitness.equals(Witness.NONE)) {
      environment.sendToGroup(
          layouts.getLayout().layoutServers(), new LossReport(unreportedWitness));
      environment.schedule(Timing.RETRY_INTERVAL_NANOS, this::reportLoss);
    }
  }
}
