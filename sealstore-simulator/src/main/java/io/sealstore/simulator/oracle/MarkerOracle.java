package io.sealstore.simulator.oracle;

import static io.sealstore.simulator.runtime.Property.EXACTLY_ONCE;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.KeyRemovals;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.VersionedValue;
import java.nio.ByteBuffer;
import java.util.List;

/** Checks that exactly the removals of idempotency records delete their markers (rule 9). */
final class MarkerOracle {
  private static final String KEY_TABLE = IdempotencyRecord.createKey("").getTable();

  private final StateModel model;

  MarkerOracle(StateModel model) {
    this.model = model;
  }

  /**
   * Must precede the application of {@code record} to the model.
   *
   * @param isClosure whether a gateway has written {@code record} to close a key
   */
  void checkMarkers(TransactionRecord record, boolean isClosure, long position) {
    List<Mutation> markers = record.mutations().stream().filter(MarkerOracle::isMarker).toList();
    List<Mutation> writes = record.mutations().stream().filter(write -> !isMarker(write)).toList();
    boolean isRequired;
    boolean isAllowed;
    if (isClosure) {
      Key key = writes.getFirst().key();
      // The gateway has read the key at the origin position. A refresh raises only the snapshot.
      long readPosition = record.originPosition();
      VersionedValue stored = model.getValue(key, readPosition);
      // A reader also hides a record that the barrier's time has expired ahead of log time.
      isRequired = stored.isPresent() ? IdempotencyRecord.isOutcome(stored) : model.isUnpurged(key);
      var reads = new ReadSet(new long[] {key.getHash()}, List.of());
      isAllowed = isRequired || stored.isPresent() || model.isPurgedAfter(reads, readPosition);
    } else {
      isRequired =
          record.counterUpdates().isEmpty()
              && writes.stream().allMatch(write -> write.kind() == Mutation.Kind.DELETE)
              && writes.stream().anyMatch(write -> write.key().getTable().equals(KEY_TABLE));
      isAllowed = isRequired;
    }
    List<Key> expectedKeys = writes.stream().map(MarkerOracle::createMarkerKey).sorted().toList();
    EXACTLY_ONCE.check(
        markers.isEmpty()
            ? !isRequired
            : isAllowed
                && markers.stream().allMatch(marker -> marker.kind() == Mutation.Kind.DELETE)
                && markers.stream().map(Mutation::key).sorted().toList().equals(expectedKeys),
        "the commit of %s at position=%s has markers=%s, but isRequired=%s and isAllowed=%s",
        writes,
        new Position(position),
        markers,
        isRequired,
        isAllowed);
  }

  static boolean isMarker(Mutation mutation) {
    return KeyRemovals.isMarker(mutation.key());
  }

  private static Key createMarkerKey(Mutation removal) {
    byte[] partition = ByteBuffer.allocate(Long.BYTES).putLong(removal.key().getHash()).array();
    return Key.ofSystemTable("removed", partition, new byte[0]);
  }
}
