package io.sealstore.log.disk;

import java.io.IOException;

/**
 * A role cannot load a file, although the rest of the device is readable. The error may be
 * transient and the loss of the file is irreversible, so the role's task has changed nothing, and
 * can be repeated.
 */
public final class UnreadableFileException extends IOException {
  private static final long serialVersionUID = 1;

  /** Lets the next run of the task succeed without the unreadable contents. */
  public interface Discard {
    void run(Directory directory) throws IOException;
  }

  private final transient Discard discard;

  /** {@code remedyFileName} is what an operator can delete instead of running {@code discard}. */
  public UnreadableFileException(
      String fileName, String remedyFileName, IOException cause, Discard discard) {
    super(
        "file=%s is unreadable: %s. If that lasts and the other members are intact, delete file=%s; the disk then counts as an old one"
            .formatted(fileName, cause.getMessage(), remedyFileName),
        cause);
    this.discard = discard;
  }

  /** Gives up the unreadable contents, after which the disk counts as an old one. Blocks. */
  public void discardContents(Directory directory) throws IOException {
    discard.run(directory);
  }
}
