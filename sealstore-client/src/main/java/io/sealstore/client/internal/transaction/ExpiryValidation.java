package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Verdict;
import java.util.function.Consumer;

/**
 * Fails a read of a last attempt if one of its {@link OverdueRecords} has been deleted since the
 * snapshot. While the disks refuse deletes such a record still exists, and the read returns it.
 */
final class ExpiryValidation {
  private final ReadTracker keys = new ReadTracker();
  private int keyCount;

  /** The reader has waited for all of the deletes, so the keys of one request are enough. */
  void addKey(Key key) {
    if (++keyCount <= KeyRead.MAX_KEYS_PER_REQUEST) {
      keys.addKey(key);
    }
  }

  void validateKeys(
      Validation.Source attempt, Runnable onUnchanged, Consumer<NotAppliedException> onFailure) {
    var listener =
        new Validation.Listener() {
          @Override
          public void handleValidation(long barrierSnapshot, Outcome outcome) {
            if (outcome.verdict() != Verdict.COMMITTED) {
              Key key = ReadTracker.toCallerKey(keys.findKey(outcome.causeHash()));
              String detail = "the snapshot precedes the delete of an expired record";
              handleFailure(new NotAppliedException(Reason.SNAPSHOT_TOO_OLD, key, detail));
            } else {
              onUnchanged.run();
            }
          }

          @Override
          public void handleFailure(RuntimeException failure) {
            onFailure.accept((NotAppliedException) failure);
          }
        };
    Session session = attempt.getTransaction().getSession();
    session.dispatcher.submitRequest(new Validation(attempt, keys.createReadSet(), listener));
  }
}
