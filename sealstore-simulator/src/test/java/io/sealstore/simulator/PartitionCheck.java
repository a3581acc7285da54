package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.StagingSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.LinkCuts.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cuts a set of links under load. If a working placement exists, no client may go 2 s without a
 * commit. If a client does not commit at the end, the status must name cut links, and only those.
 */
final class PartitionCheck {
  static final Duration MAX_GAP = Duration.ofSeconds(2);
  static final int EXHAUSTIVE_LINK_COUNT = 3;

  /** Includes the late reactions: a node that only sends is removed after up to 3 s. */
  private static final Duration CUT_DURATION = Duration.ofSeconds(6);

  private static final Pattern LINK_NAME = Pattern.compile("([\\w-]+)<->([\\w-]+)");

  /** How the roles are placed on nodes. Each has a tolerance of 1, one stripe and one shard. */
  enum Deployment {
    /** Three layout servers, storage nodes and gateways, and two sequencers and readers. */
    SEPARATE,
    /** Four nodes, of which three have most roles. */
    SHARED;

    Topology createTopology() {
      List<Topology.Node> nodes = new ArrayList<>();
      if (this == SEPARATE) {
        nodes.addAll(ClusterSpec.of(1, 1, 1, 0).topology().nodes());
        nodes.add(createNode("gateway-2", Role.GATEWAY));
      } else {
        nodes.add(createNode("node-0", Role.LAYOUT, Role.SEQUENCER, Role.STORAGE, Role.GATEWAY));
        nodes.add(createNode("node-1", Role.values()));
        nodes.add(createNode("node-2", Role.LAYOUT, Role.SEQUENCER, Role.STORAGE, Role.READER));
        nodes.add(createNode("node-3", Role.GATEWAY));
      }
      return new Topology("simulated", 1, 1, 1, nodes);
    }

    private static Topology.Node createNode(String id, Role... roles) {
      return new Topology.Node(id, List.of(roles), id, 0);
    }
  }

  /** {@code gap} is the longest of any client. */
  record Result(boolean hasPlacement, Duration gap, long epoch, Optional<String> violation) {}

  private final Deployment deployment;
  private final Topology topology;
  private final Set<Cut> cuts;
  private final long seed;

  PartitionCheck(Deployment deployment, Set<Cut> cuts, long seed) {
    this.deployment = deployment;
    this.topology = deployment.createTopology();
    this.cuts = cuts;
    this.seed = seed;
  }

  /** Returns a check of each set of up to {@code maxLinkCount} links. */
  static List<PartitionCheck> listExhaustiveChecks(Deployment deployment, int maxLinkCount) {
    List<Set<Cut>> sets = new LinkCuts(deployment.createTopology()).listAllSets(maxLinkCount);
    return IntStream.range(0, sets.size())
        .mapToObj(index -> new PartitionCheck(deployment, sets.get(index), index))
        .toList();
  }

  /** Returns checks of random sets, from 4 links to half of all. */
  static List<PartitionCheck> drawChecks(Deployment deployment, int count) {
    int minLinkCount = EXHAUSTIVE_LINK_COUNT + 1;
    var generator = new LinkCuts(deployment.createTopology());
    int maxLinkCount = Math.max(minLinkCount + 2, generator.getLinkCount() / 2);
    List<PartitionCheck> checks = new ArrayList<>();
    for (int seed = 0; seed < count; seed++) {
      var random = new SplittableRandom(seed);
      int linkCount = random.nextInt(minLinkCount, maxLinkCount + 1);
      checks.add(new PartitionCheck(deployment, generator.drawSet(random, linkCount), seed));
    }
    return checks;
  }

  /** Reverses {@link #toString}. */
  static PartitionCheck parseCheck(String text) {
    String[] words = text.split(" ", -1);
    var cuts = new TreeSet<Cut>();
    for (String word : List.of(words).subList(2, words.length)) {
      int index = word.indexOf('>');
      cuts.add(new Cut(word.substring(0, index), word.substring(index + 1)));
    }
    return new PartitionCheck(Deployment.valueOf(words[0]), cuts, Long.parseLong(words[1]));
  }

  @Override
  public String toString() {
    return String.join(
        " ",
        Stream.concat(Stream.of(deployment, seed), cuts.stream()).map(String::valueOf).toList());
  }

  Result runCheck() {
    try (var cluster = SimulatedCluster.startCluster(seed, createSpec())) {
      List<SteadyClient> clients =
          cluster.getNodes(Role.GATEWAY).stream()
              .map(_ -> new SteadyClient(cluster, Duration.ofMillis(80)))
              .toList();
      cluster.runFor(Duration.ofMillis(cluster.getSimulation().getRandom().nextLong(500, 1500)));
      clients.forEach(SteadyClient::resetMeasurements);
      for (Cut cut : cuts) {
        var _ = cluster.getNetwork().blockLinks(List.of(cut.senderId()), List.of(cut.receiverId()));
      }
      cluster.runFor(CUT_DURATION);

      Duration gap = findMaxGap(clients);
      clients.forEach(SteadyClient::resetMeasurements);
      boolean hasPlacement = hasWorkingPlacement();
      Optional<String> violation = Optional.empty();
      if (hasPlacement && gap.compareTo(MAX_GAP) > 0) {
        violation = Optional.of("gap=" + gap + " although a working placement exists");
      } else if (findMaxGap(clients).compareTo(MAX_GAP) > 0) {
        violation = checkStatus(cluster.fetchStatus().orElseThrow());
      }
      long epoch = cluster.getLayout().epoch();
      return new Result(
          hasPlacement, gap, epoch, violation.map(cause -> "'" + this + "': " + cause));
    }
  }

  private static Duration findMaxGap(List<SteadyClient> clients) {
    return clients.stream().map(SteadyClient::getMaxGap).max(Duration::compareTo).orElseThrow();
  }

  private Optional<String> checkStatus(ClusterStatus status) {
    List<MatchResult> links = LINK_NAME.matcher(status.problems().toString()).results().toList();
    return !links.isEmpty()
            && links.stream().noneMatch(link -> isConnected(link.group(1), link.group(2)))
        ? Optional.empty()
        : Optional.of(
            "no commit, and problems=" + status.problems().stream().map(Problem::cause).toList());
  }

  /** Odd seeds stage their batches. */
  private ClusterSpec createSpec() {
    ClusterSpec base = ClusterSpec.of(1, 1, 1, 0);
    StagingSettings staging =
        seed % 2 == 0 ? StagingSettings.OFF : StagingSettings.ofInterval(MILLISECONDS.toNanos(2));
    return base.withTopology(topology)
        .withSettings(
            new NodeSettings(
                NodeSettings.DEFAULT.layout(),
                base.settings().storage(),
                NodeSettings.DEFAULT.reader(),
                NodeSettings.DEFAULT.gateway().withStaging(staging)));
  }

  /**
   * A working placement is a sequencer, a gateway, a reader and two replicas that all reach each
   * other, and two layout servers that reach each other and all of those. Up to three links of
   * separate nodes never prevent commits, whichever layout servers they concern.
   */
  private boolean hasWorkingPlacement() {
    long linkCount =
        cuts.stream().map(cut -> Set.of(cut.senderId(), cut.receiverId())).distinct().count();
    return (deployment == Deployment.SEPARATE && linkCount <= EXHAUSTIVE_LINK_COUNT)
        || canExtendPlacement(
            List.of(),
            List.of(
                Role.LAYOUT,
                Role.LAYOUT,
                Role.STORAGE,
                Role.STORAGE,
                Role.SEQUENCER,
                Role.READER,
                Role.GATEWAY));
  }

  private boolean canExtendPlacement(List<String> placedIds, List<Role> roles) {
    int index = placedIds.size();
    if (index == roles.size()) {
      return true;
    }
    boolean isSecondOfRole = index > 0 && roles.get(index - 1) == roles.get(index);
    return topology.getNodeIds(roles.get(index)).stream()
        .filter(nodeId -> !isSecondOfRole || !nodeId.equals(placedIds.getLast()))
        .filter(nodeId -> isConnectedToAll(nodeId, placedIds))
        .anyMatch(nodeId ->
            canExtendPlacement(
                Stream.concat(placedIds.stream(), Stream.of(nodeId)).toList(), roles));
  }

  private boolean isConnectedToAll(String nodeId, Collection<String> otherIds) {
    return otherIds.stream().allMatch(otherId -> isConnected(nodeId, otherId));
  }

  private boolean isConnected(String nodeId, String otherId) {
    return !cuts.contains(new Cut(nodeId, otherId)) && !cuts.contains(new Cut(otherId, nodeId));
  }
}
