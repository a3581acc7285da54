package io.sealstore.tools.security;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.SealstoreException;
import io.sealstore.client.inspect.TableSizes;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.Succession;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.transaction.TableSize;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.IncompleteCommandException;
import io.sealstore.tools.admin.PeerCluster;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.IdentityRule;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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

  private static final Duration SIZES_TIMEOUT = Duration.ofSeconds(3);

  private final ClientConfig config;
  private final SealstoreClient client;
  private final SettingsRecord record;
  private final ClusterAdmin admin;

  public SettingsAdmin(ClientConfig config) {
    this.config = config;
    this.client = SealstoreClient.connect(config);
    this.record = new SettingsRecord(client);
    this.admin = new ClusterAdmin(config);
  }

  /** Fails at once if the only cluster of this client is no primary. */
  public ClusterSettings fetchSettings() {
    if (!config.hasStandby() && !mayBePrimary()) {
      throw new NotAppliedException(
          NotAppliedException.Reason.INVALID_REQUEST,
          null,
          Refusal.NOT_PRIMARY_PREFIX + "run this command on the primary");
    }
    return record.fetchSnapshot().settings();
  }

  /** Changes the rule of the client identity {@code name}. */
  public Change updateRule(String name, UnaryOperator<IdentityRule> update) {
    Credentials credentials = config.toClusterAddresses().credentials();
    if (credentials == null) {
      throw new IllegalArgumentException("the cluster has no TLS, so its clients have no identity");
    }
    if (name.isEmpty() || isNode(name)) {
      throw new IllegalArgumentException(
          "name=\""
              + name
              + "\" is empty or a node of this cluster or its standby;"
              + " remove the node first, or replace the authority");
    }
    if (name.equals(credentials.getIdentity().name())) {
      throw new IllegalArgumentException(
          "identity=" + name + " cannot limit itself; use another admin with --identity");
    }
    return updateSettings(
        "identity=" + name,
        settings -> {
          // A gateway may not know it yet, so two administrators could revoke each other.
          if (settings.getRule(credentials.getIdentity().name()).hasGrants()) {
            throw new IllegalArgumentException(
                credentials.getIdentity() + " has just been limited");
          }
          return settings.updateRule(name, update);
        });
  }

  /** With null, removes the quota of {@code pattern}. */
  public Change updateQuota(String pattern, @Nullable Long quotaBytes) {
    return updateSettings(
        "the quota of table=" + pattern, settings -> settings.withQuota(pattern, quotaBytes));
  }

  /** Returns the largest first. The sizes are those of each shard's most current reader. */
  public List<TableSize> fetchTableSizes() {
    return TableSizes.fetchSizes(admin.getClient(), config.cluster(), SIZES_TIMEOUT).join();
  }

  /**
   * Deletes all records and counters of {@code table}, and returns their number. Gateways refuse
   * its puts meanwhile, and after an interruption until a repeat has finished. Overlapping calls
   * share one drop, and none deletes anything once another has finished it.
   */
  public long dropTable(String table) throws IncompleteCommandException {
    Key.checkTable(table);
    try (var deleter = new TableDeleter(config, client, table)) {
      return runDrop(table, deleter);
    }
  }

  private long runDrop(String table, TableDeleter deleter) throws IncompleteCommandException {
    SettingsRecord.Plan plan = record.createPlan("the drop of table=" + table);
    if (!fetchSettings().droppedTables().contains(table) && deleter.isEmpty()) {
      throw new IllegalArgumentException("table=" + table + " has no records and no counters");
    }
    long logId = client.getAsyncClient().getLogId();
    long version =
        record.commitChange(plan, settings -> settings.withDrop(table, /* isRunning= */ true));
    var _ = startConfirmation(version).awaitUnconfirmedNames();
    try {
      var _ = startConfirmation(finishDrop(table, plan, deleter)).awaitUnconfirmedNames();
    } catch (SealstoreException e) {
      throw new IncompleteCommandException(
          "the drop of table=%s has begun, and refuses its puts until you repeat it: %s"
              .formatted(table, e.getMessage()),
          e);
    }
    // The drop also looks finished in a log that has lost its start.
    if (LogIds.areConflicting(logId, client.getAsyncClient().getLogId())) {
      throw new IncompleteCommandException(
          "the cluster was restored or has failed over during the drop of table=%s; repeat it if the table has records"
              .formatted(table),
          null);
    }
    return deleter.getDeletedCount();
  }

  private boolean mayBePrimary() {
    try {
      return admin.fetchLayout().isPrimary();
    } catch (IOException _) {
      return true; // The gateways can serve without a layout server.
    }
  }

  /** Returns a version of the settings without the drop. */
  private long finishDrop(String table, SettingsRecord.Plan plan, TableDeleter deleter) {
    SettingsRecord.Snapshot snapshot = record.fetchSnapshot();
    while (snapshot.settings().droppedTables().contains(table)) {
      if (deleter.tryDeleteAll(snapshot.createPrecondition(), () -> isCountedAsEmpty(table))) {
        record.replaceIfUnchanged(
            plan, snapshot, snapshot.settings().withDrop(table, /* isRunning= */ false));
      }
      snapshot = record.fetchSnapshot();
    }
    return snapshot.version();
  }

  /** Returns false if a shard does not answer, or may count {@code table} among the others. */
  private boolean isCountedAsEmpty(String table) {
    return TableSizes.fetchSizes(admin.getClient(), config.cluster(), SIZES_TIMEOUT)
        .thenApply(sizes ->
            sizes.stream()
                .filter(
                    size -> size.name().equals(table) || size.name().equals(TableSize.OTHER_TABLES))
                .allMatch(size -> size.recordCount() == 0))
        .exceptionally(_ -> false)
        .join();
  }

  @Override
  public void close() {
    client.close();
    admin.close();
  }

  /** Returns when the nodes of this cluster and of its standby apply the change. */
  private Change updateSettings(String subject, UnaryOperator<ClusterSettings> update) {
    long version = record.commitChange(record.createPlan(subject), update);
    SettingsConfirmation confirmation = startConfirmation(version);
    List<String> names = new ArrayList<>();
    // Without a status, the layout nodes are unconfirmed too.
    Optional<ClusterStatus> status = admin.fetchNewestStatus();
    status
        .map(found -> found.layout().getReplication().succession())
        .filter(Succession::hasPreviousStandby)
        .ifPresent(_ -> names.add(PeerCluster.PREVIOUS_NODE_ID_PREFIX + "*"));
    try (PeerCluster peer = status.map(this::connectPeer).orElse(null)) {
      if (peer != null) {
        peer.fetchNodes()
            .ifPresentOrElse(
                nodes -> confirmation.addNodes(peer.getClient(), nodes, PeerCluster.NODE_ID_PREFIX),
                () -> names.add(PeerCluster.NODE_ID_PREFIX + "*"));
      }
      names.addAll(0, confirmation.awaitUnconfirmedNames());
    }
    return new Change(version, names);
  }

  private SettingsConfirmation startConfirmation(long version) {
    var confirmation = new SettingsConfirmation(version);
    confirmation.addNodes(admin.getClient(), config.cluster().listAddresses(), /* prefix= */ "");
    return confirmation;
  }

  /** No rule applies to a node of the cluster file, of the running cluster, or of its standby. */
  private boolean isNode(String name) {
    List<String> nodeIds = new ArrayList<>();
    config.cluster().nodes().forEach(node -> nodeIds.add(node.id()));
    Optional<ClusterStatus> status = admin.fetchNewestStatus();
    status.ifPresent(found -> found.nodes().forEach(node -> nodeIds.add(node.member().nodeId())));
    try (PeerCluster peer = status.map(this::connectPeer).orElse(null)) {
      if (peer != null) {
        peer.fetchNodes().orElseGet(peer::listKnownNodes).forEach(node -> nodeIds.add(node.id()));
      }
    }
    return nodeIds.contains(name);
  }

  private @Nullable PeerCluster connectPeer(ClusterStatus status) {
    return admin.connectPeer(status.layout());
  }
}
