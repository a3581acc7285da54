package io.sealstore.transaction.gateway.read;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ReaderMessage;
import io.sealstore.transaction.gateway.admission.ClientCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request in flight to a reader, whose fields belong to {@link ReaderCalls}. A read extends
 * this class, so that its reply has to load only one object. It may start again once it has ended.
 */
@SuppressWarnings("NullAway.Init") // The start of each call sets all fields.
abstract class ReaderCall {
  long requestId;
  ReaderMessage message;
  BucketRange buckets;
  RemoteReader reader;
  List<RemoteReader> refusingReaders;

  /** The answer of a replica that lacks the history or the records, in case no other answers. */
  @Nullable ClientMessage fallbackReply;

  long startNanos;
  long sendNanos;

  /** Takes the only reply of the call, which can be a refusal. */
  abstract void handleReply(ClientMessage reply);

  /** Returns the admitted request that waits for this call, if there is one. */
  abstract @Nullable ClientCall findClientCall();
}
