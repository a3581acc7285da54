package io.sealstore.tools.backup;

import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.tools.backup.BackupSeries.Generation;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.IdentityRule;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps a restore from returning access that was taken away after its point. */
record LaterRestrictions(Map<String, IdentityRule> rulesByName, Progress progress) {
  /** Decides whether a restore continues although {@code failure} may hide later revocations. */
  @FunctionalInterface
  interface DamageHandler {
    void handleDamage(IOException failure) throws IOException;
  }

  /** Reads the rules at the end of the backup, or after damage the newest that are readable. */
  static LaterRestrictions readRules(
      RestorePoint point,
      BackupReplay.Settings settings,
      Progress progress,
      DamageHandler damageHandler)
      throws IOException {
    List<VersionedValue> records = new ArrayList<>();
    for (Generation generation : point.laterGenerations().reversed()) {
      try {
        new BackupReplay(generation.directory(), generation.manifest(), settings, progress)
            .readLastValue(ClusterSettings.KEY, records::add);
        break;
      } catch (IOException e) {
        damageHandler.handleDamage(e);
      }
    }
    return new LaterRestrictions(
        records.stream()
            .filter(record -> record.isPresent() && record.version() > point.position())
            .max(Comparator.comparingLong(VersionedValue::version))
            .map(record -> ClusterSettings.parseValue(record.value()).rulesByName())
            .orElse(Map.of()),
        progress);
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
