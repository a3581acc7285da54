package io.sealstore.bench.store;

import io.sealstore.Key;
import io.sealstore.bench.trace.LatencyBudget;
import io.sealstore.bench.trace.TraceCollector;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ClientConnection;
import io.sealstore.client.ClientPool;
import io.sealstore.client.ReadMode;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.transport.AdminClient;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Runs workloads on Sealstore through its public client. */
public final class SealstoreStore implements Store {

  private final ClientConfig config;
  private final ClientPool pool;
  private final AdminClient admin;
  private final UsageMeter usageMeter;
  private final TransactionOptions normalOptions;
  private final boolean isOneRoundTrip;

  public SealstoreStore(
      ClientConfig config, int threadCount, ReadMode readMode, boolean isOneRoundTrip) {
    this.isOneRoundTrip = isOneRoundTrip;
    this.config = config;
    this.pool = ClientPool.open(config, threadCount);
    this.admin = new AdminClient(config.toClusterAddresses());
    this.usageMeter = new UsageMeter(config.cluster(), admin);
    this.normalOptions = TransactionOptions.DEFAULT.withReadMode(readMode);
  }

  @Override
  public Connection createConnection() {
    ClientConnection connection = pool.createConnection();
    return new Connection() {
      @Override
      public ScheduledExecutorService getEventLoop() {
        return connection.getEventLoop();
      }

      @Override
      public Client createClient() {
        return new SealstoreOperations(connection.createClient(), normalOptions, isOneRoundTrip);
      }
    };
  }

  @Override
  public boolean isOneRoundTrip() {
    return isOneRoundTrip;
  }

  @Override
  public void scanTable(String table, BiConsumer<Key, byte[]> visitor) {
    scanTables(List.of(table), visitor);
  }

  @Override
  public void scanTables(List<String> tables, BiConsumer<Key, byte[]> visitor) {
    try (SealstoreClient client = SealstoreClient.connect(config)) {
      client.scanTables(
          TransactionOptions.DEFAULT,
          tables,
          page -> page.forEach(row -> visitor.accept(row.key(), row.value())));
    }
  }

  @Override
  public long readCounter(Key key) {
    try (SealstoreClient client = SealstoreClient.connect(config)) {
      return client.runReadOnly(transaction -> transaction.getCounter(key)).value();
    }
  }

  @Override
  public Usage measureUsage() {
    return usageMeter.measureUsage();
  }

  @Override
  public Supplier<List<LatencyBudget>> startTracing() {
    List<String> nodeIds = config.cluster().nodes().stream().map(NodeConfig::id).toList();
    return new TraceCollector(admin, nodeIds, config.cluster().tolerance() + 1)::finish;
  }

  @Override
  public void close() {
    pool.close();
    admin.close();
  }
}
