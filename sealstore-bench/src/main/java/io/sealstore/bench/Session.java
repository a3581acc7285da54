package io.sealstore.bench;

import io.sealstore.bench.store.Store;

/** One client of a run, with the driver on whose event loop it runs. */
public final class Session {
  private final Driver driver;
  final Store.Client client;

  /** The commits since the measurement started. */
  long commitCount;

  Session(Driver driver, Store.Client client) {
    this.driver = driver;
    this.client = client;
  }

  public Driver getDriver() {
    return driver;
  }
}
