package io.sealstore.transaction.replay;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.util.Arrays;
import java.util.List;

/** Short constructors of records. Each client id stands for one attempt. */
final class TestRecords {
  private TestRecords() {}

  static TransactionRecord createRecord(
      long clientId, long snapshotOffset, ReadSet reads, Key... writtenKeys) {
    long snapshot = Position.getSnapshotAt(snapshotOffset);
    List<Mutation> mutations =
        Arrays.stream(writtenKeys).map(key -> Mutation.ofPut(key, new byte[] {7})).toList();
    return new TransactionRecord(
        new TransactionId(clientId, 0, 1), snapshot, snapshot, reads, mutations, List.of());
  }

  static TransactionRecord createUpdate(long clientId, long snapshotOffset, Key key) {
    return createRecord(clientId, snapshotOffset, readKeys(key), key);
  }

  static TransactionRecord createCounterRecord(long clientId, CounterUpdate... updates) {
    return new TransactionRecord(
        new TransactionId(clientId, 0, 1), 0, 0, ReadSet.EMPTY, List.of(), List.of(updates));
  }

  static ReadSet readKeys(Key... keys) {
    return new ReadSet(Arrays.stream(keys).mapToLong(Key::getHash).toArray(), List.of());
  }

  static ReadSet readRange(Key from, Key to) {
    var range = new SortKeyRange(from.getSortKeyBytes(), to.getSortKeyBytes());
    return new ReadSet(new long[0], List.of(new RangeRead(from.getPartitionHash(), range)));
  }
}
