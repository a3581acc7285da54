package io.sealstore.log.layout.cluster;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.sealstore.log.LayoutTracker;
import io.sealstore.log.NodeContext;
import io.sealstore.log.RoleLease;
import io.sealstore.log.TopologyTracker;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The configured nodes and the current layout, which in epoch 0 has the initial layout servers. */
public final class ClusterView {
  /**
   * Every node sends heartbeats to these layout nodes, so their count must not grow with the
   * cluster. Further ones get heartbeats once a layout names them.
   */
  private static final int MAX_LAYOUT_NODES_PER_MEMBER = 3;

  /** Each node sends the sequencer 20 messages a second, which makes 4,000. */
  private static final int NODES_PER_IDLE_FACTOR = 200;

  /** A gateway's time and a reader's trim limits expire after twice the resulting period. */
  private static final int MAX_IDLE_FACTOR = 5;

  /** The layout servers of earlier versions would miss the heartbeats. */
  private static final int IDLE_FACTOR_VERSION = 5;

  private static final Set<Role> IDLING_ROLES = EnumSet.of(Role.GATEWAY, Role.READER);

  private final TopologyTracker topologies;
  private final LayoutTracker layouts;
  private final RecoveryQuorum recoveryQuorum = new RecoveryQuorum();
  private final LayoutAmendments amendments;
  private final RoleLease roleLease;
  private final Map<String, Topology.Node> nodesById = new HashMap<>();
  private List<Topology.Node> layoutNodes = List.of();
  private Map<Role, List<Topology.Node>> eligibleNodes = Map.of();
  private Map<Role, List<String>> nodeIdsByRole = Map.of();
  private List<List<String>> readerIdsByShard = List.of();
  private Layout initialLayout = Layout.NONE;
  private IntSupplier unconfirmedServerCount = () -> 0;

  public ClusterView(NodeContext context) {
    this.amendments =
        new LayoutAmendments(
            context.environment().getVersions().highest(), context.leaseClock()::getNanoTime);
    this.roleLease = new RoleLease(context);
    topologies = context.topologies();
    layouts = context.layouts();
    topologies.addListener(this::indexTopology);
    indexTopology();
  }

  private void indexTopology() {
    Topology topology = getTopology();
    nodesById.clear();
    topology.nodes().forEach(node -> nodesById.put(node.id(), node));
    int groupSize = 2 * topology.tolerance() + 1;
    List<Topology.Node> remainingNodes = new ArrayList<>(topology.getNodes(Role.LAYOUT));
    Set<String> domains = new HashSet<>();
    List<Topology.Node> selectedNodes = new ArrayList<>();
    for (Topology.Node node : remainingNodes) {
      if (selectedNodes.size() < groupSize && domains.add(node.failureDomain())) {
        selectedNodes.add(node);
      }
    }
    // No incarnation is 0, so the recovery quorum of epoch 0 is all initial layout servers.
    var initialServers =
        new Group(selectedNodes.stream().map(node -> new Member(node.id(), 0)).toList());
    initialLayout =
        new Layout(
            0,
            topology.tolerance(),
            Layout.FIRST_OFFSET,
            Layout.FIRST_OFFSET,
            Layout.NONE.sequencer(),
            initialServers,
            List.of(),
            List.of());
    remainingNodes.removeAll(selectedNodes);
    selectedNodes.addAll(remainingNodes);
    layoutNodes = selectedNodes;
    eligibleNodes = new EnumMap<>(Role.class);
    nodeIdsByRole = new EnumMap<>(Role.class);
    for (Role role : Role.values()) {
      eligibleNodes.put(role, role == Role.LAYOUT ? layoutNodes : topology.getNodes(role));
      nodeIdsByRole.put(role, topology.getNodeIds(role));
    }
    readerIdsByShard =
        List.copyOf(
            topology.getNodes(Role.READER).stream()
                .collect(
                    groupingBy(
                        Topology.Node::shard, TreeMap::new, mapping(Topology.Node::id, toList())))
                .values());
  }

  public RecoveryQuorum getRecoveryQuorum() {
    return recoveryQuorum;
  }

  public LayoutAmendments getAmendments() {
    return amendments;
  }

  public RoleLease getRoleLease() {
    return roleLease;
  }

  public boolean isDeclaredLost(String nodeId) {
    return recoveryQuorum.isDeclaredLost(getLayout(), nodeId);
  }

  /** Returns how many layout servers must agree on an observation: f+1, or all that remain. */
  public int getObserverQuorumSize() {
    Layout layout = getLayout();
    int remainingCount = 0;
    for (Member server : layout.layoutServers().members()) {
      remainingCount += isDeclaredLost(server.nodeId()) ? 0 : 1;
    }
    return Math.min(layout.getQuorumSize(), remainingCount);
  }

  public Topology getTopology() {
    return topologies.getTopology();
  }

  public Layout getLayout() {
    return layouts.getLayout().isBootstrapped() ? layouts.getLayout() : initialLayout;
  }

  /** Returns null for a node that a layout names but that is not configured. */
  public Topology.@Nullable Node findNode(String nodeId) {
    return nodesById.get(nodeId);
  }

  /**
   * Returns by how much a node may lengthen its periods while it is idle. No layout names a gateway
   * or a reader, so no commit waits for the layout servers to miss one.
   */
  public int getIdleFactor(String nodeId) {
    int factor = Math.min(Math.ceilDiv(nodesById.size(), NODES_PER_IDLE_FACTOR), MAX_IDLE_FACTOR);
    if (factor <= 1 || getLayout().clusterVersion() < IDLE_FACTOR_VERSION) {
      return 1;
    }
    Topology.Node node = findNode(nodeId);
    return node != null && IDLING_ROLES.containsAll(node.roles()) ? factor : 1;
  }

  /** Returns the members that have the failure domain of another member of their group. */
  public List<String> listMembersInSharedDomains() {
    Layout layout = getLayout();
    return Stream.concat(Stream.of(layout.layoutServers()), layout.stripes().stream())
        .flatMap(group ->
            group.getNodeIds().stream()
                .flatMap(nodeId -> Stream.ofNullable(findNode(nodeId)))
                .collect(groupingBy(Topology.Node::failureDomain, TreeMap::new, toList()))
                .values()
                .stream())
        .filter(nodes -> nodes.size() > 1)
        .flatMap(nodes -> nodes.stream().map(Topology.Node::id))
        .distinct()
        .toList();
  }

  /** Returns the nodes that a layout may name in each role, in the order of preference. */
  public Map<Role, List<Topology.Node>> getEligibleNodes() {
    return eligibleNodes;
  }

  public List<String> getNodeIds(Role role) {
    return nodeIdsByRole.getOrDefault(role, List.of());
  }

  public List<List<String>> getReaderIdsByShard() {
    return readerIdsByShard;
  }

  /** Returns the nodes that the current layout names, or the next one may. */
  public Set<String> listMemberCandidateIds() {
    Set<String> nodeIds = new LinkedHashSet<>(getNodeIds(Role.LAYOUT));
    nodeIds.addAll(getNodeIds(Role.SEQUENCER));
    nodeIds.addAll(getNodeIds(Role.STORAGE));
    Membership.of(getLayout()).getMembers().forEach(member -> nodeIds.add(member.nodeId()));
    return nodeIds;
  }

  /**
   * Returns the spare layout nodes that restarted layout servers still wait for (rule 3). Their
   * whole group may have been replaced, by one of which only f+1 disks know that. So all but f must
   * have replied, unless f+1 named incarnations have. After a declaration, one server of a shrunken
   * group may have decided alone, so each of its servers without a start record counts among those
   * f.
   */
  public List<String> listAwaitedSpareIds(Function<String, @Nullable Member> findReplier) {
    Layout layout = getLayout();
    if (!layout.isBootstrapped()
        || RecoveryQuorum.hasNamedQuorum(layout, layout.layoutServers(), findReplier)) {
      return List.of();
    }
    List<String> nodeIds =
        layoutNodes.stream()
            .map(Topology.Node::id)
            .filter(nodeId -> !layout.layoutServers().hasNode(nodeId))
            .filter(nodeId -> findReplier.apply(nodeId) == null && !isDeclaredLost(nodeId))
            .toList();
    boolean hasShrunk = layout.layoutServers().members().size() <= 2 * layout.tolerance();
    int failedServerCount = hasShrunk ? unconfirmedServerCount.getAsInt() : 0;
    return nodeIds.size() + failedServerCount > layout.tolerance() ? nodeIds : List.of();
  }

  /** {@code source} counts the servers that a pending restart query has no start record of. */
  public void setUnconfirmedServerCountSource(IntSupplier source) {
    unconfirmedServerCount = source;
  }

  /** Returns the configured nodes that are layout servers, and the first spares. */
  public Set<String> getLayoutNodeIds() {
    Set<String> nodeIds = new LinkedHashSet<>(getLayout().layoutServers().getNodeIds());
    nodeIds.retainAll(nodesById.keySet());
    long maxCount = MAX_LAYOUT_NODES_PER_MEMBER * (2L * getTopology().tolerance() + 1);
    layoutNodes.stream().limit(maxCount).forEach(node -> nodeIds.add(node.id()));
    return nodeIds;
  }
}
