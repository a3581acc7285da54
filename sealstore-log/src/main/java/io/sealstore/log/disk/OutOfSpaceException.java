package io.sealstore.log.disk;

import java.io.IOException;

/**
 * A creation, renaming, allocation or write lacks blocks, inodes or quota. An fsync never throws
 * this, because a later one can succeed without having written the data.
 */
public final class OutOfSpaceException extends IOException {
  private static final long serialVersionUID = 1;

  public OutOfSpaceException(String message) {
    super(message);
  }
}
