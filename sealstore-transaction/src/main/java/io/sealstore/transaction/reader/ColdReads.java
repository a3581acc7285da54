package io.sealstore.transaction.reader;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage.CompareQuery;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.transaction.reader.RequestQueue.Waiter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Holds the reads of a state that is still loading, until their partitions are resident. */
final class ColdReads {
  /** Each flush examines all of them. */
  private static final int MAX_READ_COUNT = 4096;

  private record HeldRead(Waiter<ReadQuery> waiter, List<Key> keys, long deadlineNanos) {}

  private final Environment environment;
  private final LongConsumer partitionRequester;
  private final Consumer<Waiter<ReadQuery>> refuser;
  private List<HeldRead> heldReads = new ArrayList<>();

  /** {@code refuser} makes the gateway turn to another reader, or try again. */
  ColdReads(
      Environment environment,
      LongConsumer partitionRequester,
      Consumer<Waiter<ReadQuery>> refuser) {
    this.environment = environment;
    this.partitionRequester = partitionRequester;
    this.refuser = refuser;
  }

  /**
   * Returns those of {@code arrivals} and of the held reads that touch only resident partitions.
   */
  List<Waiter<ReadQuery>> selectReadyReads(ShardState state, List<Waiter<ReadQuery>> arrivals) {
    if (state.isLoaded() && heldReads.isEmpty()) {
      return arrivals;
    }
    long nowNanos = environment.getNanoTime();
    List<HeldRead> reads = heldReads;
    heldReads = new ArrayList<>();
    int firstArrivalIndex = reads.size();
    for (Waiter<ReadQuery> waiter : arrivals) {
      List<Key> keys = state.isLoaded() ? List.of() : findKeys(waiter.request);
      if (keys == null) {
        refuser.accept(waiter);
      } else {
        reads.add(new HeldRead(waiter, keys, nowNanos + Timing.MAX_LAG_NANOS));
      }
    }
    List<Waiter<ReadQuery>> readyReads = new ArrayList<>();
    for (int index = 0; index < reads.size(); index++) {
      HeldRead read = reads.get(index);
      if (areResident(state, read.keys())) {
        readyReads.add(read.waiter());
      } else if (heldReads.size() == MAX_READ_COUNT || nowNanos - read.deadlineNanos() >= 0) {
        refuser.accept(read.waiter());
      } else {
        heldReads.add(read);
        if (index >= firstArrivalIndex) {
          requestPartitions(state, read.keys());
        }
      }
    }
    return readyReads;
  }

  void refuseReads() {
    heldReads.forEach(read -> refuser.accept(read.waiter()));
    heldReads.clear();
  }

  private void requestPartitions(ShardState state, List<Key> keys) {
    for (Key key : keys) {
      if (!state.isResident(key.getPartitionHash())) {
        partitionRequester.accept(key.getPartitionHash());
      }
    }
  }

  private static boolean areResident(ShardState state, List<Key> keys) {
    for (int index = 0; index < keys.size(); index++) {
      if (!state.isResident(keys.get(index).getPartitionHash())) {
        return false;
      }
    }
    return true;
  }

  /** Returns a key of each partition that {@code query} reads, or null if it may read any. */
  private static @Nullable List<Key> findKeys(ReadQuery query) {
    return switch (query.request()) {
      case ReadRequest read -> read.keys();
      case ScanRequest scan -> List.of(scan.partition());
      case CompareQuery compare -> compare.conditions().stream().map(Condition::key).toList();
      // A validation uses only the replay tables, but a refresh searches the records by key hash.
      case ValidateRequest _ when query.refresh() == null -> List.of();
      default -> null;
    };
  }
}
