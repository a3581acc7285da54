package io.sealstore.checker;

import io.sealstore.checker.history.ListRead;
import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.Operation.OperationType;
import io.sealstore.checker.history.Operation.Status;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a history. Ids count from 1, and by default each operation has its own client and starts
 * after the previous one has completed.
 */
final class HistoryBuilder {
  static final long FINAL_POSITION = Integer.MAX_VALUE;

  /** One operation under construction. */
  final class OperationBuilder {
    private final int id = operations.size() + 1;
    private final OperationType type;
    private final Status status;
    private final long position;
    private final List<ListRead> reads = new ArrayList<>();
    private int client = id;
    private long invokeNanos = 10L * id;
    private long completeNanos = invokeNanos + 5;
    private int[] appendedKeys = {};
    private long counterDelta;
    private @Nullable Long counterValue;
    private List<Long> lookups = List.of();

    private OperationBuilder(OperationType type, Status status, long position) {
      this.type = type;
      this.status = status;
      this.position = position;
    }

    OperationBuilder withRead(int key, long version, int... elements) {
      reads.add(new ListRead(key, version, elements));
      return this;
    }

    OperationBuilder withAppends(int... keys) {
      appendedKeys = keys;
      return this;
    }

    OperationBuilder withClient(int client) {
      this.client = client;
      return this;
    }

    OperationBuilder withInterval(long invokeNanos, long completeNanos) {
      this.invokeNanos = invokeNanos;
      this.completeNanos = completeNanos;
      return this;
    }

    OperationBuilder withCounterDelta(long delta) {
      counterDelta = delta;
      return this;
    }

    OperationBuilder withCounterValue(long value) {
      counterValue = value;
      return this;
    }

    OperationBuilder withLookups(Long... positions) {
      lookups = List.of(positions);
      return this;
    }

    private Operation buildOperation() {
      return new Operation(
          id,
          client,
          type,
          status,
          invokeNanos,
          completeNanos,
          position,
          reads,
          appendedKeys,
          counterDelta,
          counterValue,
          lookups);
    }
  }

  private final List<OperationBuilder> operations = new ArrayList<>();

  OperationBuilder addOperation(OperationType type, Status status, long position) {
    operations.add(new OperationBuilder(type, status, position));
    return operations.getLast();
  }

  OperationBuilder addCommit(long position) {
    return addOperation(OperationType.APPEND, Status.COMMITTED, position);
  }

  OperationBuilder addRead(long position) {
    return addOperation(OperationType.READ, Status.READ_ONLY, position);
  }

  OperationBuilder addFinalRead() {
    return addOperation(OperationType.FINAL_READ, Status.READ_ONLY, FINAL_POSITION);
  }

  List<Operation> buildHistory() {
    return operations.stream().map(OperationBuilder::buildOperation).toList();
  }
}
