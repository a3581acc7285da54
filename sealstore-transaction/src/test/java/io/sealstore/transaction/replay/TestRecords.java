package io.sealstore.transaction.replay;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.EntryKind;
import java.util.Arrays;
import java.util.List;

/** Short constructors of records. Each client id stands for one attempt. */
public final class TestRecords {
  private TestRecords() {}

  public static TransactionRecord createRecord(
      long clientId, long snapshotOffset, ReadSet reads, Key... writtenKeys) {
    long snapshot = Position.getSnapshotAt(snapshotOffset);
    List<Mutation> mutations =
        Arrays.stream(writtenKeys).map(key -> Mutation.ofPut(key, new byte[] {7})).toList();
    return new TransactionRecord(
        new TransactionId(clientId, 0, 1), snapshot, snapshot, reads, mutations, List.of());
  }

  public static TransactionRecord createUpdate(long clientId, long snapshotOffset, Key key) {
    return createRecord(clientId, snapshotOffset, readKeys(key), key);
  }

  public static TransactionRecord createCounterRecord(long clientId, CounterUpdate... updates) {
    return new TransactionRecord(
        new TransactionId(clientId, 0, 1), 0, 0, ReadSet.EMPTY, List.of(), List.of(updates));
  }

  /** Removes from a batch the times that {@code version}, at most 3, does not have. */
  public static byte[] convertToVersion(int version, byte[] entry) {
    int timesEnd = Integer.BYTES + EntryKind.PREFIX_BYTES + Integer.BYTES + 3 * Long.BYTES;
    int removedBytes = (version == 1 ? 3 : 2) * Long.BYTES;
    return Entries.wrap(new byte[entry.length - removedBytes])
        .put(entry, 0, timesEnd - removedBytes)
        .put(entry, timesEnd, entry.length - timesEnd)
        .putInt(0, Entries.wrap(entry).getInt(0) - removedBytes)
        .put(Integer.BYTES, (byte) version)
        .array();
  }

  public static ReadSet readKeys(Key... keys) {
    return new ReadSet(Arrays.stream(keys).mapToLong(Key::getHash).toArray(), List.of());
  }

  public static ReadSet readRange(Key from, Key to) {
    var range = new SortKeyRange(from.getSortKeyBytes(), to.getSortKeyBytes());
    return new ReadSet(new long[0], List.of(new RangeRead(from.getPartitionHash(), range)));
  }
}
