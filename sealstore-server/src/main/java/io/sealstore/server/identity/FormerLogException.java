package io.sealstore.server.identity;

/** Ends an incarnation whose memory, but no disk, holds another log than that of its cluster. */
public final class FormerLogException extends RuntimeException {
  private static final long serialVersionUID = 1;

  FormerLogException(String message) {
    super(message);
  }
}
