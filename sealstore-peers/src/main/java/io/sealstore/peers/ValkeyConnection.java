package io.sealstore.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.bench.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/** Two pipelined round trips per commit: WATCH and MGET, then MULTI to EXEC and WAITAOF 1 1. */
final class ValkeyConnection implements PeerConnection {
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final int SCAN_PAGE_SIZE = 20_000;

  private final Jedis jedis;
  private final Connection connection;
  private int pendingReplyCount;

  ValkeyConnection(String host, int port) {
    this.jedis = new Jedis(host, port, TIMEOUT_MILLIS);
    this.connection = jedis.getConnection();
  }

  @Override
  public Verdict runAttempt(Store.Operation operation) {
    WriteSet writes = WriteSet.collectWrites(operation, watchValues(operation.getReadKeys()));
    if (writes.isEmpty()) {
      // It travels with the next attempt's reads.
      queueCommand(Command.UNWATCH);
      return Verdict.DECLINED;
    }
    queueCommand(Command.MULTI);
    queueWrites(writes);
    queueCommand(Command.EXEC);
    // Without a timeout, the reply means that the primary and one replica have called fsync.
    queueCommand(Command.WAITAOF, "1".getBytes(UTF_8), "1".getBytes(UTF_8), "0".getBytes(UTF_8));
    List<Object> replies = readReplies();
    return replies.get(replies.size() - 2) == null ? Verdict.CONFLICT : Verdict.COMMITTED;
  }

  @Override
  public void scanTable(String table, BiConsumer<Key, byte[]> visitor) {
    ScanParams parameters = new ScanParams().match(table + "/*").count(SCAN_PAGE_SIZE);
    byte[] cursor = ScanParams.SCAN_POINTER_START_BINARY;
    ScanResult<byte[]> page;
    do {
      page = jedis.scan(cursor, parameters);
      byte[][] keys = page.getResult().toArray(byte[][]::new);
      List<byte[]> values = keys.length == 0 ? List.of() : jedis.mget(keys);
      for (int index = 0; index < keys.length; index++) {
        visitor.accept(PeerKeys.decodeKey(table, keys[index]), values.get(index));
      }
      cursor = page.getCursorAsBytes();
    } while (!page.isCompleteIteration());
  }

  @Override
  public void close() {
    jedis.close();
  }

  private List<Optional<byte[]>> watchValues(List<Key> keys) {
    if (keys.isEmpty()) {
      return List.of();
    }
    byte[][] encodedKeys = PeerKeys.encodeKeys(keys);
    queueCommand(Command.WATCH, encodedKeys);
    queueCommand(Command.MGET, encodedKeys);
    return ((List<?>) readReplies().getLast())
        .stream().map(value -> Optional.ofNullable((byte[]) value)).toList();
  }

  private void queueWrites(WriteSet writes) {
    List<byte[]> keysAndValues = new ArrayList<>();
    List<byte[]> deletedKeys = new ArrayList<>();
    writes
        .changes()
        .forEach((key, value) -> {
          (value.isPresent() ? keysAndValues : deletedKeys).add(PeerKeys.encodeKey(key));
          value.ifPresent(keysAndValues::add);
        });
    if (!keysAndValues.isEmpty()) {
      queueCommand(Command.MSET, keysAndValues.toArray(byte[][]::new));
    }
    if (!deletedKeys.isEmpty()) {
      queueCommand(Command.DEL, deletedKeys.toArray(byte[][]::new));
    }
  }

  private void queueCommand(Command command, byte[]... arguments) {
    connection.sendCommand(command, arguments);
    pendingReplyCount++;
  }

  private List<Object> readReplies() {
    List<Object> replies = connection.getMany(pendingReplyCount);
    pendingReplyCount = 0;
    for (Object reply : replies) {
      if (reply instanceof RuntimeException error) {
        throw error;
      }
    }
    return replies;
  }
}
