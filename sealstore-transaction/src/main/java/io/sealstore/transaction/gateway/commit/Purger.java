package io.sealstore.transaction.gateway.commit;

import io.sealstore.Key;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ReaderMessage.PurgeRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.gateway.admission.AdmissionControl;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.read.ReadRouter;
import java.util.ArrayList;
import java.util.List;

/**
 * Appends the purges of expired records (rule 13): those that readers request, and those that must
 * precede an overwrite for the change feed to report the expiry.
 */
final class Purger {
  /** A purge conflicts with another of any of its keys, which then need none. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  private final Environment environment;
  private final AdmissionControl admission;
  private final DiskPressureTracker diskPressure;
  private final ReadRouter router;
  private final OwnRecords ownRecords;

  Purger(
      Environment environment,
      AdmissionControl admission,
      DiskPressureTracker diskPressure,
      ReadRouter router,
      OwnRecords ownRecords) {
    this.environment = environment;
    this.admission = admission;
    this.diskPressure = diskPressure;
    this.router = router;
    this.ownRecords = ownRecords;
    environment.addMessageHandler(PurgeRequest.class, this::handlePurgeRequest);
  }

  /**
   * Purges the expired records that {@code record} would overwrite, and then runs {@code onEnd}. If
   * that fails, it refuses {@code call}, because the feed would never report the expiry.
   */
  void purgeWrittenKeys(
      ClientCall call, Priority priority, TransactionRecord record, Runnable onEnd) {
    List<Key> keys = record.mutations().stream().map(Mutation::key).distinct().toList();
    new Overwrite(call, priority, onEnd)
        .readKeys(keys, new SnapshotSelector(Mode.AT_LEAST, record.snapshot(), 0));
  }

  private void handlePurgeRequest(Peer reader, PurgeRequest request) {
    if (!diskPressure.acceptsDeletes()) {
      reader.send(admission.createDiskFullRefusal(request.requestId()));
      return;
    }
    // The size is that in the log, because it also counts towards the window of appends.
    ClientCall call =
        admission.admitRequest(
            admission.getSession(reader),
            ClientCall.Kind.COMMIT,
            request.requestId(),
            Priority.NORMAL,
            /* isContinuation= */ true,
            request.keys().stream()
                .mapToLong(key -> 2L * Long.BYTES + key.getEncoded().length)
                .sum());
    if (call != null) {
      call.setDeadline(environment.getNanoTime() + Timing.LOSS_TIMEOUT_NANOS);
      appendPurge(call, request.snapshot(), request.keys());
    }
  }

  private void appendPurge(ClientCall call, long snapshot, List<Key> keys) {
    ownRecords.appendMaintenance(call, id -> TransactionRecord.ofPurge(id, snapshot, keys));
  }

  /** The purge before one commit. Only a reader's reply shows that a record has expired. */
  private final class Overwrite {
    private final ClientCall call;
    private final Priority priority;
    private final Runnable onEnd;
    private int attemptCount;

    Overwrite(ClientCall call, Priority priority, Runnable onEnd) {
      this.call = call;
      this.priority = priority;
      this.onEnd = onEnd;
    }

    void readKeys(List<Key> keys, SnapshotSelector selector) {
      router.routeRead(
          new ReadRouter.ReadOptions(call, priority),
          selector,
          keys,
          reply -> {
            if (reply instanceof ReadReply read) {
              purgeKeys(keys, read);
            } else {
              call.sendReply(reply);
            }
          });
    }

    private void purgeKeys(List<Key> keys, ReadReply read) {
      List<Key> expiredKeys = new ArrayList<>();
      List<Key> remainingKeys = new ArrayList<>();
      for (int index = 0; index < keys.size(); index++) {
        VersionedValue value = read.values().get(index);
        if (value.isOmitted()) {
          remainingKeys.add(keys.get(index));
        } else if (!value.isPresent() && value.expiryMillis() != Mutation.NO_EXPIRY) {
          expiredKeys.add(keys.get(index));
        }
      }
      if (expiredKeys.isEmpty()) {
        continueWithKeys(remainingKeys, read.snapshot(), /* conflictPosition= */ 0);
        return;
      }
      ClientCall step =
          call.createStep(reply -> {
            if (!(reply instanceof CommitReply purge)) {
              call.sendReply(reply);
            } else if (purge.outcome().verdict() == Verdict.COMMITTED) {
              continueWithKeys(remainingKeys, read.snapshot(), /* conflictPosition= */ 0);
            } else if (++attemptCount < MAX_ATTEMPT_COUNT) {
              remainingKeys.addAll(expiredKeys);
              continueWithKeys(remainingKeys, read.snapshot(), purge.outcome().position());
            } else {
              call.sendReply(
                  new Refusal(
                      0,
                      Refusal.Reason.UNAVAILABLE,
                      "the expired records that the commit overwrites could not be purged"));
            }
          });
      appendPurge(step, read.snapshot(), expiredKeys);
    }

    private void continueWithKeys(List<Key> keys, long snapshot, long conflictPosition) {
      if (keys.isEmpty()) {
        onEnd.run();
      } else {
        readKeys(keys, new SnapshotSelector(Mode.AT_LEAST, snapshot, conflictPosition));
      }
    }
  }
}
