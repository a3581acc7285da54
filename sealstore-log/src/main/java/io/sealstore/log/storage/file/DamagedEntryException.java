package io.sealstore.log.storage.file;

/**
 * Ends the incarnation, because an entry of an undecided segment, or its file, is lost (rule 3).
 */
public final class DamagedEntryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DamagedEntryException(String message) {
    super(message);
  }
}
