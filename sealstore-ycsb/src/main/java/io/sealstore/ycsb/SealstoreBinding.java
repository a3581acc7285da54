package io.sealstore.ycsb;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sealstore.Key;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ClientConnection;
import io.sealstore.client.ClientPool;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.VersionedRecord;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;
import site.ycsb.workloads.CoreWorkload;

/**
 * Runs each YCSB operation as one strictly serializable transaction. The property {@code
 * sealstore.config} names the cluster file. YCSB creates an instance per thread, and the instances
 * share {@code sealstore.connections} connections (default: 4), each with its own event loop.
 */
public final class SealstoreBinding extends DB {
  /** Their threads are daemons, and YCSB exits when its workload ends. */
  private static final List<ClientConnection> CONNECTIONS = new ArrayList<>();

  private static int instanceCount;

  private @Nullable AsyncSealstoreClient client;

  @Override
  public void init() throws DBException {
    try {
      client = createClient(getProperties());
    } catch (RuntimeException e) {
      throw new DBException(e);
    }
  }

  @Override
  public Status read(
      String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    ScanQuery query = createRowQuery(table, key);
    return awaitStatus(
        getClient().runReadOnly(transaction -> transaction.scan(query)),
        outcome -> {
          outcome.value().records().forEach(record -> selectField(record, fields, result));
          return outcome.value().records().isEmpty() ? Status.NOT_FOUND : Status.OK;
        });
  }

  /** Every row must have the number of fields in YCSB's property {@code fieldcount}. */
  @Override
  @SuppressWarnings("NonApiType") // YCSB defines the signature.
  public Status scan(
      String table,
      String startKey,
      int rowCount,
      @Nullable Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    Key firstKey = KeyMapping.mapKey(table, startKey, "");
    int limit =
        rowCount
            * Integer.parseInt(
                getProperties()
                    .getProperty(
                        CoreWorkload.FIELD_COUNT_PROPERTY,
                        CoreWorkload.FIELD_COUNT_PROPERTY_DEFAULT));
    return awaitStatus(
        getClient().runReadOnly(transaction -> scanPartitions(transaction, firstKey, limit)),
        outcome -> {
          Map<String, HashMap<String, ByteIterator>> rows = new LinkedHashMap<>();
          for (VersionedRecord record : outcome.value()) {
            String rowKey = KeyMapping.getRowKey(record.key());
            selectField(record, fields, rows.computeIfAbsent(rowKey, _ -> new HashMap<>()));
          }
          result.addAll(rows.values());
          return Status.OK;
        });
  }

  /** Writes the fields without reading the row, so updates never conflict. */
  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    // An iterator can be consumed only once, but a transaction may run several times.
    Map<Key, byte[]> records = new HashMap<>();
    values.forEach(
        (field, value) -> records.put(KeyMapping.mapKey(table, key, field), value.toArray()));
    return awaitStatus(
        getClient()
            .runTransaction(transaction -> {
              records.forEach(transaction::put);
              return completedFuture(true);
            }),
        _ -> Status.OK);
  }

  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    return update(table, key, values);
  }

  @Override
  public Status delete(String table, String key) {
    ScanQuery query = createRowQuery(table, key);
    return awaitStatus(
        getClient()
            .runTransaction(transaction ->
                transaction
                    .scan(query)
                    .thenAccept(page ->
                        page.records().forEach(record -> transaction.delete(record.key())))),
        _ -> Status.OK);
  }

  private static synchronized AsyncSealstoreClient createClient(Properties properties) {
    if (CONNECTIONS.isEmpty()) {
      String clusterFile =
          requireNonNull(properties.getProperty("sealstore.config"), "sealstore.config is not set");
      int connectionCount = Integer.parseInt(properties.getProperty("sealstore.connections", "4"));
      ClientPool pool = ClientPool.open(ClientConfig.load(Path.of(clusterFile)), connectionCount);
      Stream.generate(pool::createConnection).limit(connectionCount).forEach(CONNECTIONS::add);
    }
    return CONNECTIONS.get(instanceCount++ % CONNECTIONS.size()).createClient();
  }

  private AsyncSealstoreClient getClient() {
    return requireNonNull(client);
  }

  private static CompletionStage<List<VersionedRecord>> scanPartitions(
      AsyncReadTransaction transaction, Key startKey, int limit) {
    ScanQuery query =
        ScanQuery.ofPartition(startKey).withRange(startKey.getSortKey(), "").withLimit(limit);
    return transaction
        .scan(query)
        .thenCompose(page -> {
          int missingCount = limit - page.records().size();
          Optional<Key> nextKey =
              missingCount == 0 ? Optional.empty() : KeyMapping.findNextPartition(startKey);
          return nextKey.isEmpty()
              ? completedFuture(page.records())
              : scanPartitions(transaction, nextKey.get(), missingCount)
                  .thenApply(
                      rest -> Stream.concat(page.records().stream(), rest.stream()).toList());
        });
  }

  private static ScanQuery createRowQuery(String table, String rowKey) {
    Key prefix = KeyMapping.mapKey(table, rowKey, "");
    return ScanQuery.ofPartition(prefix).withPrefix(prefix.getSortKeyBytes());
  }

  private static <T> Status awaitStatus(CompletableFuture<T> call, Function<T, Status> handler) {
    try {
      return handler.apply(call.join());
    } catch (CompletionException e) {
      System.err.println("sealstore: " + e.getCause());
      return Status.ERROR;
    }
  }

  /** YCSB selects all fields with {@code null}. */
  private static void selectField(
      VersionedRecord record, @Nullable Set<String> fields, Map<String, ByteIterator> row) {
    String field = KeyMapping.getField(record.key());
    if (fields == null || fields.contains(field)) {
      row.put(field, new ByteArrayByteIterator(record.value()));
    }
  }
}
