package io.sealstore.protocol.codec;

/** An invalid message between a client and a gateway, whose request id could be read. */
public final class MalformedRequestException extends MalformedDataException {
  private static final long serialVersionUID = 1;

  private final long requestId;

  MalformedRequestException(long requestId, MalformedDataException cause) {
    super(String.valueOf(cause.getMessage()), cause);
    this.requestId = requestId;
  }

  public long getRequestId() {
    return requestId;
  }
}
