package io.sealstore.tools.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadTransaction;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.transport.security.ClusterSettings;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Reads and writes the record of the {@link ClusterSettings}. Each change also writes the revision
 * record of its subject, such as one identity. So a delayed change detects all later ones of that
 * subject, even if they cancel out, and changes of other subjects do not affect it.
 */
final class SettingsRecord {
  record Snapshot(ClusterSettings settings, long version) {
    Precondition createPrecondition() {
      return Precondition.ofVersion(ClusterSettings.KEY, version);
    }
  }

  /** The {@code revision} of {@code subject} at the start of a command. */
  record Plan(String subject, long revision) {}

  /** An overload may be the reason for the change. */
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withPriority(Priority.HIGH);

  private final SealstoreClient client;

  SettingsRecord(SealstoreClient client) {
    this.client = client;
  }

  Snapshot fetchSnapshot() {
    return client.runReadOnly(OPTIONS, SettingsRecord::readSnapshot).value();
  }

  Plan createPlan(String subject) {
    return new Plan(subject, client.runReadOnly(OPTIONS, tx -> readRevision(tx, subject)).value());
  }

  /**
   * Returns the new version of the record.
   *
   * @throws IllegalStateException if another command has changed the subject since {@code plan},
   *     unless the settings already have the effect of {@code update}
   */
  long commitChange(Plan plan, UnaryOperator<ClusterSettings> update) {
    return client
        .runTransaction(
            OPTIONS,
            transaction -> {
              ClusterSettings current = readSnapshot(transaction).settings();
              ClusterSettings next = update.apply(current);
              if (readRevision(transaction, plan.subject()) != plan.revision()
                  && !next.equals(current)) {
                throw new IllegalStateException(
                    "another command has changed %s meanwhile, so this one has changed nothing"
                        .formatted(plan.subject()));
              }
              writeSettings(transaction, plan, next);
              return true;
            })
        .position()
        .value();
  }

  /** Does nothing unless the record still has the version of {@code expected}. */
  void replaceIfUnchanged(Plan plan, Snapshot expected, ClusterSettings next) {
    try {
      var _ =
          client.commitConditionally(
              OPTIONS,
              List.of(expected.createPrecondition()),
              writes -> writeSettings(writes, plan, next));
    } catch (NotAppliedException e) {
      if (e.getReason() != NotAppliedException.Reason.CONDITION_FAILED) {
        throw e;
      }
    }
  }

  private static void writeSettings(WriteOperations writes, Plan plan, ClusterSettings settings) {
    writes.put(ClusterSettings.KEY, settings.encodeValue());
    writes.put(createRevisionKey(plan.subject()), new byte[0]);
    // Full readers and disks accept a deletion, and may be the reason for the change.
    writes.delete(IdempotencyRecord.ABSENT_KEY);
  }

  private static Snapshot readSnapshot(ReadTransaction transaction) {
    return transaction
        .getRecord(ClusterSettings.KEY)
        .map(record -> new Snapshot(ClusterSettings.parseValue(record.value()), record.version()))
        .orElse(new Snapshot(ClusterSettings.EMPTY, VersionedRecord.ABSENT_VERSION));
  }

  private static long readRevision(ReadTransaction transaction, String subject) {
    return transaction
        .getRecord(createRevisionKey(subject))
        .map(VersionedRecord::version)
        .orElse(VersionedRecord.ABSENT_VERSION);
  }

  private static Key createRevisionKey(String subject) {
    return Key.ofSystemTable("settings", new byte[0], subject.getBytes(UTF_8));
  }
}
