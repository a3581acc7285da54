package io.sealstore.peers;

import io.sealstore.Key;
import io.sealstore.bench.store.Store;
import java.util.function.BiConsumer;

/** A blocking connection to another store, used by one thread. */
interface PeerConnection {
  /** How one attempt ended. */
  enum Verdict {
    COMMITTED,
    DECLINED,
    CONFLICT
  }

  /** Reads, decides and commits once. A commit is on the disks of two of three replicas. */
  Verdict runAttempt(Store.Operation operation) throws Exception;

  void scanTable(String table, BiConsumer<Key, byte[]> visitor) throws Exception;

  void close() throws Exception;
}
