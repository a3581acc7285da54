package io.sealstore.simulator.conformance;

import io.sealstore.protocol.log.Ballot;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Accept;
import io.sealstore.protocol.message.LayoutMessage.Accepted;
import io.sealstore.protocol.message.LayoutMessage.LayoutQuery;
import io.sealstore.protocol.message.LayoutMessage.LayoutReport;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.Prepare;
import io.sealstore.protocol.message.LayoutMessage.Promise;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Translates a trace into a driver of spec/layout_actions.pml. Instance e - 1 ends epoch e. */
final class LayoutTranslator {
  private final Trace trace;
  private final Driver driver = new Driver();
  private final ModelNodes nodes;
  private final PaxosAttempts attempts;
  private final Set<Integer> preparedAttempts = new HashSet<>();
  private final Map<Integer, Layout> proposals = new TreeMap<>();
  private final Map<Member, Integer> lastAttempts = new HashMap<>();
  private final Map<Integer, Long> storedEpochs = new HashMap<>();
  private long currentEpoch = 1;

  private LayoutTranslator(Trace trace) {
    this.trace = trace;
    nodes = new ModelNodes(trace.getLayout(1).layoutServers().members());
    attempts = new PaxosAttempts(trace);
    for (int node = 0; node < nodes.getCount(); node++) {
      storedEpochs.put(node, 1L);
    }
  }

  static Driver translateTrace(Trace trace) {
    return new LayoutTranslator(trace).createDriver();
  }

  private Driver createDriver() {
    driver.addAction("bootstrap_cluster");
    try {
      for (int index = 0; index < trace.events().size(); index++) {
        translateEvent(trace.events().get(index), attempts.getVotes(index));
      }
    } catch (OutsideModelException e) {
      driver.setTruncationReason(e.getMessage());
    }
    driver.addDefine("INSTANCE_COUNT", currentEpoch);
    driver.addDefine("SERVER_COUNT", nodes.getCount());
    driver.addDefine("ATTEMPT_COUNT", attempts.getCount() + 1);
    driver.addInclude("layout_actions.pml");
    return driver;
  }

  private void translateEvent(Event event, List<Event> votes) {
    switch (event.message()) {
      case Prepare request when !votes.isEmpty() -> translatePromise(event, request, votes);
      case Accept request when !votes.isEmpty() -> translateAccepted(event, request, votes);
      case Prepare request when event.isSend() && request.epoch() > 0 -> {
        int attempt = attempts.getNumber(request.epoch(), request.ballot());
        if (preparedAttempts.add(attempt)) {
          driver.addAction("send_Prepare", attempt, request.epoch() - 1);
        }
      }
      case Accept request when event.isSend() && request.epoch() > 0 ->
          translateProposal(event.actor(), request);
      case NewLayout(Layout layout) when event.isSend() && layout.epoch() > currentEpoch -> {
        driver.addAction("send_NewLayout", lastAttempts.get(event.actor()));
        expectOrigin("layouts[%d].origin".formatted(currentEpoch++), layout);
      }
      case LayoutReport _ when event.isSend() && attempts.findQuery(event) != null ->
          translateReport(event, attempts.findQuery(event));
      default -> {}
    }
  }

  private void translatePromise(Event event, Prepare request, List<Event> replies) {
    int node = enterNode(event, request.epoch());
    if (!trace.getLayout(request.epoch()).layoutServers().hasNode(event.getNodeId())) {
      return; // A spare's promise only shows that it has stored the layout.
    }
    int attempt = attempts.getNumber(request.epoch(), request.ballot());
    if (replies.stream().anyMatch(attempts::isCounted)) {
      driver.addAction("handle_Promise", attempt, node);
    } else {
      driver.addAction("handle_Prepare", node, attempt);
    }
    Ballot accepted = ((Promise) replies.getLast().message()).acceptedBallot();
    driver.addExpectation(
        "DISK(%d).accepted_ballot == %d"
            .formatted(node, attempts.getNumber(request.epoch(), accepted) + 1));
  }

  private void translateAccepted(Event event, Accept request, List<Event> replies) {
    int node = enterNode(event, request.epoch());
    int attempt = attempts.getNumber(request.epoch(), request.ballot());
    if (replies.stream()
        .anyMatch(reply -> reply.message() instanceof Accepted && attempts.isCounted(reply))) {
      driver.addAction("handle_Accepted", attempt, node);
    } else {
      driver.addAction("handle_Accept", node, attempt);
    }
  }

  private void translateProposal(Member controller, Accept request) {
    int attempt = attempts.getNumber(request.epoch(), request.ballot());
    Layout layout = request.layout();
    boolean isNew = proposals.values().stream().noneMatch(old -> Trace.isSameLayout(old, layout));
    if (proposals.putIfAbsent(attempt, layout) != null) {
      return;
    }
    List<Member> servers = layout.layoutServers().members();
    if (isNew && servers.stream().anyMatch(nodes::isSuperseded)) {
      throw new OutsideModelException("a promise has outlived its incarnation");
    }
    lastAttempts.put(controller, attempt);
    driver.addAction("send_Accept", attempt, nodes.getSet(servers));
    expectOrigin("attempts[%d].proposed_origin".formatted(attempt), layout);
    for (Member server : servers) {
      driver.addExpectation(
          "PROPOSAL_OF(%d).named_incarnation[%d] == %d"
              .formatted(attempt, nodes.getNumber(server.nodeId()), nodes.getIncarnation(server)));
    }
  }

  /** The model identifies a layout by the attempt that made it. Two can make equal layouts. */
  private void expectOrigin(String variable, Layout layout) {
    driver.addExpectation(
        proposals.entrySet().stream()
            .filter(proposal -> Trace.isSameLayout(proposal.getValue(), layout))
            .map(proposal -> " || " + variable + " == " + proposal.getKey())
            .collect(Collectors.joining("", "false", "")));
  }

  private void translateReport(Event report, Event query) {
    int node = enterNode(query, ((LayoutQuery) query.message()).epoch());
    int peer = enterNode(report, /* epoch= */ 0);
    // The model's query can finish earlier, because it sees the reports in the order of their
    // sends.
    driver.addStatements(
        "if :: layout_servers[%1$d].has_finished_query :: else -> handle_LayoutReport(%1$d, %2$d) fi"
            .formatted(node, peer));
  }

  /** Adds the steps that the actor of {@code event} must have taken to act in {@code epoch}. */
  private int enterNode(Event event, long epoch) {
    int node = nodes.getNumber(event.getNodeId());
    ModelNodes.Change change = nodes.observeActor(event);
    if (change == ModelNodes.Change.OTHER_DISK && storedEpochs.remove(node) != null) {
      driver.addAction("restart_with_empty_disk", node);
    } else if (change != ModelNodes.Change.NONE) {
      driver.addAction("restart_server", node);
    }
    if (epoch > storedEpochs.getOrDefault(node, 0L)) {
      storedEpochs.put(node, epoch);
      driver.addAction("handle_NewLayout", node, epoch - 1);
    }
    return node;
  }
}
