package io.sealstore.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.protocol.message.AdminMessage.HotKeysRequest;
import io.sealstore.protocol.message.AdminMessage.KeyLookupRequest;
import io.sealstore.protocol.message.AdminMessage.TableSizesRequest;
import io.sealstore.protocol.message.AdminMessage.WitnessRequest;
import io.sealstore.protocol.message.ClientMessage.Backlog;
import io.sealstore.protocol.message.ClientMessage.ChangeRequest;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.FeedAcknowledgementRequest;
import io.sealstore.protocol.message.ClientMessage.FeedLookupRequest;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.UnreserveRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.TransactionRecord.PartitionPredicate;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.IdentityRule;
import io.sealstore.transport.security.TablePattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks the keys of requests against the grants of one identity. */
final class TableGrants {
  private static final Key IDEMPOTENCY_TABLE = IdempotencyRecord.listPartitions().getFirst();
  private static final byte[] IDEMPOTENCY_TABLE_NAME = IDEMPOTENCY_TABLE.getTable().getBytes(UTF_8);

  /**
   * One grant.
   *
   * @param tables null if it covers only idempotency keys
   * @param keyPrefix the start of the idempotency keys that it covers, in UTF-8
   */
  private record Grant(@Nullable TablePattern tables, byte[] keyPrefix, Access access) {
    static Grant create(Map.Entry<String, Access> entry) {
      if (entry.getKey().equals(IdentityRule.ALL_IDEMPOTENCY_KEYS)) {
        return new Grant(null, new byte[0], entry.getValue());
      }
      var tables = new TablePattern(entry.getKey());
      return new Grant(tables, tables.getIdempotencyKeyPrefix().getBytes(UTF_8), entry.getValue());
    }

    boolean coversTable(byte[] bytes, int keyOffset) {
      return (tables != null && tables.matchesKey(bytes, keyOffset))
          || (keyPrefix.length == 0 && Key.isInTable(bytes, keyOffset, IDEMPOTENCY_TABLE_NAME));
    }

    /** The last byte of UTF-8 text is below 0xFF, so its increment ends the prefix's range. */
    boolean coversIdempotencyKeys(byte[] from, byte[] to) {
      byte[] end = keyPrefix.clone();
      end[end.length - 1]++;
      return Arrays.compareUnsigned(from, keyPrefix) >= 0
          && to.length > 0
          && Arrays.compareUnsigned(to, end) <= 0;
    }
  }

  private final IdentityRule rule;
  private final Grant[] grants;
  private final Access highestAccess;
  private final PartitionPredicate isUnwritable =
      (bytes, keyOffset) -> !coversTable(bytes, keyOffset, Access.READ_WRITE);

  TableGrants(IdentityRule rule) {
    this.rule = rule;
    this.highestAccess = rule.getHighestAccess();
    this.grants = rule.grants().entrySet().stream().map(Grant::create).toArray(Grant[]::new);
  }

  /** Returns the grant that {@code message}, whose type needs {@code required}, lacks, or null. */
  @Nullable String findMissingGrant(Message message, Access required) {
    String missingGrant = checkTables(message, required);
    return missingGrant != null || highestAccess.includes(required)
        ? missingGrant
        : "access=" + required + " to any table";
  }

  private @Nullable String checkTables(Message message, Access required) {
    return switch (message) {
      case ReadRequest read -> checkKeys(read.keys(), Access.READ_ONLY);
      case CommitRequest commit -> checkCommit(commit);
      case ScanRequest scan -> checkRange(scan.partition(), scan.range());
      case TableScanRequest scan -> checkTable(scan.table());
      case ChangeRequest feed -> checkFeedTables(feed.tables());
      case FeedAcknowledgementRequest feed -> checkFeedTables(feed.definition().filter().tables());
      case CloseKeyRequest closure -> checkKey(closure.key().createRecordKey(), Access.READ_WRITE);
      case ReserveRequest reservation -> checkKeys(reservation.claim().writes(), Access.READ_WRITE);
      case HotKeysRequest _, KeyLookupRequest _ -> checkAllTables();
      case TableSizesRequest _ ->
          rule.hasAccessToAllTables(Access.MONITOR)
              ? null
              : describeGrant(TablePattern.ALL_TABLES, Access.MONITOR);
      // These name no key.
      case ValidateRequest _,
          UnreserveRequest _,
          Ping _,
          Backlog _,
          WitnessRequest _,
          FeedLookupRequest _ ->
          null;
      // A new type of request is denied until it has a case.
      default ->
          required == Access.MONITOR ? null : describeGrant(TablePattern.ALL_TABLES, Access.ADMIN);
    };
  }

  private @Nullable String checkCommit(CommitRequest commit) {
    for (Condition condition : commit.conditions()) {
      String missingGrant =
          condition.isOnRange()
              ? checkRange(condition.key(), condition.range())
              : checkKey(condition.key(), Access.READ_ONLY);
      if (missingGrant != null) {
        return missingGrant;
      }
    }
    TransactionRecord record = commit.transaction();
    if (!record.hasWriteInto(isUnwritable)) {
      return null;
    }
    List<Key> keys = new ArrayList<>();
    for (Mutation mutation : record.mutations()) {
      if (!mutation.isDelete() || !mutation.key().equals(IdempotencyRecord.ABSENT_KEY)) {
        keys.add(mutation.key());
      }
    }
    record.counterUpdates().forEach(update -> keys.add(update.key()));
    return checkKeys(keys, Access.READ_WRITE);
  }

  private @Nullable String checkKeys(List<Key> keys, Access required) {
    String missingGrant = null;
    for (int index = 0; index < keys.size() && missingGrant == null; index++) {
      missingGrant = checkKey(keys.get(index), required);
    }
    return missingGrant;
  }

  private @Nullable String checkKey(Key key, Access required) {
    if (coversTable(key.getEncoded(), 0, required)) {
      return null;
    }
    byte[] sortKey = key.getSortKeyBytes();
    return checkIdempotencyKeys(key, sortKey, Arrays.copyOf(sortKey, sortKey.length + 1), required);
  }

  private @Nullable String checkRange(Key partition, SortKeyRange range) {
    return coversTable(partition.getEncoded(), 0, Access.READ_ONLY)
        ? null
        : checkIdempotencyKeys(partition, range.from(), range.to(), Access.READ_ONLY);
  }

  /** For a partition that no grant covers as a whole. */
  private @Nullable String checkIdempotencyKeys(
      Key partition, byte[] from, byte[] to, Access required) {
    if (!IDEMPOTENCY_TABLE.hasSameTable(partition.getEncoded())) {
      return describeGrant(partition.getTable().substring(partition.isCounter() ? 1 : 0), required);
    }
    for (Grant grant : grants) {
      if (grant.access().includes(required) && grant.coversIdempotencyKeys(from, to)) {
        return null;
      }
    }
    return "access=%s to idempotencyKey=%.100s; start the key with a granted table and /, or grant table=%s"
        .formatted(required, new String(from, UTF_8), IdentityRule.ALL_IDEMPOTENCY_KEYS);
  }

  private @Nullable String checkTable(String table) {
    try {
      return checkKey(Key.ofScannedTable(table), Access.READ_ONLY);
    } catch (IllegalArgumentException _) {
      return describeGrant(table, Access.READ_ONLY);
    }
  }

  private @Nullable String checkFeedTables(List<String> tables) {
    return tables.isEmpty()
        ? checkAllTables()
        : checkKeys(tables.stream().map(table -> Key.of(table, "")).toList(), Access.READ_ONLY);
  }

  private @Nullable String checkAllTables() {
    return rule.canReadAllTables()
        ? null
        : describeGrant(TablePattern.ALL_TABLES, Access.READ_ONLY);
  }

  private boolean coversTable(byte[] bytes, int keyOffset, Access required) {
    for (Grant grant : grants) {
      if (grant.coversTable(bytes, keyOffset) && grant.access().includes(required)) {
        return true;
      }
    }
    return false;
  }

  private static String describeGrant(String table, Access access) {
    return "access=%s to table=%.100s".formatted(access, table);
  }
}
