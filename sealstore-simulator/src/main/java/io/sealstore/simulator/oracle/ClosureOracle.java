package io.sealstore.simulator.oracle;

import io.sealstore.FeedDefinition;
import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.FeedAcknowledgementRequest;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.FeedKeys;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.format.RecordView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the request for which a gateway has committed a record under an id of its own (rule 9). */
final class ClosureOracle {
  /** The commit that a client has asked for at {@code sendMillis}. */
  record Match(CommitRequest request, long sendMillis) {}

  private record Closure(CloseKeyRequest request, long sendMillis) {}

  private final Simulation simulation;
  private final LoggedWrites loggedWrites;
  private final List<Closure> closures = new ArrayList<>();
  private final List<FeedAcknowledgementRequest> acknowledgements = new ArrayList<>();

  ClosureOracle(Simulation simulation, LoggedWrites loggedWrites) {
    this.simulation = simulation;
    this.loggedWrites = loggedWrites;
  }

  void observeClosure(CloseKeyRequest request) {
    closures.add(new Closure(request, simulation.getWallClockMillis()));
  }

  void observeAcknowledgement(FeedAcknowledgementRequest request) {
    acknowledgements.add(request);
  }

  /**
   * A gateway raises the counter of a feed to its creation, or an acknowledged position (rule 18).
   */
  @Nullable CommitRequest findAcknowledgement(RecordView record, StateModel model) {
    if (record.getCounterUpdates().size() != 1) {
      return null;
    }
    CounterUpdate update = record.getCounterUpdates().getFirst();
    Key recordKey = findRecordKey(update.key());
    if (record.hasKeyReads() && recordKey != null) {
      long creation = model.getValue(recordKey, record.getSnapshot()).version();
      long delta = creation - FeedKeys.UNSTARTED_POSITION;
      return update.equals(new CounterUpdate(update.key(), delta, creation, creation))
          ? createRequest(
              record, new ReadSet(new long[] {recordKey.getHash()}, List.of()), Priority.NORMAL)
          : null;
    }
    for (FeedAcknowledgementRequest request : acknowledgements) {
      Key key = FeedKeys.createCounterName(request.definition()).toCounterKey();
      long position = request.position();
      if (update.delta() > 0
          && update.delta() < position
          && update.equals(new CounterUpdate(key, update.delta(), position, position))) {
        return createRequest(record, ReadSet.EMPTY, request.priority());
      }
    }
    return null;
  }

  private static @Nullable Key findRecordKey(Key counterKey) {
    FeedDefinition definition =
        FeedKeys.isFeedKey(counterKey.getEncoded(), 0)
            ? FeedKeys.decodeDefinition(counterKey.getSortKeyBytes())
            : null;
    return definition == null ? null : FeedKeys.createRecordKey(definition.name());
  }

  private static CommitRequest createRequest(RecordView record, ReadSet reads, Priority priority) {
    var transaction =
        new TransactionRecord(
            record.getId(),
            record.getOriginPosition(),
            record.getSnapshot(),
            reads,
            List.of(),
            record.getCounterUpdates());
    return new CommitRequest(0, priority, /* isResubmission= */ false, transaction, List.of());
  }

  /** A gateway that closes a key reads and writes its record, or only tests its deadline. */
  @Nullable Match findMatch(RecordView record, long position) {
    List<Mutation> writes = loggedWrites.listInternalWrites(position);
    // A closure that replaces an expired record also deletes the marker: see MarkerOracle.
    boolean hasMarker = writes.size() == 2 && MarkerOracle.isMarker(writes.getLast());
    if (writes.size() != (hasMarker ? 2 : 1) || !loggedWrites.hasOnlyInternalWrites(position)) {
      return null;
    }
    for (Closure closure : closures) {
      ReadSet reads = closure.request.key().addDeadline(ReadSet.EMPTY);
      Mutation write =
          record.hasKeyReads()
              ? closure.request.createMutation()
              : Mutation.ofDelete(IdempotencyRecord.ABSENT_KEY);
      if (reads.validity().equals(record.getValidity()) && isLogged(write, writes.getFirst())) {
        var transaction =
            new TransactionRecord(
                record.getId(),
                record.getOriginPosition(),
                record.getSnapshot(),
                reads,
                List.of(write),
                List.of());
        return new Match(
            new CommitRequest(
                0, closure.request.priority(), /* isResubmission= */ false, transaction, List.of()),
            closure.sendMillis);
      }
    }
    return null;
  }

  private static boolean isLogged(Mutation expected, Mutation logged) {
    return expected.key().equals(logged.key())
        && (expected.kind() == Mutation.Kind.DELETE) == (logged.kind() == Mutation.Kind.DELETE)
        && Arrays.equals(expected.value(), logged.value());
  }
}
