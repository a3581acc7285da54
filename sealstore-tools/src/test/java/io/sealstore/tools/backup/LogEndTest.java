package io.sealstore.tools.backup;

import static io.sealstore.protocol.log.LogIds.LEGACY;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.tools.backup.BackupManifest.LogSegment;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LogEndTest {
  private static final Instant BACKUP_TIME = Instant.parse("2027-03-01T12:00:00Z");

  @Test
  void detectsLegacyRestoreOfRestoredSource() {
    long sourceOffset = StartOffsets.convertToOffset(BACKUP_TIME.minusSeconds(3600));
    long restoredOffset = StartOffsets.convertToOffset(BACKUP_TIME.plusSeconds(1));

    assertThat(isRefused(LEGACY, sourceOffset, restoredOffset)).isTrue();
    assertThat(isRefused(LEGACY, sourceOffset, sourceOffset + 100_000_000)).isFalse();
    assertThat(isRefused(LEGACY, restoredOffset, restoredOffset + 1)).isFalse();
    assertThat(isRefused(/* logId= */ 7, sourceOffset, restoredOffset)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "second-legacy-restore-joins-series",
      withExceptions = AssertionError.class)
  void detectsLegacyRestoreBeforeEndOfBackup() {
    long sourceOffset = StartOffsets.convertToOffset(BACKUP_TIME.minusSeconds(3600));
    long restoredOffset = StartOffsets.convertToOffset(BACKUP_TIME.minusSeconds(3));

    assertThat(isRefused(LEGACY, sourceOffset, restoredOffset)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "own-backup-refused-after-legacy-restore",
      withExceptions = AssertionError.class)
  void acceptsRestoredLegacyLogThatGrewAfterItsBackup() {
    long backupOffset = StartOffsets.convertToOffset(BACKUP_TIME.minusSeconds(3));

    assertThat(isRefused(LEGACY, backupOffset, backupOffset + 430_000)).isFalse();
  }

  private static boolean isRefused(long logId, long backupOffset, long logOffset) {
    long timeMillis = BACKUP_TIME.toEpochMilli();
    var segments = List.of(new LogSegment(0, 0, new ClusterDigests(backupOffset, 0, 0)));
    var manifest =
        new BackupManifest(
            1,
            "test",
            logId,
            1,
            new byte[0],
            0,
            segments,
            LogSummary.createEmpty(0),
            timeMillis,
            0);
    return new LogEnd(timeMillis, new ClusterDigests(logOffset, 0, 0), logId)
        .mayBeLegacyRestoreAfter(manifest);
  }
}
