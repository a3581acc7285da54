package io.sealstore.bench.onsale;

import io.sealstore.Key;
import io.sealstore.bench.store.Store;
import java.time.Duration;

/** Gives each put a time to live. */
record ExpiringWrites(Store.Writes writes, Duration timeToLive) implements Store.Writes {
  @Override
  public void put(Key key, byte[] value) {
    writes.put(key, value, timeToLive);
  }

  @Override
  public void delete(Key key) {
    writes.delete(key);
  }
}
