package io.sealstore.simulator.conformance;

import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Copied;
import io.sealstore.protocol.message.LayoutMessage.CopyEntry;
import io.sealstore.protocol.message.LayoutMessage.Seal;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.Acknowledge;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Translates a trace into a driver of spec/log_actions.pml. A replica's action is a step when it
 * sends the reply. The model counts epochs and offsets from 0, and the roles from 1.
 */
final class LogTranslator {
  static final int OFFSET_COUNT = 31;
  private static final int MAX_EPOCH_COUNT = 8;
  private static final int CONTROLLER = 0;

  private final Trace trace;
  private final Driver driver = new Driver();
  private final ModelNodes nodes;
  private final AppendTranslator appends;
  private final ReplicaTranslator replicas;
  private final Map<Long, Long> epochsByRequestId = new HashMap<>();
  private final List<Member> lateRepliers = new ArrayList<>();
  private final Set<Long> copiedOffsets = new HashSet<>();
  private Layout layout;
  private DecidingRound round;

  private LogTranslator(Trace trace) {
    this.trace = trace;
    layout = trace.getLayout(1);
    int stripeCount = layout.stripes().size();
    // Model node n serves model offset n, which is offset n + 1.
    nodes =
        new ModelNodes(
            IntStream.range(0, 3 * stripeCount)
                .mapToObj(node -> layout.getStripe(node + 1).members().get(node / stripeCount))
                .toList());
    appends = new AppendTranslator(trace, driver, nodes);
    replicas = new ReplicaTranslator(trace, driver, nodes);
  }

  static Driver translateTrace(Trace trace) {
    return new LogTranslator(trace).createDriver();
  }

  private Driver createDriver() {
    driver.addAction("bootstrap_cluster");
    findNextRound();
    try {
      for (int index = 0; index < trace.events().size(); index++) {
        translateEvent(index, trace.events().get(index));
      }
    } catch (OutsideModelException e) {
      driver.setTruncationReason(e.getMessage());
    }
    driver.addDefine("EPOCH_COUNT", Math.min(layout.epoch() + 1, MAX_EPOCH_COUNT));
    driver.addDefine("OFFSET_COUNT", OFFSET_COUNT);
    driver.addDefine("STRIPE_COUNT", layout.stripes().size());
    driver.addDefine("SERVER_COUNT", nodes.getCount());
    driver.addDefine("BATCH_COUNT", appends.getBatchCount() + 1);
    driver.addDefine("WITH_STAGING", 1);
    driver.addInclude("log_trace.pml");
    return driver;
  }

  private void translateEvent(int index, Event event) {
    if (trace.backup() != null && trace.backup().eventIndex() == index) {
      replicas.takeBackup(nodes.getNumber(trace.backup().nodeId()));
    }
    appends.translateEvent(event, layout.epoch());
    if (!event.isSend()) {
      replicas.observeDelivery(event);
      return;
    }
    if (round != null && index == round.startIndex()) {
      driver.addAction("start_reconfiguration", CONTROLLER);
    } else if (round != null && index == round.proposalIndex()) {
      proposeLayout(trace.getLayout(layout.epoch() + 1));
    }
    switch (event.message()) {
      case Seal seal -> epochsByRequestId.put(seal.requestId(), seal.epoch());
      case CopyEntry copy -> epochsByRequestId.put(copy.requestId(), copy.epoch());
      case ConfirmRequest request -> epochsByRequestId.put(request.requestId(), request.epoch());
      case Acknowledge reply -> replicas.translateAcknowledge(enterNode(index, event), reply);
      case Confirm reply -> {
        // The request of a gateway's probe can precede the trace, which starts in epoch 1.
        long epoch = epochsByRequestId.getOrDefault(reply.requestId(), 1L);
        driver.addExpectation("CONFIRMS(%d, %d)".formatted(enterNode(index, event), epoch - 1));
      }
      case Sealed reply -> translateSealed(index, event, reply);
      case Copied reply -> translateCopied(index, event, reply);
      default -> {}
    }
  }

  private int enterNode(int index, Event event) {
    int node = nodes.getNumber(event.getNodeId());
    ModelNodes.Change change = nodes.observeActor(event);
    if (change == ModelNodes.Change.RESTART) {
      replicas.storeUnacknowledgedRecords(index, event, layout.epoch());
      driver.addAction("restart_node", node);
    } else if (change == ModelNodes.Change.OTHER_DISK) {
      replicas.replaceDisk(node, event);
    }
    return node;
  }

  private void translateSealed(int index, Event event, Sealed reply) {
    long epoch = epochsByRequestId.getOrDefault(reply.requestId(), 0L);
    if (epoch == 0) {
      return; // A late reply to the bootstrap.
    }
    if (epoch >= MAX_EPOCH_COUNT) {
      throw new OutsideModelException("epoch=" + epoch + " is the last");
    }
    int node = enterNode(index, event);
    // Later, background repair changes what a node holds, and no controller can use the reply.
    boolean isUndecided = epoch == layout.epoch();
    if (isUndecided) {
      replicas.trimRecords(node, reply.trimOffset());
      replicas.storeUnacknowledgedRecords(index, event, epoch);
      replicas.storeUnconfirmedCopies(node, epoch, reply);
    }
    if (round != null && round.mergedIds().remove(event.transmissionId())) {
      driver.addAction("handle_Sealed", CONTROLLER, node);
      if (round.mergedIds().isEmpty()) {
        driver.addAction("finish_sealing", CONTROLLER);
      }
    } else {
      driver.addAction("handle_Seal", node, epoch - 1);
      if (round != null && round.lateIds().contains(event.transmissionId())) {
        lateRepliers.add(event.actor());
      }
    }
    if (isUndecided) {
      replicas.expectReport(node, layout, reply);
    }
    if (round != null && round.mergedIds().isEmpty()) {
      lateRepliers.forEach(this::countLateReply);
      lateRepliers.clear();
    }
  }

  private void countLateReply(Member replier) {
    if (nodes.isSuperseded(replier)) {
      throw new OutsideModelException("the reply of " + replier + " has outlived its incarnation");
    }
    driver.addAction("handle_Sealed", CONTROLLER, nodes.getNumber(replier.nodeId()));
  }

  private void translateCopied(int index, Event event, Copied reply) {
    int node = enterNode(index, event);
    long epoch = epochsByRequestId.get(reply.requestId());
    if (round != null
        && round.copyRequestIds().contains(reply.requestId())
        && copiedOffsets.add(reply.offset())) {
      driver.addAction("handle_Copied", CONTROLLER, node, reply.offset() - 1);
    }
    replicas.storeCopy(node, epoch, reply.offset());
  }

  private void proposeLayout(Layout next) {
    List<Member> members =
        next.stripes().stream().flatMap(stripe -> stripe.members().stream()).toList();
    long epoch = next.epoch() - 1;
    for (int offset = 0; offset < next.stripes().size(); offset++) {
      for (String nodeId : next.getStripe(offset + 1).getNodeIds()) {
        if (nodes.getNumber(nodeId) % next.stripes().size() != offset) {
          throw new OutsideModelException("nodeId=" + nodeId + " moves to another stripe");
        }
      }
    }
    driver.addAction("propose_layout", CONTROLLER, nodes.getSet(members));
    driver.addExpectation(
        "layouts[%d].first_offset == %d".formatted(epoch, next.startOffset() - 1));
    driver.addExpectation("sealed_trim_offset == " + (next.trimOffset() - 1));
    for (Member member : members) {
      driver.addExpectation(
          "layouts[%d].named_incarnation[%d] == %d"
              .formatted(epoch, nodes.getNumber(member.nodeId()), nodes.getIncarnation(member)));
    }
    long firstOffset = Math.max(layout.startOffset(), next.trimOffset());
    for (long offset = firstOffset; offset < next.startOffset(); offset++) {
      driver.addExpectation(
          "is_sealed_no_op[%d] == %b"
              .formatted(offset - 1, next.findSegment(offset).isNoOp(offset)));
    }
    layout = next;
    copiedOffsets.clear();
    findNextRound();
  }

  private void findNextRound() {
    round =
        layout.epoch() < Math.min(trace.layouts().size(), MAX_EPOCH_COUNT)
            ? DecidingRound.findRound(trace, layout, trace.getLayout(layout.epoch() + 1))
            : null;
  }
}
