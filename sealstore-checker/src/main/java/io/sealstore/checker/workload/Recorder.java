package io.sealstore.checker.workload;

import io.sealstore.checker.history.Operation;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Collects the operations of all clients of one run, on one clock. Thread-safe. */
final class Recorder {
  /** A call with an unknown outcome, and the list that receives the answers of its lookups. */
  record UnknownOutcome(String transactionId, List<Long> lookups) {}

  final ListTable table = new ListTable();
  final Queue<Operation> operations = new ConcurrentLinkedQueue<>();
  final Queue<UnknownOutcome> unknownOutcomes = new ConcurrentLinkedQueue<>();

  private final long startNanos = System.nanoTime();
  private final AtomicInteger lastId = new AtomicInteger();

  long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  Attempt createAttempt() {
    return new Attempt(table, lastId.incrementAndGet());
  }
}
