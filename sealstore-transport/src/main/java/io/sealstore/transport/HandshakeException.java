package io.sealstore.transport;

import java.io.IOException;

/** The other end is not the expected program, cluster or node. */
public final class HandshakeException extends IOException {
  private static final long serialVersionUID = 1;

  HandshakeException(String message) {
    super(message);
  }
}
