package io.sealstore.transaction.gateway.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.Pin;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.transaction.format.Submission;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.read.BarrierClock;
import io.sealstore.transaction.gateway.read.ReaderPool;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Logs the pins of reservations (rule 13). Without one, a transaction on a range in which records
 * keep expiring would abort even in its turn.
 */
final class PinWriter {
  private final Environment environment;
  private final ReaderPool readers;
  private final BarrierClock clock;
  private final OwnRecords ownRecords;

  /** The requests for which this gateway has logged a pin that may last. */
  private final Map<Long, ClientCall> callsByPinId = new HashMap<>();

  PinWriter(
      Environment environment, ReaderPool readers, BarrierClock clock, OwnRecords ownRecords) {
    this.environment = environment;
    this.readers = readers;
    this.clock = clock;
    this.ownRecords = ownRecords;
  }

  /** Returns whether the last attempt has depended on a pin, or on a record that expires soon. */
  boolean needsPin(ReadSet claimedReads) {
    Validity validity = claimedReads.validity();
    return !claimedReads.isEmpty()
        && (validity.pinId() != Validity.NO_PIN
            || validity.validUntilMillis() < clock.getPassedMillis() + Pin.DURATION_MILLIS);
  }

  /** Passes {@code onEnd} the pin's position, or 0. Without the pin, the turn is still of use. */
  void startPin(ClientCall call, long pinId, ReadSet claimedReads, LongConsumer onEnd) {
    callsByPinId.put(pinId, call);
    environment.schedule(
        MILLISECONDS.toNanos(Pin.DURATION_MILLIS), () -> callsByPinId.remove(pinId, call));
    ownRecords.appendMaintenance(
        call.createStep(
            reply -> onEnd.accept(reply instanceof CommitReply pin ? pin.outcome().position() : 0)),
        id -> TransactionRecord.ofPin(id, readers.getNewestSnapshot(), pinId, claimedReads));
  }

  /** Ends the pin of a holder whose turn is over, if it has one. */
  void endPin(long pinId) {
    ClientCall call = callsByPinId.remove(pinId);
    if (call != null) {
      ownRecords.appendMaintenance(
          call.createStep(_ -> {}),
          id ->
              TransactionRecord.ofCancellation(id, readers.getNewestSnapshot())
                  .withReads(ReadSet.EMPTY.withPinId(pinId)));
    }
  }

  /** Replay ends only the pin that a record names. */
  void endUnusedPin(Submission submission) {
    if (!callsByPinId.isEmpty() && submission.transaction().validity().pinId() == Validity.NO_PIN) {
      endPin(submission.contention().reservationId());
    }
  }
}
