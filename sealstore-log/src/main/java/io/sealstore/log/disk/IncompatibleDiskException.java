package io.sealstore.log.disk;

/**
 * The data directory belongs to another cluster or node, has an unsupported format version, or
 * contradicts the log. A restart cannot help, so the host must exit with this message instead of
 * retrying.
 */
public final class IncompatibleDiskException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public IncompatibleDiskException(String message) {
    super(message);
  }
}
