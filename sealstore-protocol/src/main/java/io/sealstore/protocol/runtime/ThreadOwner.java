package io.sealstore.protocol.runtime;

/** The thread that has created an object which it shares with a {@link Worker}. */
public final class ThreadOwner {
  private final Thread owner = Thread.currentThread();

  /** Throws if another thread calls it. */
  public void checkThread() {
    if (!owner.equals(Thread.currentThread())) {
      throw new IllegalStateException(
          "thread=" + Thread.currentThread() + " uses an object of thread=" + owner);
    }
  }
}
