package io.sealstore.protocol.codec;

/** Bytes that are not an encoding of the expected type. */
public sealed class MalformedDataException extends RuntimeException
    permits MalformedRequestException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }

  public MalformedDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
