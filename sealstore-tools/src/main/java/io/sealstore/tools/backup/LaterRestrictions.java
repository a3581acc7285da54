package io.sealstore.tools.backup;

import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.tools.backup.BackupSeries.Generation;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.IdentityRule;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps a restore from returning access that was taken away after its point. */
record LaterRestrictions(Map<String, IdentityRule> rulesByName, Progress progress) {
  /** Reads the rules at the end of the newest intact generation that ends after {@code point}. */
  static LaterRestrictions readRules(
      RestorePoint point, BackupReplay.Settings settings, Progress progress) {
    for (Generation generation : point.laterGenerations().reversed()) {
      try {
        VersionedValue record =
            new BackupReplay(generation.directory(), generation.manifest(), settings, progress)
                .readLastValue(ClusterSettings.KEY);
        return new LaterRestrictions(
            record.isPresent()
                ? ClusterSettings.parseValue(record.value()).rulesByName()
                : Map.of(),
            progress);
      } catch (IOException e) {
        // Damage after the point must not prevent the restore.
        progress.printLine(
            "Warning: repeat the revocations through position=%d, which cannot be read: %s"
                .formatted(generation.manifest().getLastPosition(), e.getMessage()));
      }
    }
    return new LaterRestrictions(Map.of(), progress);
  }

  /** Returns the value of the settings to restore, given that at the point. Null means absent. */
  byte @Nullable [] restrictSettings(byte @Nullable [] value) {
    ClusterSettings original =
        value == null ? ClusterSettings.EMPTY : ClusterSettings.parseValue(value);
    ClusterSettings restricted = original;
    for (Map.Entry<String, IdentityRule> later : rulesByName.entrySet()) {
      if (later.getValue().isNarrowerThan(original.getRule(later.getKey()))) {
        restricted =
            restricted.updateRule(later.getKey(), rule -> rule.intersectAccess(later.getValue()));
      }
    }
    if (restricted.equals(original)) {
      return value;
    }
    progress.printLine(
        "Keeping later restrictions of access: " + restricted.describeChange(original));
    return restricted.encodeValue();
  }
}
