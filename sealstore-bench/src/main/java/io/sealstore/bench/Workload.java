package io.sealstore.bench;

import io.sealstore.bench.store.Store;
import java.util.function.Consumer;

/** The data, the clients and the invariants of a benchmark. An instance serves one run. */
public interface Workload {
  /** One client's behavior. It runs on its driver's event loop and may have several visits open. */
  interface Visitor {
    /** Starts a sequence of {@link Step}s, which ends with {@link Driver#finishVisit}. */
    void startVisit(long arrivalNanos);
  }

  /** A workload whose clients can be divided among several generators. */
  interface Divisible extends Workload {
    /** Loads a part of the absent data, before the leader's {@link #prepareData} loads the rest. */
    void loadShare(Store store, Generator generator, Consumer<String> progress);

    /** Replaces {@link #prepareData} on a follower, whose leader has allocated {@code ids}. */
    void prepareFollower(RunIds ids);

    /** Returns what this generator's visitors were told, after their last visit. */
    byte[] encodeAcknowledgements();

    /** Makes {@link #auditData} check another generator's {@code acknowledgements} too. */
    void addAcknowledgements(byte[] acknowledgements);
  }

  /** Returns what the report appends to its {@code form} if this is a variant of the workload. */
  default String getFormSuffix() {
    return "";
  }

  /** Loads whatever data is absent. */
  void prepareData(Store store, Consumer<String> progress);

  Visitor createVisitor(Session session);

  /** Checks the store, after the last visit, against what the visitors were told. */
  void auditData(Store store, Violations violations);
}
