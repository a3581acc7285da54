package io.sealstore.protocol.runtime;

import java.util.Optional;

/**
 * A client of another cluster, with an environment of its own on the thread of the one that has
 * opened it. So the handlers of each may call the other, but should start no work that needs a
 * flush.
 */
public interface RemoteConnection {
  Environment getEnvironment();

  /** Returns false once an exception has ended the environment. */
  boolean isOpen();

  /** Returns that exception, or else why a connection to a node has failed, or else nothing. */
  Optional<String> findFailure();

  void close();
}
