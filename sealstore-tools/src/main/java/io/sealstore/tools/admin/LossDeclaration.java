package io.sealstore.tools.admin;

import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.DeclareLostReply;
import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Lets a cluster recover without members that do not return (rule 4). */
public final class LossDeclaration {
  /** {@code wasNeeded} is false for a repeat, which looks the same as a misspelled id. */
  public record Result(long epoch, boolean wasNeeded) {}

  private final ClusterAdmin admin;
  private boolean mayBeAccepted;

  public LossDeclaration(ClusterAdmin admin) {
    this.admin = admin;
  }

  /**
   * Returns when a layout names none of {@code nodeIds}.
   *
   * @throws IllegalArgumentException if a node runs, a group would lose more members than the
   *     tolerance, or the cluster waits only for other nodes
   */
  public Result declareLost(List<String> nodeIds, Duration timeout)
      throws IOException, InterruptedException {
    ClusterStatus initial =
        admin.waitForStatus(
            timeout,
            status ->
                status.layout().isBootstrapped()
                    ? Optional.empty()
                    : Optional.of("no layout server that answers knows a layout"));
    nodeIds.forEach(this::checkNodeIsDown);
    boolean isNeeded = includesAwaitedNode(nodeIds, initial);
    ClusterStatus result =
        isNeeded
            ? waitForDeclaration(nodeIds, initial.layout(), timeout)
            : admin.waitForStatus(timeout, status -> checkFormerMembers(nodeIds, status));
    return new Result(result.layout().epoch(), isNeeded);
  }

  /** A server that has accepted the declaration may act on it, although another refuses it. */
  private ClusterStatus waitForDeclaration(List<String> nodeIds, Layout initial, Duration timeout)
      throws IOException, InterruptedException {
    String remedy = "repeat this command, or start the nodes to withdraw it";
    try {
      return admin.waitForChange(timeout, remedy, status -> sendRequests(nodeIds, initial, status));
    } catch (IllegalArgumentException e) {
      if (mayBeAccepted) {
        throw new IncompleteCommandException(
            e.getMessage() + ". The request may still take effect; " + remedy, e);
      }
      throw e;
    }
  }

  /** Besides members, restarted layout servers can wait for spares. */
  private static boolean includesAwaitedNode(List<String> nodeIds, ClusterStatus status) {
    return nodeIds.stream()
        .anyMatch(
            nodeId -> status.layout().hasNode(nodeId) || status.awaitedNodeIds().contains(nodeId));
  }

  /** The cluster file may have replaced a member already. */
  private void checkNodeIsDown(String nodeId) {
    if (admin.getConfig().toSocketAddresses().containsKey(nodeId)
        && admin.fetchMetrics(nodeId).handle((_, failure) -> failure == null).join()) {
      throw new IllegalArgumentException("node=" + nodeId + " is running, so it is not lost");
    }
  }

  /** The repetition of a finished command succeeds, but only if the epoch does run. */
  private static Optional<String> checkFormerMembers(List<String> nodeIds, ClusterStatus status) {
    if (!status.awaitedNodeIds().isEmpty()) {
      throw new IllegalArgumentException(
          "nodes=%s are no members of epoch=%s, which waits for nodes=%s; run 'sealstore status'"
              .formatted(nodeIds, status.layout().epoch(), status.awaitedNodeIds()));
    }
    return status.isAvailable() ? Optional.empty() : Redundancy.findProblem(status);
  }

  /** The operator has judged the disks of one outage, and a suspended command can meet the next. */
  static void checkNoneHasRejoined(List<String> nodeIds, Layout initial, Layout current) {
    Set<Member> initialMembers = Membership.of(initial).getMembers();
    for (Member member : Membership.of(current).getMembers()) {
      if (nodeIds.contains(member.nodeId()) && !initialMembers.contains(member)) {
        throw new IllegalArgumentException(
            "node=%s has joined the cluster after epoch=%d, in which this command started; run 'sealstore status'"
                .formatted(member.nodeId(), initial.epoch()));
      }
    }
  }

  /** A declaration holds for one epoch and one incarnation of a server, so each poll repeats it. */
  private Optional<String> sendRequests(
      List<String> nodeIds, Layout initial, ClusterStatus status) {
    if (!status.layout().isBootstrapped()) {
      return Optional.of("no layout server that answers knows a layout");
    }
    if (status.layout().epoch() > initial.epoch() && !includesAwaitedNode(nodeIds, status)) {
      return Optional.empty();
    }
    checkNoneHasRejoined(nodeIds, initial, status.layout());
    List<String> refusals =
        admin
            .collectLayoutReplies(
                id -> new DeclareLostRequest(id, status.layout().epoch(), nodeIds),
                DeclareLostReply.class)
            .stream()
            .map(DeclareLostReply::refusal)
            .toList();
    Optional<String> refusal = refusals.stream().filter(text -> !text.isEmpty()).findFirst();
    if (refusal.isPresent()) {
      mayBeAccepted = refusals.contains("");
      throw new IllegalArgumentException(refusal.get());
    }
    return Redundancy.findProblem(status).or(() -> Optional.of("the epoch has not changed"));
  }
}
