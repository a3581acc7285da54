package io.sealstore.tools.security;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ReadTransaction;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.client.inspect.TableSizes;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.AdminMessage.MetricsReply;
import io.sealstore.protocol.message.AdminMessage.MetricsRequest;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Priority;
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

  /** An overload may be the reason for the change. */
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withPriority(Priority.HIGH);

  private final ClientConfig config;
  private final SealstoreClient client;

  public SettingsAdmin(ClientConfig config) {
    this.config = config;
    this.client = SealstoreClient.connect(config);
  }

  public ClusterSettings fetchSettings() {
    return client.runReadOnly(OPTIONS, SettingsAdmin::readSettings).value();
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
    return updateSettings(settings -> {
      // A gateway may not know it yet, so two administrators could revoke each other.
      if (settings.getRule(credentials.getIdentity()).hasGrants()) {
        throw new IllegalArgumentException(credentials.getIdentity() + " has just been limited");
      }
      return settings.updateRule(name, update);
    });
  }

  /** Returns when the nodes apply the change. */
  public Change updateSettings(UnaryOperator<ClusterSettings> update) throws InterruptedException {
    Position position =
        client
            .runTransaction(
                OPTIONS,
                transaction -> {
                  byte[] value = update.apply(readSettings(transaction)).encodeValue();
                  transaction.put(ClusterSettings.KEY, value);
                  // Full readers and disks accept a deletion, and may be the reason for the change.
                  transaction.delete(IdempotencyRecord.ABSENT_KEY);
                  return true;
                })
            .position();
    return new Change(position.value(), waitForNodes(position.value()));
  }

  /** Returns the largest first. The sizes are those of each shard's most current reader. */
  public List<TableSize> fetchTableSizes() {
    try (var admin = new AdminClient(config.toClusterAddresses())) {
      return TableSizes.fetchSizes(admin, config.cluster(), CONFIRMATION_TIMEOUT).join();
    }
  }

  /**
   * Deletes all records and counters of {@code table}, and returns their number. Gateways refuse
   * its puts meanwhile, and after an interruption until a repeat has finished.
   */
  public long dropTable(String table) throws InterruptedException {
    Key.checkTable(table);
    var deleter = new TableDeleter(client, table);
    if (!fetchSettings().droppedTables().contains(table) && deleter.isEmpty()) {
      throw new IllegalArgumentException("table=" + table + " has no records and no counters");
    }
    var _ = updateSettings(settings -> settings.withDrop(table, /* isRunning= */ true));
    long deletedCount = deleter.deleteAll();
    var _ = updateSettings(settings -> settings.withDrop(table, /* isRunning= */ false));
    return deletedCount;
  }

  @Override
  public void close() {
    client.close();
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

  private static ClusterSettings readSettings(ReadTransaction transaction) {
    return transaction
        .get(ClusterSettings.KEY)
        .map(ClusterSettings::parseValue)
        .orElse(ClusterSettings.EMPTY);
  }
}
