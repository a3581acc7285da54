package io.sealstore.tools.bulk;

/** An import has ended with batches that are committed, or whose outcome is unknown. */
public final class IncompleteImportException extends RuntimeException {
  private static final long serialVersionUID = 1;

  IncompleteImportException(String detail, Throwable cause) {
    super(
        "the import is incomplete: any of its records may be written, now or later, but never over a newer write;"
            + " repeat it ("
            + detail
            + ")",
        cause);
  }
}
