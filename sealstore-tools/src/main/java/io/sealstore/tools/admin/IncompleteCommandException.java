package io.sealstore.tools.admin;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A command has ended, but what it has requested may have taken effect, or may still do so. */
public final class IncompleteCommandException extends IOException {
  private static final long serialVersionUID = 1;

  public IncompleteCommandException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
