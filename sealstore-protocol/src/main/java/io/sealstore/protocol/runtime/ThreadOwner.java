package io.sealstore.protocol.runtime;

import static io.sealstore.log.Invariants.createViolation;

/** The thread that has created an object which it shares with a {@link Worker}. */
public final class ThreadOwner {
  private final Thread owner = Thread.currentThread();

  /** Throws if another thread calls it. */
  public void checkThread() {
    if (!owner.equals(Thread.currentThread())) {
      throw createViolation("thread=%s uses an object of thread=%s", Thread.currentThread(), owner);
    }
  }
}
