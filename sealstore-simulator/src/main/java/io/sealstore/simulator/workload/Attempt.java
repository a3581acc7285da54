package io.sealstore.simulator.workload;

import io.sealstore.Key;
import io.sealstore.client.ScanQuery;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.simulator.oracle.StateModel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one run of a transaction's function saw and wrote. Each put starts with its {@code id}. */
final class Attempt {
  final int id;
  final Operation operation;
  final List<Observation> observations = new ArrayList<>();
  final Map<Key, Mutation> mutations = new LinkedHashMap<>();
  final List<CounterUpdate> counterUpdates = new ArrayList<>();

  @Nullable ScanQuery deletedRange;

  Attempt(int id, Operation operation) {
    this.id = id;
    this.operation = operation;
  }

  /** Returns an observation that the state at {@code position} contradicts. */
  Optional<Observation> findMismatch(StateModel model, long position) {
    return observations.stream().filter(seen -> !seen.holdsAt(model, position)).findFirst();
  }
}
