package io.sealstore.tools.security;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.client.inspect.TableSizes;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.AdminMessage.MetricsReply;
import io.sealstore.protocol.message.AdminMessage.MetricsRequest;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.TableSize;
import io.sealstore.transport.AdminClient;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.IdentityRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Administers the {@link ClusterSettings}, and the tables that they limit. */
public final class SettingsAdmin implements AutoCloseable {
  /**
   * A committed change.
   *
   * @param unconfirmedNodes those that have not reported it in time, for example because they are
   *     down
   */
  public record Change(long position, List<String> unconfirmedNodes) {}

  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(3);

  private final ClientConfig config;
  private final SealstoreClient client;
  private final SettingsRecord record;

  public SettingsAdmin(ClientConfig config) {
    this.config = config;
    this.client = SealstoreClient.connect(config);
    this.record = new SettingsRecord(client);
  }

  public ClusterSettings fetchSettings() {
    return record.fetchSnapshot().settings();
  }

  /** Changes the rule of the client identity {@code name}. */
  public Change updateRule(String name, UnaryOperator<IdentityRule> update)
      throws InterruptedException {
    Credentials credentials = config.toClusterAddresses().credentials();
    if (credentials == null) {
      throw new IllegalArgumentException("the cluster has no TLS, so its clients have no identity");
    }
    if (name.isEmpty() || listNodeIds().contains(name)) {
      throw new IllegalArgumentException("name=\"" + name + "\" is empty or a node");
    }
    if (name.equals(credentials.getIdentity().name())) {
      throw new IllegalArgumentException(
          "identity=" + name + " cannot limit itself; use another admin with --identity");
    }
    return updateSettings(
        "identity=" + name,
        settings -> {
          // A gateway may not know it yet, so two administrators could revoke each other.
          if (settings.getRule(credentials.getIdentity()).hasGrants()) {
            throw new IllegalArgumentException(
                credentials.getIdentity() + " has just been limited");
          }
          return settings.updateRule(name, update);
        });
  }

  /** With null, removes the quota of {@code pattern}. */
  public Change updateQuota(String pattern, @Nullable Long quotaBytes) throws InterruptedException {
    return updateSettings(
        "the quota of table=" + pattern, settings -> settings.withQuota(pattern, quotaBytes));
  }

  /** Returns the largest first. The sizes are those of each shard's most current reader. */
  public List<TableSize> fetchTableSizes() {
    try (var admin = new AdminClient(config.toClusterAddresses())) {
      return TableSizes.fetchSizes(admin, config.cluster(), CONFIRMATION_TIMEOUT).join();
    }
  }

  /**
   * Deletes all records and counters of {@code table}, and returns their number. Gateways refuse
   * its puts meanwhile, and after an interruption until a repeat has finished. Overlapping calls
   * share one drop, and none deletes anything once another has finished it.
   */
  public long dropTable(String table) throws InterruptedException {
    Key.checkTable(table);
    var deleter = new TableDeleter(client, table);
    SettingsRecord.Plan plan = record.createPlan("the drop of table=" + table);
    if (!fetchSettings().droppedTables().contains(table) && deleter.isEmpty()) {
      throw new IllegalArgumentException("table=" + table + " has no records and no counters");
    }
    var _ =
        waitForNodes(
            record.commitChange(plan, settings -> settings.withDrop(table, /* isRunning= */ true)));
    SettingsRecord.Snapshot snapshot = record.fetchSnapshot();
    while (snapshot.settings().droppedTables().contains(table)) {
      if (deleter.tryDeleteAll(snapshot.createPrecondition())) {
        record.replaceIfUnchanged(
            plan, snapshot, snapshot.settings().withDrop(table, /* isRunning= */ false));
      }
      snapshot = record.fetchSnapshot();
    }
    var _ = waitForNodes(snapshot.version());
    return deleter.getDeletedCount();
  }

  @Override
  public void close() {
    client.close();
  }

  /** Returns when the nodes apply the change. */
  private Change updateSettings(String subject, UnaryOperator<ClusterSettings> update)
      throws InterruptedException {
    long version = record.commitChange(record.createPlan(subject), update);
    return new Change(version, waitForNodes(version));
  }

  private List<String> waitForNodes(long version) throws InterruptedException {
    List<String> pendingIds = new ArrayList<>(listNodeIds());
    List<String> elasticIds =
        config.cluster().toTopology().nodes().stream()
            .filter(Topology.Node::isElastic)
            .map(Topology.Node::id)
            .toList();
    long deadlineNanos = System.nanoTime() + CONFIRMATION_TIMEOUT.toNanos();
    try (var admin = new AdminClient(config.toClusterAddresses())) {
      while (!pendingIds.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
        NANOSECONDS.sleep(Timing.POLL_INTERVAL_NANOS);
        Set<String> silentElasticIds = new HashSet<>(elasticIds);
        for (MetricsReply reply :
            admin
                .collectReplies(
                    pendingIds, MetricsRequest::new, MetricsReply.class, CONFIRMATION_TIMEOUT)
                .join()) {
          silentElasticIds.remove(reply.node().nodeId());
          if (hasVersion(reply, version)) {
            pendingIds.remove(reply.node().nodeId());
          }
        }
        pendingIds.removeAll(silentElasticIds);
      }
    }
    return pendingIds;
  }

  private List<String> listNodeIds() {
    return config.cluster().nodes().stream().map(NodeConfig::id).toList();
  }

  private static boolean hasVersion(MetricsReply reply, long version) {
    return reply.samples().stream()
        .anyMatch(sample ->
            sample.name().equals(ClusterSettings.VERSION_METRIC) && sample.value() >= version);
  }
}
