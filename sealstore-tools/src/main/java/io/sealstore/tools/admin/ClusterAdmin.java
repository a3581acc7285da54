package io.sealstore.tools.admin;

import io.sealstore.Position;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.log.client.ReferenceClocks;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.codec.UnsupportedVersionException;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogHistory;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.AdminMessage.AcceptLossRequest;
import io.sealstore.protocol.message.AdminMessage.BootstrapReply;
import io.sealstore.protocol.message.AdminMessage.BootstrapRequest;
import io.sealstore.protocol.message.AdminMessage.CheckpointReply;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.AdminMessage.DigestRequest;
import io.sealstore.protocol.message.AdminMessage.FeedsReply;
import io.sealstore.protocol.message.AdminMessage.FeedsRequest;
import io.sealstore.protocol.message.AdminMessage.MetricsReply;
import io.sealstore.protocol.message.AdminMessage.MetricsRequest;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.message.AdminMessage.TimeReply;
import io.sealstore.protocol.message.AdminMessage.TimeRequest;
import io.sealstore.protocol.message.AdminMessage.WitnessReply;
import io.sealstore.protocol.message.AdminMessage.WitnessRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.transaction.FeedKeys;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.tools.warmup.WarmUp;
import io.sealstore.transport.AdminClient;
import io.sealstore.transport.ClusterAddresses;
import io.sealstore.transport.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The administrative operations on one cluster. */
public final class ClusterAdmin implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(10);

  private final Path clusterFile;
  private final ClusterConfig config;
  private final @Nullable Credentials credentials;
  private final AdminClient client;

  public ClusterAdmin(ClientConfig clientConfig) {
    this.clusterFile = clientConfig.clusterFile();
    this.config = clientConfig.cluster();
    ClusterAddresses addresses = clientConfig.toClusterAddresses();
    this.credentials = addresses.credentials();
    this.client = new AdminClient(addresses);
  }

  /**
   * Creates the first epoch unless one exists, waiting for the nodes that this needs.
   *
   * @param isForRestore whether the cluster must serve no client before a restore
   * @param isForStandby whether it must serve none before it has a primary
   */
  public void bootstrapCluster(Duration timeout, boolean isForRestore, boolean isForStandby)
      throws IOException, InterruptedException {
    if (isForRestore && isForStandby) {
      throw new IllegalArgumentException("--for-restore and --for-standby exclude each other");
    }
    String nodeId = config.toTopology().getNodeIds(Role.LAYOUT).getFirst();
    Polling.waitForChange(
        timeout,
        "repeat this command with the same options",
        () -> requestBootstrap(nodeId, id -> new BootstrapRequest(id, isForRestore, isForStandby)));
    if (isForRestore || isForStandby) {
      waitForStatus(
          timeout,
          status ->
              areAllBucketsServed(status)
                  ? Optional.empty()
                  : Optional.of("a shard has no serving reader"));
    }
  }

  /**
   * Lets the cluster serve again without the commits whose loss a witness has proven (rule 16).
   *
   * @return the witnessed position, or empty if the cluster knows of no loss
   */
  public OptionalLong acceptLoss(Duration timeout) throws IOException, InterruptedException {
    LogHistory history =
        waitForStatus(
                timeout,
                status ->
                    status.layout().history().hasLoss() || status.isAvailable()
                        ? Optional.empty()
                        : Redundancy.findProblem(status))
            .layout()
            .history();
    if (!history.hasLoss()) {
      return OptionalLong.empty();
    }
    waitForChange(
        timeout,
        "repeat this command, or stop all layout nodes to withdraw it",
        status -> {
          if (status.layout().history().acceptedLossCount() > history.acceptedLossCount()) {
            return Optional.empty();
          }
          sendToLayoutNodes(id -> new AcceptLossRequest(id, history.lostWitness()));
          return Optional.of("no epoch has started since the request");
        });
    return OptionalLong.of(Position.getSnapshotAt(history.lostWitness().offset()));
  }

  /** Presents {@code witness} to all gateways, and returns a reply, preferably of its loss. */
  public WitnessReply exchangeWitness(Witness witness) throws IOException {
    return client
        .collectReplies(
            config.toTopology().getNodeIds(Role.GATEWAY),
            id -> new WitnessRequest(id, witness),
            WitnessReply.class,
            COMMAND_TIMEOUT,
            replies -> !replies.isEmpty())
        .join()
        .stream()
        .max(Comparator.comparing(WitnessReply::isLost))
        .orElseThrow(() -> new IOException("no gateway reaches the log"));
  }

  /** A layout server forgets a request when it restarts, so each poll repeats it. */
  void sendToLayoutNodes(LongFunction<Message> requestFactory) {
    for (String nodeId : config.toTopology().getNodeIds(Role.LAYOUT)) {
      var _ = sendCommand(nodeId, requestFactory);
    }
  }

  /**
   * Asks all nodes in parallel. A node that does not answer is reported as down, except an elastic
   * gateway that the layout servers do not hear either.
   */
  public StatusReport fetchStatus() {
    return fetchReport(this::fetchNewestStatus);
  }

  /** Reports the first healthy status, because a later one may be unhealthy again. */
  public StatusReport waitForHealthyReport(Duration timeout)
      throws IOException, InterruptedException {
    ClusterStatus status = waitUntilHealthy(timeout);
    return fetchReport(() -> Optional.of(status));
  }

  private StatusReport fetchReport(Supplier<Optional<ClusterStatus>> statusSource) {
    var nodeReplies = config.nodes().stream().map(this::fetchNodeStatus).toList();
    Optional<ClusterStatus> newestStatus = statusSource.get();
    Set<String> expectedIds = listExpectedNodeIds(newestStatus);
    List<StatusReport.Node> nodes =
        nodeReplies.stream()
            .map(CompletableFuture::join)
            .filter(node -> node.up() || expectedIds.contains(node.id()))
            .toList();
    return newestStatus
        .map(status -> StatusReport.fromClusterStatus(status, nodes, config.tolerance()))
        .orElseGet(() -> StatusReport.createWithoutLayout(nodes));
  }

  /** Returns {@code report} with the named feeds, if a reader answers. */
  public StatusReport addFeeds(StatusReport report) {
    return report.clusterVersion() < FeedKeys.FIRST_VERSION
        ? report
        : fetchFeeds(/* minPosition= */ 0).map(report::withFeeds).orElse(report);
  }

  /** Returns the report of the most current reader, if that has reached {@code minPosition}. */
  Optional<FeedReport> fetchFeeds(long minPosition) {
    return client
        .collectReplies(
            config.toTopology().getNodeIds(Role.READER),
            FeedsRequest::new,
            FeedsReply.class,
            REQUEST_TIMEOUT,
            replies -> !replies.isEmpty())
        .join()
        .stream()
        .filter(reply -> reply.snapshot() >= minPosition)
        .max(Comparator.comparingLong(FeedsReply::snapshot))
        .map(FeedReport::fromReply);
  }

  private Set<String> listExpectedNodeIds(Optional<ClusterStatus> status) {
    return status
        .map(found -> Redundancy.listExpectedNodes(config, found))
        .orElseGet(config.toTopology()::nodes)
        .stream()
        .map(Topology.Node::id)
        .collect(Collectors.toSet());
  }

  /** Returns when the cluster has all of its configured nodes and its full redundancy. */
  public ClusterStatus waitUntilHealthy(Duration timeout) throws IOException, InterruptedException {
    return waitForStatus(timeout, status -> Redundancy.findDeficit(config, status));
  }

  /**
   * Returns when the cluster is available, or when its readers serve while disks are full or it
   * awaits a restore: waiting would then not help. The result describes the problems of the second
   * case.
   *
   * @throws IOException if the cluster has lost commits
   */
  public List<String> waitUntilServing(Duration timeout) throws IOException, InterruptedException {
    ClusterStatus result =
        waitForStatus(
            timeout,
            status ->
                status.isAvailable()
                        || status.layout().history().hasLoss()
                        || isAwaitingOperator(status)
                    ? Optional.empty()
                    : describeProblems(status).stream().findFirst());
    if (result.layout().history().hasLoss()) {
      throw new IOException(String.join("\n", describeProblems(result)));
    }
    return result.isAvailable() ? List.of() : describeProblems(result);
  }

  /** Returns nothing once the cluster is available, or its problems after {@code timeout}. */
  public List<String> waitForOutageProblems(Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    ClusterStatus result =
        waitForStatus(
            timeout.plus(COMMAND_TIMEOUT),
            status ->
                status.isAvailable() || System.nanoTime() - deadlineNanos > 0
                    ? Optional.empty()
                    : Redundancy.findProblem(status));
    return result.isAvailable() ? List.of() : describeProblems(result);
  }

  private static boolean isAwaitingOperator(ClusterStatus status) {
    return (!status.layout().getReplication().hasCurrentHistory()
            || status.layout().history().awaitsRestore()
            || status.nodes().stream()
                .anyMatch(node -> node.isUp() && node.health().storage().isDiskFull()))
        && areAllBucketsServed(status);
  }

  private static boolean areAllBucketsServed(ClusterStatus status) {
    return BucketRange.ALL.isCoveredBy(
        status.nodes().stream()
            .filter(NodeStatus::isUp)
            .map(NodeStatus::health)
            .filter(report -> report.reader().isReaderServing())
            .map(report -> report.reader().readerBuckets())
            .toList());
  }

  private static List<String> describeProblems(ClusterStatus status) {
    return status.problems().stream().map(Redundancy::formatProblem).toList();
  }

  /** Describes a node whose warm-up has not ended, or that does not answer. */
  public Optional<String> findPendingWarmUp() {
    return config.nodes().stream()
        .flatMap(node -> findPendingWarmUp(node.id()).stream())
        .findFirst();
  }

  private Optional<String> findPendingWarmUp(String nodeId) {
    return fetchMetrics(nodeId)
        .thenApply(reply ->
            getSampleValue(reply, WarmUp.PENDING_GAUGE_NAME) == 0
                ? Optional.<String>empty()
                : Optional.of("node=" + nodeId + " is warming up"))
        .exceptionally(failure -> Optional.of(describeFailure(failure)))
        .join();
  }

  /** Returns the first status for which {@code findPendingReason} is empty. */
  ClusterStatus waitForStatus(
      Duration timeout, Function<ClusterStatus, Optional<String>> findPendingReason)
      throws IOException, InterruptedException {
    var result = new AtomicReference<ClusterStatus>();
    Polling.waitUntil(timeout, createCondition(findPendingReason, result));
    return Objects.requireNonNull(result.get());
  }

  /** Like {@link #waitForStatus}, with the failure of {@link Polling#waitForChange}. */
  ClusterStatus waitForChange(
      Duration timeout, String remedy, Function<ClusterStatus, Optional<String>> findPendingReason)
      throws IOException, InterruptedException {
    var result = new AtomicReference<ClusterStatus>();
    Polling.waitForChange(timeout, remedy, createCondition(findPendingReason, result));
    return Objects.requireNonNull(result.get());
  }

  private Polling.Condition createCondition(
      Function<ClusterStatus, Optional<String>> findPendingReason,
      AtomicReference<ClusterStatus> lastStatus) {
    return () -> {
      Optional<ClusterStatus> status = fetchNewestStatus();
      status.ifPresent(lastStatus::set);
      return status.isEmpty()
          ? Optional.of("no layout server answers")
          : status.flatMap(findPendingReason);
    };
  }

  /**
   * Returns the newest layout. It waits for no silent layout node once f+1 have answered, unless
   * these may all know only a former log or epoch, because none finds it available.
   */
  public Layout fetchLayout() throws IOException {
    Topology topology = config.toTopology();
    List<StatusReply> statusReplies =
        client
            .collectReplies(
                topology.getNodeIds(Role.LAYOUT),
                StatusRequest::new,
                StatusReply.class,
                REQUEST_TIMEOUT,
                replies ->
                    replies.size() > topology.tolerance()
                        && replies.stream().anyMatch(reply -> reply.status().isAvailable()))
            .join();
    Layout layout =
        ClusterStatus.selectNewest(statusReplies.stream().map(StatusReply::status))
            .orElseThrow(() -> new IOException("no layout server answers"))
            .layout();
    Optional<String> refusal = layout.findVersionRefusal(VersionRange.SUPPORTED);
    if (refusal.isPresent()) {
      throw new UnsupportedVersionException(refusal.get());
    }
    return layout;
  }

  /** Makes the nodes of any log but the present one ignore all later commands. */
  public void bindToLog() throws IOException {
    client.setLogId(fetchLayout().logId());
  }

  /** Returns a time that the clocks of a majority of the layout servers have passed (rule 13). */
  public long fetchTimeMillis() throws IOException {
    Layout layout = fetchLayout();
    var sources = ClockSources.of(layout, config.toTopology());
    Optional<Long> sourceMillis =
        fetchPassedMillis(
            sources.sourceIds(), ClockSources.computeMajoritySize(sources.sourceIds().size()));
    if (sourceMillis.isPresent() && !sources.hasStandInMajority()) {
      return sourceMillis.get();
    }
    long memberMillis =
        fetchPassedMillis(sources.memberIds(), layout.getQuorumSize())
            .orElseThrow(() ->
                new IOException(
                    "no majority of layout servers=" + sources.memberIds() + " answers"));
    return Math.min(memberMillis, sourceMillis.orElse(memberMillis));
  }

  /**
   * Returns a time that has passed by the storage nodes' clocks, which decide expiry (rule 13). It
   * is 0 if fewer than f+1 replicas of a stripe answer.
   */
  public long fetchStorageTimeMillis() throws IOException {
    Layout layout = fetchLayout();
    long minMillis = Long.MAX_VALUE;
    for (Group stripe : layout.stripes()) {
      List<String> replicaIds = stripe.getNodeIds();
      long passedMillis = fetchPassedMillis(replicaIds, layout.getQuorumSize()).orElse(0L);
      minMillis = Math.min(minMillis, passedMillis);
      if (replicaIds.size() == 1) {
        List<String> referenceIds =
            ReferenceClocks.selectNodeIds(config.toTopology(), replicaIds.getFirst());
        long[] referenceMillis = fetchClockReadings(referenceIds, referenceIds.size()).toArray();
        minMillis =
            Math.min(minMillis, ReferenceClocks.computeMedianMillis(passedMillis, referenceMillis));
      }
    }
    return layout.stripes().isEmpty() ? 0 : minMillis;
  }

  private Optional<Long> fetchPassedMillis(List<String> nodeIds, int majoritySize) {
    return fetchClockReadings(nodeIds, majoritySize)
        .boxed()
        .sorted(Comparator.reverseOrder())
        .skip(majoritySize - 1L)
        .findFirst();
  }

  private LongStream fetchClockReadings(List<String> nodeIds, int sufficientCount) {
    return client
        .collectReplies(
            nodeIds,
            TimeRequest::new,
            TimeReply.class,
            REQUEST_TIMEOUT,
            replies -> replies.size() >= sufficientCount)
        .join()
        .stream()
        .mapToLong(TimeReply::wallClockMillis);
  }

  /** Returns the replies of the nodes with the layout role that answer. */
  <R extends Message> List<R> collectLayoutReplies(
      LongFunction<Message> requestFactory, Class<R> replyType) {
    List<String> nodeIds = config.toTopology().getNodeIds(Role.LAYOUT);
    return client.collectReplies(nodeIds, requestFactory, replyType, REQUEST_TIMEOUT).join();
  }

  public Optional<ClusterStatus> fetchNewestStatus() {
    return ClusterStatus.selectNewest(
        collectLayoutReplies(StatusRequest::new, StatusReply.class).stream()
            .map(StatusReply::status));
  }

  /** Returns null unless {@code layout} names the other cluster of a pair. */
  public @Nullable PeerCluster connectPeer(Layout layout) {
    return PeerCluster.connect(layout, credentials);
  }

  /** Returns null unless {@code layout} names a standby whose replacement is unfinished. */
  public @Nullable PeerCluster connectPreviousStandby(Layout layout) {
    return PeerCluster.connectPrevious(layout, credentials);
  }

  public AdminClient getClient() {
    return client;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  /** Completes with the reason of a failure, or empty after any reply but a failure. */
  CompletableFuture<Optional<String>> sendCommand(
      String nodeId, LongFunction<Message> requestFactory) {
    return sendRequest(nodeId, requestFactory, AdminMessage.class)
        .handle((_, failure) -> Optional.ofNullable(failure).map(ClusterAdmin::describeFailure));
  }

  <R extends Message> CompletableFuture<R> sendRequest(
      String nodeId, LongFunction<Message> requestFactory, Class<R> replyType) {
    return client.sendRequest(nodeId, requestFactory, replyType, COMMAND_TIMEOUT);
  }

  /** Checkpoints all shards through any reader. */
  public CheckpointReply runCheckpoint(Duration timeout) throws IOException, InterruptedException {
    return new CheckpointRun(
            this,
            nodeId ->
                client.sendRequest(nodeId, CheckpointRequest::new, CheckpointReply.class, timeout))
        .runCheckpoint(timeout);
  }

  /** Like {@link #sendRequest}, with the short timeout of a request that changes nothing. */
  <R extends Message> CompletableFuture<R> sendQuery(
      String nodeId, LongFunction<Message> requestFactory, Class<R> replyType) {
    return client.sendRequest(nodeId, requestFactory, replyType, REQUEST_TIMEOUT);
  }

  /** Asks all readers, and returns soon after {@code isSufficient} accepts their digests. */
  public List<StateDigests> collectDigests(
      long offset, Predicate<List<StateDigests>> isSufficient) {
    Function<List<DigestReply>, List<StateDigests>> converter =
        replies -> replies.stream().map(DigestReply::digests).toList();
    return client
        .collectReplies(
            config.toTopology().getNodeIds(Role.READER),
            id -> new DigestRequest(id, offset),
            DigestReply.class,
            REQUEST_TIMEOUT,
            replies -> isSufficient.test(converter.apply(replies)))
        .thenApply(converter)
        .join();
  }

  public CompletableFuture<MetricsReply> fetchMetrics(String nodeId) {
    return client.sendRequest(nodeId, MetricsRequest::new, MetricsReply.class, REQUEST_TIMEOUT);
  }

  @Override
  public void close() {
    client.close();
  }

  private Optional<String> requestBootstrap(String nodeId, LongFunction<Message> requestFactory)
      throws IOException {
    BootstrapReply reply;
    try {
      reply =
          client.sendRequest(nodeId, requestFactory, BootstrapReply.class, REQUEST_TIMEOUT).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UnsupportedVersionException) {
        throw e;
      }
      return Optional.of(describeFailure(e));
    }
    return switch (reply.state()) {
      case BOOTSTRAPPED -> Optional.empty();
      case PENDING -> Optional.of(reply.detail());
      case REFUSED -> throw new IOException("bootstrap refused: " + reply.detail());
    };
  }

  private CompletableFuture<StatusReport.Node> fetchNodeStatus(NodeConfig node) {
    return fetchMetrics(node.id())
        .thenApply(reply -> createNodeStatus(node, reply, null))
        .exceptionally(failure -> createNodeStatus(node, null, describeFailure(failure)));
  }

  private StatusReport.Node createNodeStatus(
      NodeConfig node, @Nullable MetricsReply reply, @Nullable String error) {
    return new StatusReport.Node(
        node.id(),
        node.roles().stream().map(role -> role.name().toLowerCase(Locale.ROOT)).toList(),
        error == null,
        reply == null ? null : getSampleValue(reply, "process_id"),
        reply == null ? null : reply.version(),
        reply == null ? null : getSampleValue(reply, "highest_version"),
        node.address().toString(),
        node.resolveDataDirectory(clusterFile).toString(),
        node.httpAddress() == null
            ? null
            : (config.usesTls() ? "https://" : "http://") + node.httpAddress(),
        error);
  }

  private static long getSampleValue(MetricsReply reply, String name) {
    return reply.samples().stream()
        .filter(sample -> sample.name().equals(name))
        .findFirst()
        .orElseThrow()
        .value();
  }

  static String describeFailure(Throwable failure) {
    return String.valueOf((failure.getCause() == null ? failure : failure.getCause()).getMessage());
  }
}
