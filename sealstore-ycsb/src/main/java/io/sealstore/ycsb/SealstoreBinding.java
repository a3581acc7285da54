package io.sealstore.ycsb;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sealstore.Key;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ClientConnection;
import io.sealstore.client.ClientPool;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.VersionedRecord;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;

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
    Key mappedKey = KeyMapping.mapKey(table, key);
    return awaitStatus(
        getClient().runReadOnly(transaction -> transaction.get(mappedKey)),
        outcome -> {
          outcome.value().ifPresent(value -> selectFields(value, fields, result));
          return outcome.value().isPresent() ? Status.OK : Status.NOT_FOUND;
        });
  }

  @Override
  @SuppressWarnings("NonApiType") // YCSB defines the signature.
  public Status scan(
      String table,
      String startKey,
      int recordCount,
      @Nullable Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    Key mappedKey = KeyMapping.mapKey(table, startKey);
    return awaitStatus(
        getClient().runReadOnly(transaction -> scanPartitions(transaction, mappedKey, recordCount)),
        outcome -> {
          for (VersionedRecord record : outcome.value()) {
            var row = new HashMap<String, ByteIterator>();
            selectFields(record.value(), fields, row);
            result.add(row);
          }
          return Status.OK;
        });
  }

  /** Reads the record, because an update replaces only some of its fields. */
  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    Key mappedKey = KeyMapping.mapKey(table, key);
    Map<String, byte[]> changes = copyFields(values);
    return awaitStatus(
        getClient()
            .runTransaction(transaction ->
                transaction
                    .get(mappedKey)
                    .thenApply(value -> {
                      if (value.isEmpty()) {
                        return Status.NOT_FOUND;
                      }
                      Map<String, byte[]> fields = FieldCodec.decodeFields(value.get());
                      fields.putAll(changes);
                      transaction.put(mappedKey, FieldCodec.encodeFields(fields));
                      return Status.OK;
                    })),
        outcome -> outcome.value());
  }

  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    Key mappedKey = KeyMapping.mapKey(table, key);
    byte[] value = FieldCodec.encodeFields(copyFields(values));
    return commitWrite(transaction -> transaction.put(mappedKey, value));
  }

  @Override
  public Status delete(String table, String key) {
    Key mappedKey = KeyMapping.mapKey(table, key);
    return commitWrite(transaction -> transaction.delete(mappedKey));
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

  private Status commitWrite(Consumer<AsyncTransaction> writer) {
    return awaitStatus(
        getClient()
            .runTransaction(transaction -> {
              writer.accept(transaction);
              return completedFuture(Status.OK);
            }),
        outcome -> outcome.value());
  }

  private static <T> Status awaitStatus(CompletableFuture<T> call, Function<T, Status> handler) {
    try {
      return handler.apply(call.join());
    } catch (CompletionException e) {
      System.err.println("sealstore: " + e.getCause());
      return Status.ERROR;
    }
  }

  /** An iterator can be consumed only once, but a transaction may run several times. */
  private static Map<String, byte[]> copyFields(Map<String, ByteIterator> values) {
    Map<String, byte[]> fields = new HashMap<>();
    values.forEach((name, content) -> fields.put(name, content.toArray()));
    return fields;
  }

  /** YCSB selects all fields with {@code null}. */
  private static void selectFields(
      byte[] value, @Nullable Set<String> names, Map<String, ByteIterator> result) {
    FieldCodec.decodeFields(value)
        .forEach((name, content) -> {
          if (names == null || names.contains(name)) {
            result.put(name, new ByteArrayByteIterator(content));
          }
        });
  }
}
