package io.sealstore.tools.security;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.NodeAddress;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.PeerCluster;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.security.AuthorityProbe.NodeTrust;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs each step of the replacement of an authority only if the nodes, also those of the other
 * cluster of a pair, have applied the previous step. Only they have the files that are in force.
 */
public final class AuthorityRotation {
  /** A node reloads its files within about two seconds. */
  private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(5);

  /** Either cluster can be the standby. */
  private static final String PEER_PREFIX = "peer/";

  private final Path clusterFile;
  private final ClusterConfig config;
  private final CredentialIssuer issuer;
  private final Consumer<String> warningHandler;

  public AuthorityRotation(Path clusterFile, Consumer<String> warningHandler) {
    this.clusterFile = clusterFile;
    this.config = ClusterConfig.load(clusterFile);
    this.issuer = new CredentialIssuer(clusterFile, config);
    this.warningHandler = warningHandler;
  }

  public CredentialIssuer getIssuer() {
    return issuer;
  }

  /** Step 1. Returns the file of trusted authorities. */
  public Path addAuthority() throws IOException {
    checkTrustFile();
    return issuer.addAuthority();
  }

  /** Step 1 in the second cluster of a pair. */
  public Path addAuthorityOf(Path otherClusterFile) throws IOException {
    var other = new AuthorityRotation(otherClusterFile, warningHandler);
    checkTrustFile();
    other.checkTrustFile();
    return issuer.addAuthorityOf(other.issuer);
  }

  /** Steps 1 and 3 at once, for a cluster that cannot start. */
  public Path replaceAuthorities() throws IOException {
    Set<String> runningIds = fetchTrusts(config.listAddresses()).keySet();
    if (!runningIds.isEmpty()) {
      throw new IllegalArgumentException(
          "nodes=%s are running; stop them, or omit --replace".formatted(runningIds));
    }
    return issuer.replaceAuthorities();
  }

  /** Step 2. Returns the new files. */
  public List<Path> renewCredentials(List<String> names) throws IOException, InterruptedException {
    Principal signer = issuer.readSignerName();
    waitForNodes(
        trust -> trust.authorityNames().contains(signer),
        /* isRetirement= */ false,
        "do not trust the authority that signs; give them the new ca.crt. In the other cluster of a"
            + " pair, run 'sealstore credentials add-authority --authority-of' with this cluster file");
    return issuer.renewCredentials(names);
  }

  /** Step 3. Returns the file of trusted authorities. */
  public Path retireAuthorities() throws IOException, InterruptedException {
    issuer.checkRetirement();
    Principal signer = issuer.readSignerName();
    waitForNodes(
        trust -> trust.issuerName().equals(signer),
        /* isRetirement= */ true,
        "have a certificate of another authority; first run 'sealstore credentials renew' in their"
            + " cluster, and copy its files");
    return issuer.retireAuthorities();
  }

  /**
   * Fails unless all permanent nodes answer, and none with other authorities than the local file
   * has. With the signing key, they may lack the newest, which a repeated step has added.
   */
  private void checkTrustFile() throws IOException {
    List<Principal> localNames = issuer.listAuthorityNames();
    boolean hasKey = issuer.hasSigningKey();
    List<NodeAddress> nodes = config.listAddresses();
    Map<String, NodeTrust> trustsById = fetchTrusts(nodes);
    List<String> differingIds =
        selectNodeIds(
            trustsById,
            trust -> {
              Set<Principal> names = trust.authorityNames();
              int count = hasKey ? Math.min(names.size(), localNames.size()) : localNames.size();
              return !names.equals(Set.copyOf(localNames.subList(0, count)));
            });
    if (!differingIds.isEmpty()) {
      throw new IllegalArgumentException(
          ("file=%s has other authorities than nodes=%s; give every node the ca.crt of the latest"
                  + " rotation step, then copy ca.crt from a node. Stop a node that logs 'Keeping the previous credentials', because it cannot load a new ca.crt")
              .formatted(issuer.getTrustFile(), differingIds));
    }
    List<String> silentIds = listSilentIds(nodes, trustsById);
    if (!silentIds.isEmpty()) {
      throw new IllegalArgumentException(
          ("file=%s may be outdated, because nodes=%s do not answer; start them, remove them from the"
                  + " cluster file, or run this where they are reachable. If no node can start, use --replace")
              .formatted(issuer.getTrustFile(), silentIds));
    }
  }

  /** A cluster whose certificates have expired cannot start, so it need not answer at all. */
  private void waitForNodes(Predicate<NodeTrust> isReady, boolean isRetirement, String problem)
      throws IOException, InterruptedException {
    Optional<List<NodeAddress>> peerNodes = fetchPeerNodes();
    List<NodeAddress> nodes = new ArrayList<>(config.listAddresses());
    peerNodes.ifPresent(nodes::addAll);
    Map<String, NodeTrust> trustsById = fetchTrusts(nodes);
    List<String> silentIds = listSilentIds(nodes, trustsById);
    if (isRetirement && isClusterSilent(PEER_PREFIX, nodes, trustsById)) {
      throw new IOException(
          "no node of the other cluster of the pair answers, and this step could cut it off;"
              + " start it, or run 'sealstore standby stop'");
    }
    if (isRetirement && isClusterSilent(PeerCluster.PREVIOUS_NODE_ID_PREFIX, nodes, trustsById)) {
      throw new IOException(
          "no node of the previous standby answers, and this step could cut it off;"
              + " start it, or finish its replacement with 'sealstore standby start'");
    }
    if (isRetirement && !silentIds.isEmpty() && !trustsById.isEmpty()) {
      throw new IOException(
          "nodes=%s do not answer, and may lack the previous step; start them, or remove them from their cluster"
              .formatted(silentIds));
    }
    if (isRetirement && peerNodes.isEmpty() && !trustsById.isEmpty()) {
      throw new IOException(
          "no layout server has said whether there is a standby, which this step could cut off;"
              + " repeat it, if necessary after 'sealstore credentials issue monitor --access monitor'");
    }
    Polling.waitUntil(
        RELOAD_TIMEOUT,
        () -> {
          List<String> pendingIds = selectNodeIds(trustsById, isReady.negate());
          trustsById.putAll(
              fetchTrusts(nodes.stream().filter(node -> pendingIds.contains(node.id())).toList()));
          return Optional.of(selectNodeIds(trustsById, isReady.negate()))
              .filter(ids -> !ids.isEmpty())
              .map(ids -> "nodes=" + ids + " " + problem);
        });
    if (!silentIds.isEmpty()) {
      warningHandler.accept(
          "Warning: nodes=%s do not answer. They need the files of every step."
              .formatted(silentIds));
    }
  }

  private static List<String> listSilentIds(
      List<NodeAddress> nodes, Map<String, NodeTrust> trustsById) {
    return nodes.stream()
        .filter(node -> !node.isElastic() && !trustsById.containsKey(node.id()))
        .map(NodeAddress::id)
        .toList();
  }

  private static boolean isClusterSilent(
      String prefix, List<NodeAddress> nodes, Map<String, NodeTrust> trustsById) {
    return nodes.stream().anyMatch(node -> node.id().startsWith(prefix))
        && trustsById.keySet().stream().noneMatch(nodeId -> nodeId.startsWith(prefix));
  }

  private static List<NodeAddress> listPeerNodes(@Nullable PeerCluster peer, String prefix) {
    return peer == null
        ? List.of()
        : peer.fetchNodes().orElseGet(peer::listKnownNodes).stream()
            .map(node ->
                new NodeAddress(prefix + node.id(), node.host(), node.port(), node.isElastic()))
            .toList();
  }

  /** Returns the nodes of all standbys or of the primary, or empty if no layout is available. */
  private Optional<List<NodeAddress>> fetchPeerNodes() {
    List<String> failures = new ArrayList<>();
    // A rotation often follows the revocation of one of these.
    for (Access identity : List.of(Access.ADMIN, Access.READ_ONLY, Access.MONITOR)) {
      try (var admin =
          new ClusterAdmin(ClientConfig.load(clusterFile).withIdentity(identity.toString()))) {
        Layout layout = admin.fetchLayout();
        try (PeerCluster peer = admin.connectPeer(layout);
            PeerCluster previousStandby = admin.connectPreviousStandby(layout)) {
          List<NodeAddress> nodes = new ArrayList<>(listPeerNodes(peer, PEER_PREFIX));
          nodes.addAll(listPeerNodes(previousStandby, PeerCluster.PREVIOUS_NODE_ID_PREFIX));
          return Optional.of(nodes);
        }
      } catch (IOException
          | UncheckedIOException
          | CompletionException
          | IllegalArgumentException e) {
        failures.add(e.getMessage());
      }
    }
    warningHandler.accept(
        "Warning: cannot ask as identity=admin whether there is a standby: " + failures.getFirst());
    return Optional.empty();
  }

  /** Omits the nodes that do not answer. */
  private static Map<String, NodeTrust> fetchTrusts(List<NodeAddress> nodes) {
    Map<String, NodeTrust> trustsById = new ConcurrentSkipListMap<>();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (NodeAddress node : nodes) {
        executor.execute(() ->
            AuthorityProbe.fetchTrust(node).ifPresent(trust -> trustsById.put(node.id(), trust)));
      }
    }
    return trustsById;
  }

  private static List<String> selectNodeIds(
      Map<String, NodeTrust> trustsById, Predicate<NodeTrust> isSelected) {
    return trustsById.entrySet().stream()
        .filter(entry -> isSelected.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
