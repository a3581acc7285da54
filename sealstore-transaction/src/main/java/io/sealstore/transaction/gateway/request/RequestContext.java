package io.sealstore.transaction.gateway.request;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.transaction.SnapshotSelector;
import java.util.List;
import java.util.function.Consumer;

/**
 * The steps that a gateway runs for one admitted request, one at a time. Each passes its reply or a
 * {@link ClientMessage.Refusal} to {@code onReply}, and sends nothing to the client.
 */
public interface RequestContext {
  /** Compares the conditions of {@code request}, if any, and appends its record. */
  void runCommit(CommitRequest request, Consumer<ClientMessage> onReply);

  void readKeys(SnapshotSelector selector, List<Key> keys, Consumer<ClientMessage> onReply);

  /** Ends the request. */
  void sendReply(ClientMessage reply);
}
