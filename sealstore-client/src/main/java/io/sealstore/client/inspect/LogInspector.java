package io.sealstore.client.inspect;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ClientConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.AdminMessage.HotKeysReply;
import io.sealstore.protocol.message.AdminMessage.HotKeysRequest;
import io.sealstore.protocol.message.AdminMessage.KeyLookupReply;
import io.sealstore.protocol.message.AdminMessage.KeyLookupRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log from individual nodes, so that anybody can check the cluster's promises. It writes
 * nothing, and works while transactions run. Calls block. Under TLS, reading and verifying need an
 * identity with admin access.
 */
public final class LogInspector implements AutoCloseable {
  /**
   * A cause of recent conflicts.
   *
   * @param key null if no reader has such a record
   * @param isRange whether the conflicts were on scans of the partition of {@code key}
   * @param conflictCount a lower bound that is halved every ten seconds
   */
  public record HotKey(long hash, @Nullable Key key, boolean isRange, long conflictCount) {}

  private static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final NodeQueries queries;

  public LogInspector(ClientConfig config) {
    this(config, DEFAULT_REQUEST_TIMEOUT);
  }

  /** Creates an inspector that waits {@code requestTimeout} for each reply of a node. */
  public LogInspector(ClientConfig config, Duration requestTimeout) {
    queries = new NodeQueries(config, requestTimeout);
  }

  /**
   * Returns up to {@code count} consecutive entries and no-ops, fewer at the end of the log.
   *
   * @param nodeId a reader, whose verdicts and digests are returned, or a storage node, whose
   *     copies are; null for any nodes
   * @param from a position in the first entry, or null for the last {@code count} entries
   * @throws IOException if {@code from} is trimmed or the node does not answer
   */
  public List<LogEntry> readLog(@Nullable String nodeId, @Nullable Position from, int count)
      throws IOException {
    checkCount(count, Integer.MAX_VALUE);
    var reader = new LogReader(queries, nodeId);
    return from == null
        ? reader.readLastEntries(count)
        : reader.readEntries(Math.max(Layout.FIRST_OFFSET, from.getOffset()), count);
  }

  /**
   * Compares, for every untrimmed offset, the entries of all storage nodes byte by byte, and the
   * no-ops, verdicts and digests of all readers.
   *
   * @throws IOException if no layout server or no reader answers
   */
  public LogVerification verifyLog() throws IOException {
    return new LogVerifier(queries).verifyLog();
  }

  /** Returns up to {@code count} keys on which the sequencer has refused the most transactions. */
  public List<HotKey> fetchHotKeys(int count) throws IOException {
    checkCount(count, KeyLookupRequest.MAX_HASH_COUNT);
    String sequencerId = queries.fetchLayout().sequencer().nodeId();
    List<HotKeysReply.HotKey> counts =
        queries
            .sendRequest(sequencerId, id -> new HotKeysRequest(id, count), HotKeysReply.class)
            .keys();
    long[] hashes = counts.stream().mapToLong(HotKeysReply.HotKey::hash).toArray();
    Map<Long, Key> keysByHash = new HashMap<>();
    for (KeyLookupReply reply :
        queries
            .sendRequests(Role.READER, id -> new KeyLookupRequest(id, hashes), KeyLookupReply.class)
            .values()) {
      for (Key key : reply.keys()) {
        keysByHash.put(key.getHash(), key);
        keysByHash.put(key.getPartitionHash(), key.withSortKey(new byte[0]));
      }
    }
    List<HotKey> hotKeys = new ArrayList<>();
    for (HotKeysReply.HotKey counted : counts) {
      Key key = keysByHash.get(counted.hash());
      boolean isRange = key != null && key.getHash() != counted.hash();
      hotKeys.add(new HotKey(counted.hash(), key, isRange, counted.conflictCount()));
    }
    return hotKeys;
  }

  @Override
  public void close() {
    queries.close();
  }

  private static void checkCount(int count, int maximum) {
    if (count < 1 || count > maximum) {
      throw new IllegalArgumentException("count=" + count + " is not in 1.." + maximum);
    }
  }
}
