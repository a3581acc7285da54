package io.sealstore.tools.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.admin.StatusReport;
import io.sealstore.tools.files.DurableFiles;
import io.sealstore.tools.security.CredentialIssuer;
import io.sealstore.tools.upgrade.Adoption;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * A cluster with one process per node, whose files are all in one directory. The directory is the
 * only state, so any later process can continue an interrupted start or stop the nodes.
 */
public final class LocalCluster {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration WARM_UP_TIMEOUT = Duration.ofMinutes(15);
  private static final Duration GRACEFUL_STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

  private final Path directory;
  private final Path clusterFile;

  /**
   * Exists until the first bootstrap ends, so that lost disks never become a new, empty cluster.
   */
  private final Path bootstrapMarker;

  /**
   * Holds the target topology during a resize, whose first step already changes the cluster file.
   */
  private final Path resizeMarker;

  private boolean isWarmUpEnabled;
  private boolean isForRestore;
  private boolean isForStandby;
  private @Nullable Path authorityClusterFile;

  public LocalCluster(Path directory) throws IOException {
    // Processes are recognized by their command line, so every spelling must give the same path.
    this.directory = directory.toFile().getCanonicalFile().toPath();
    this.clusterFile = this.directory.resolve("cluster.toml");
    this.bootstrapMarker = this.directory.resolve("bootstrap.pending");
    this.resizeMarker = this.directory.resolve("resize.pending");
  }

  public Path getClusterFile() {
    return clusterFile;
  }

  /**
   * Applies to the nodes that are launched from now on. It is off by default, because it takes a
   * minute of CPU time per node, all on one machine. See journal/decisions/cold-start.md.
   */
  public void setWarmUpEnabled(boolean isEnabled) {
    isWarmUpEnabled = isEnabled;
  }

  /** Makes the next start create a cluster that serves no client before a restore, or fail. */
  public void setForRestore(boolean isRestoreNext) {
    isForRestore = isRestoreNext;
  }

  /**
   * Makes a new cluster with TLS share the authority of that cluster, or with null have its own.
   */
  public void setAuthorityClusterFile(@Nullable Path file) {
    authorityClusterFile = file;
  }

  /** Returns whether the running cluster was created for a restore that has not begun. */
  public boolean awaitsRestore() throws IOException {
    try (var admin = openAdmin()) {
      return admin.fetchLayout().history().awaitsRestore();
    }
  }

  /** Makes the next start create a standby without a primary, or fail unless the cluster is one. */
  public void setForStandby(boolean isStandbyNext) {
    isForStandby = isStandbyNext;
  }

  /** Returns whether the running cluster commits, or else is a standby or deposed. */
  public boolean isPrimary() throws IOException {
    try (var admin = openAdmin()) {
      return admin.fetchLayout().isPrimary();
    }
  }

  public NodeProcess getNodeProcess(String nodeId) {
    Path overrideFile = getOverrideFile(nodeId);
    return new NodeProcess(Files.exists(overrideFile) ? overrideFile : clusterFile, nodeId);
  }

  /** Returns the file that, if it exists, {@code nodeId} loads instead of the cluster file. */
  public Path getOverrideFile(String nodeId) {
    return directory.resolve("cluster-" + nodeId + ".toml");
  }

  /** Starts the process of a stopped node, and does not wait for it. */
  public void launchNode(String nodeId) throws IOException, InterruptedException {
    ClusterConfig config = ClusterConfig.load(clusterFile);
    getNodeProcess(nodeId)
        .launchProcess(JvmSizing.getJvmOptions(config, config.getNode(nodeId)), isWarmUpEnabled);
  }

  boolean hasNode(String nodeId) {
    return ClusterConfig.load(clusterFile).nodes().stream()
        .anyMatch(node -> node.id().equals(nodeId));
  }

  /** Kills one node and waits until it has exited. */
  public void stopNode(String nodeId) throws IOException, InterruptedException {
    getNodeProcess(nodeId).findProcess().ifPresent(ProcessHandle::destroyForcibly);
    waitUntilExited(nodeId);
  }

  /** Stops one node gracefully and waits until it has exited. */
  public void terminateNode(String nodeId) throws IOException, InterruptedException {
    getNodeProcess(nodeId).findProcess().ifPresent(ProcessHandle::destroy);
    waitUntilExited(nodeId);
  }

  private void waitUntilExited(String nodeId) throws IOException, InterruptedException {
    NodeProcess node = getNodeProcess(nodeId);
    Polling.waitUntil(
        STOP_TIMEOUT, () -> node.findProcess().map(process -> "pid=" + process + " still runs"));
  }

  /** Stops the nodes when this JVM exits. They are detached, so its signals do not reach them. */
  public void stopNodesAtExit(boolean shouldDeleteDirectory) {
    Runnable cleanup =
        () -> {
          try {
            if (Files.exists(clusterFile)) {
              stopNodes();
            }
            if (shouldDeleteDirectory) {
              Directories.deleteRecursively(directory);
            }
          } catch (IOException | InterruptedException e) {
            System.err.println("sealstore: could not clean up directory=" + directory + ": " + e);
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(cleanup));
  }

  /** Returns the shape of the cluster in the directory, or the target of its unfinished resize. */
  public Optional<LocalTopology> readTopology() {
    if (Files.exists(resizeMarker)) {
      return Optional.of(JsonMapper.shared().readValue(resizeMarker, LocalTopology.class));
    }
    return Files.exists(clusterFile)
        ? Optional.of(LocalTopology.fromConfig(ClusterConfig.load(clusterFile)))
        : Optional.empty();
  }

  /** Calls {@link #startNodes(LocalTopology, boolean, Consumer)} without requiring TLS. */
  public void startNodes(LocalTopology topology, Consumer<String> progress)
      throws IOException, InterruptedException {
    startNodes(topology, /* isTlsRequired= */ false, progress);
  }

  /**
   * Creates the cluster if needed, starts the nodes that are down, and returns when every node
   * answers and a transaction has committed, or has been refused because the disks are full.
   *
   * @param topology other counts than those of an existing cluster change it online
   * @param isTlsRequired whether a new cluster gets credentials; an existing one keeps its own
   * @param progress receives a line for each step
   */
  public void startNodes(LocalTopology topology, boolean isTlsRequired, Consumer<String> progress)
      throws IOException, InterruptedException {
    DurableFiles.createPublicDirectories(directory);
    try (var lockFile = FileChannel.open(directory.resolve("start.lock"), CREATE, WRITE);
        var _ = lockFile.lock()) {
      ClusterConfig config = prepareConfig(topology, isTlsRequired);
      if (config.usesTls()) {
        restrictDataDirectories(config);
      }
      adoptDataDirectories(config, progress);
      int nodeCount = config.nodes().size();
      int downCount = nodeCount - findProcesses().size();
      progress.accept(
          "Starting %s nodes in %s"
              .formatted(
                  downCount == nodeCount ? nodeCount : downCount + " of " + nodeCount, directory));

      try (var admin = openAdmin()) {
        launchNodes(config, admin);
        if (Files.exists(bootstrapMarker)) {
          progress.accept("Bootstrapping the cluster");
          admin.bootstrapCluster(START_TIMEOUT, isForRestore, isForStandby);
          DurableFiles.deleteFile(bootstrapMarker);
        } else if (isForStandby) {
          admin.bootstrapCluster(START_TIMEOUT, isForRestore, isForStandby);
        }
        // An interrupted resize can leave buckets unserved until it continues.
        if (!Files.exists(resizeMarker)) {
          admin.waitUntilServing(START_TIMEOUT).forEach(progress);
        }
      }
      if (awaitsRestore()) {
        if (!LocalTopology.fromConfig(config).equals(topology)) {
          throw new IllegalArgumentException(
              "dir="
                  + directory
                  + " holds a cluster that awaits a restore; change its shape afterwards");
        }
        return;
      }
      if (isForRestore) {
        throw new IllegalArgumentException(
            "dir=" + directory + " holds a cluster that awaits no restore; use a new directory");
      }
      if (Files.exists(resizeMarker) || !LocalTopology.fromConfig(config).equals(topology)) {
        // Before the marker, which would make every later start repeat the refused resize.
        if (config.usesTls()) {
          new CredentialIssuer(clusterFile, config).checkAuthority();
        }
        DurableFiles.replacePublicFile(
            resizeMarker, JsonMapper.shared().writeValueAsBytes(topology));
        new LocalResize(this, progress).resizeCluster(config, topology);
        DurableFiles.deleteFile(resizeMarker);
      }
      commitProbeTransaction();
    }
  }

  /** Runs {@code upgrade adopt} if it is needed. All nodes are here, so a missing one is lost. */
  private void adoptDataDirectories(ClusterConfig config, Consumer<String> progress)
      throws IOException {
    if (!findProcesses().isEmpty()) {
      return;
    }
    List<String> lostIds =
        config.nodes().stream()
            .filter(node -> Files.notExists(node.resolveDataDirectory(clusterFile)))
            .map(NodeConfig::id)
            .toList();
    try (var adoption = new Adoption(clusterFile, lostIds, /* reportDirectory= */ null)) {
      if (adoption.isNeeded()) {
        progress.accept("Adopting the data directories that have no log id");
        var _ = adoption.adoptDirectories(List.of());
      }
    }
  }

  /** The nodes of earlier versions created directories that all users could read. */
  private void restrictDataDirectories(ClusterConfig config) throws IOException {
    for (NodeConfig node : config.nodes()) {
      Path dataDirectory = node.resolveDataDirectory(clusterFile);
      if (Files.isDirectory(dataDirectory)) {
        Files.setPosixFilePermissions(dataDirectory, PosixFilePermissions.fromString("rwx------"));
      }
    }
  }

  /** Returns when every node has ended its warm-up. */
  public void waitUntilWarm() throws IOException, InterruptedException {
    try (var admin = openAdmin()) {
      Polling.waitUntil(WARM_UP_TIMEOUT, admin::findPendingWarmUp);
    }
  }

  /** Checkpoints all shards and trims the log. */
  public void runCheckpoint() throws IOException, InterruptedException {
    try (var admin = openAdmin()) {
      admin.runCheckpoint(START_TIMEOUT);
    }
  }

  /** Returns the address of the status page, unless no running node serves HTTP. */
  public @Nullable String fetchStatusPageUrl() {
    try (var admin = openAdmin()) {
      return admin.fetchStatus().getStatusPageUrl();
    }
  }

  ClusterAdmin openAdmin() {
    return new ClusterAdmin(ClientConfig.load(clusterFile).withIdentity(Access.ADMIN.toString()));
  }

  /** Stops the nodes gracefully, kills any that remain, and returns how many were running. */
  public int terminateNodes() throws IOException, InterruptedException {
    List<ProcessHandle> processes = findProcesses();
    processes.forEach(ProcessHandle::destroy);
    long deadlineNanos = System.nanoTime() + GRACEFUL_STOP_TIMEOUT.toNanos();
    Polling.waitUntil(
        STOP_TIMEOUT,
        () ->
            findProcesses().isEmpty() || System.nanoTime() - deadlineNanos > 0
                ? Optional.empty()
                : Optional.of("nodes still run"));
    stopNodes();
    return processes.size();
  }

  /** Kills the nodes, keeps their data, and returns how many were running. */
  public int stopNodes() throws IOException, InterruptedException {
    List<ProcessHandle> processes = findProcesses();
    // Nodes need no orderly shutdown, and SIGKILL also ends one that is paused.
    processes.forEach(ProcessHandle::destroyForcibly);
    Polling.waitUntil(
        STOP_TIMEOUT,
        () ->
            findProcesses().stream().findFirst().map(process -> "pid=" + process + " still runs"));
    return processes.size();
  }

  private List<ProcessHandle> findProcesses() throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (NodeConfig node : ClusterConfig.load(clusterFile).nodes()) {
      getNodeProcess(node.id()).findProcess().ifPresent(processes::add);
    }
    return processes;
  }

  /** Creates or updates the cluster file, and starts nothing. */
  public ClusterConfig prepareConfig(LocalTopology topology, boolean isTlsRequired)
      throws IOException {
    if (!Files.exists(clusterFile)) {
      ClusterConfig config = topology.createConfig(UUID.randomUUID().toString());
      if (isTlsRequired) {
        config = config.withCredentialsDirectory(CredentialIssuer.DEFAULT_DIRECTORY);
        var issuer = new CredentialIssuer(clusterFile, config);
        if (authorityClusterFile != null) {
          issuer.copyAuthority(authorityClusterFile);
        }
        issuer.issueMissingCredentials();
      }
      DurableFiles.replacePublicFile(bootstrapMarker, new byte[0]);
      return saveConfig(config);
    }
    ClusterConfig config = ClusterConfig.load(clusterFile);
    if (isTlsRequired && !config.usesTls()) {
      throw new IllegalArgumentException("dir=" + directory + " holds a cluster without TLS");
    }
    LocalTopology existing = LocalTopology.fromConfig(config);
    if (existing.canResizeTo(topology)) {
      return config;
    }
    if (existing.withBasePort(topology.basePort()).equals(topology) && findProcesses().isEmpty()) {
      return saveConfig(topology.reshapeConfig(config));
    }
    throw new IllegalArgumentException(
        "dir=%s holds a cluster with %s, not %s; the tolerance cannot change, and the base port can change only alone and while the cluster is stopped"
            .formatted(directory, existing, topology));
  }

  ClusterConfig saveConfig(ClusterConfig config) throws IOException {
    DurableFiles.replacePublicFile(clusterFile, config.toToml().getBytes(UTF_8));
    return config;
  }

  void launchNodes(ClusterConfig config, ClusterAdmin admin)
      throws IOException, InterruptedException {
    Map<String, NodeProcess> launchedNodes = new HashMap<>();
    try {
      Polling.waitUntil(START_TIMEOUT, () -> launchMissingNodes(config, admin, launchedNodes));
    } catch (IOException e) {
      if (Files.exists(bootstrapMarker)) {
        stopNodes();
      }
      throw e;
    }
  }

  /** Runs repeatedly, because a node that was killed a moment ago may still appear to run. */
  private Optional<String> launchMissingNodes(
      ClusterConfig config, ClusterAdmin admin, Map<String, NodeProcess> launchedNodes)
      throws IOException, InterruptedException {
    Optional<String> pendingReason = Optional.empty();
    for (StatusReport.Node node : admin.fetchStatus().nodes()) {
      if (node.up()) {
        continue;
      }
      pendingReason = Optional.of(String.valueOf(node.error()));
      NodeProcess process = getNodeProcess(node.id());
      if (process.findProcess().isEmpty()) {
        NodeProcess failedProcess = launchedNodes.put(node.id(), process);
        if (failedProcess != null) {
          throw failedProcess.createStartFailure();
        }
        process.launchProcess(
            JvmSizing.getJvmOptions(config, config.getNode(node.id())), isWarmUpEnabled);
      }
    }
    return pendingReason;
  }

  /** Deleting an absent record takes the whole commit path and leaves nothing behind. */
  void commitProbeTransaction() throws IOException {
    if (!isPrimary()) {
      return;
    }
    Key key = Key.ofSystemTable("probe", UUID.randomUUID().toString().getBytes(UTF_8), new byte[0]);
    ClientConfig config = ClientConfig.load(clusterFile).withIdentity(Access.ADMIN.toString());
    try (var client = SealstoreClient.connect(config)) {
      client.runTransaction(transaction -> {
        var _ = transaction.get(key);
        transaction.delete(key);
        return true;
      });
    } catch (NotAppliedException e) {
      // The space that remains is reserved for the checkpoint that frees more.
      if (e.getReason() != NotAppliedException.Reason.DISK_FULL) {
        throw e;
      }
    }
  }
}
