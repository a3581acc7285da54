package io.sealstore.peers;

import io.sealstore.Key;
import io.sealstore.bench.store.Store;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The writes of one attempt. An empty value is a deletion. The order of the keys is the same in all
 * transactions, which prevents deadlocks in a store that locks rows.
 */
record WriteSet(NavigableMap<Key, Optional<byte[]>> changes) implements Store.Writes {
  /** Returns what {@code operation} writes after reading {@code values}. */
  static WriteSet collectWrites(Store.Operation operation, List<Optional<byte[]>> values) {
    var writes = new WriteSet(new TreeMap<>());
    operation.decide(values, writes);
    return writes;
  }

  @Override
  public void put(Key key, byte[] value) {
    changes.put(key, Optional.of(value));
  }

  @Override
  public void delete(Key key) {
    changes.put(key, Optional.empty());
  }

  boolean isEmpty() {
    return changes.isEmpty();
  }
}
