package io.sealstore.transaction.gateway.request;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The steps that a gateway runs for one admitted request, one at a time. Each passes its reply or a
 * {@link ClientMessage.Refusal} to {@code onReply}, and sends nothing to the client.
 */
public interface RequestContext {
  /** Appends the record that {@code recordFactory} returns for a new id of the gateway. */
  void appendRecord(
      Function<TransactionId, TransactionRecord> recordFactory,
      boolean isResubmission,
      Consumer<ClientMessage> onReply);

  void readKeys(SnapshotSelector selector, List<Key> keys, Consumer<ClientMessage> onReply);

  /** Ends the request. */
  void sendReply(ClientMessage reply);
}
