package io.sealstore.bench;

import io.sealstore.bench.store.Store;

/**
 * Names one client of a run, with the driver on whose event loop it runs. Each {@link Step} is a
 * copy, because loading a shared object after a round trip would be a cache miss.
 */
public class Session {
  final Driver driver;
  final Store.Client client;
  private final int clientIndex;

  Session(Driver driver, Store.Client client, int clientIndex) {
    this.driver = driver;
    this.client = client;
    this.clientIndex = clientIndex;
  }

  Session(Session other) {
    this(other.driver, other.client, other.clientIndex);
  }

  public final Driver getDriver() {
    return driver;
  }

  /** Returns the index of the client among those of its driver. */
  public final int getClientIndex() {
    return clientIndex;
  }
}
