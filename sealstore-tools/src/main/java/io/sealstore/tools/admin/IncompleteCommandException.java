package io.sealstore.tools.admin;

import java.io.IOException;

/** A command has ended, but what it has requested may have taken effect, or may still do so. */
public final class IncompleteCommandException extends IOException {
  private static final long serialVersionUID = 1;

  public IncompleteCommandException(String message, Throwable cause) {
    super(message, cause);
  }
}
