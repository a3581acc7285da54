package io.sealstore.tools.backup;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.tools.bulk.TableExport;
import io.sealstore.transaction.store.RecordCursor;
import io.sealstore.transaction.store.RecordVisitor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads a table by replaying a temporary backup. Unlike a scan, it needs no snapshot of a reader,
 * so it cannot expire under heavy writes.
 */
public final class LogTableSource implements TableExport.Source {
  private static final int MAX_VISIT_COUNT = 4096;
  private static final int PAGE_BYTES = 1 << 20;

  private final ClientConfig config;
  private final Path parentDirectory;
  private final BackupReplay.Settings settings;
  private final Progress progress;
  private List<VersionedRecord> page = new ArrayList<>();
  private long pageBytes;

  /** The backup is written to a new directory in {@code parentDirectory}, until the JVM exits. */
  public LogTableSource(
      ClientConfig config,
      Path parentDirectory,
      BackupReplay.Settings settings,
      Progress progress) {
    this.config = config;
    this.parentDirectory = parentDirectory;
    this.settings = settings;
    this.progress = progress;
  }

  @Override
  public Position readTables(List<String> tables, Consumer<List<VersionedRecord>> pageHandler)
      throws IOException, InterruptedException {
    // Log time stands still while the disks are full, or no reader of a shard requests ticks.
    // A time from after the backup's end could hide a record that was renewed in between.
    long overdueMillis;
    try (var admin = new ClusterAdmin(config)) {
      overdueMillis = ReadTime.computeOverdueMillis(admin.fetchStorageTimeMillis());
    }
    var directory =
        new BackupDirectory(Files.createTempDirectory(parentDirectory, "sealstore-export-"));
    directory.deleteOnExit();
    BackupManifest manifest =
        new Backup(config, directory, /* base= */ null, progress).runBackup(null);
    if (manifest.endsInRestore()) {
      throw new IOException(Refusal.RESTORE_DETAIL);
    }
    List<Key> tableKeys = tables.stream().map(Key::ofScannedTable).toList();
    new BackupReplay(directory, manifest, settings, progress)
        .replayThrough(
            manifest.getLastPosition(),
            (store, buckets) ->
                readRecords(store.openCursor(buckets), tableKeys, overdueMillis, pageHandler));
    pageHandler.accept(page);
    return new Position(manifest.getLastPosition());
  }

  private void readRecords(
      RecordCursor cursor,
      List<Key> tableKeys,
      long overdueMillis,
      Consumer<List<VersionedRecord>> pageHandler) {
    RecordVisitor visitor =
        (_, bytes, keySize, valueSize, version, expiryMillis) -> {
          boolean isOverdue = expiryMillis != Mutation.NO_EXPIRY && expiryMillis <= overdueMillis;
          if (!isOverdue && tableKeys.stream().anyMatch(tableKey -> tableKey.hasSameTable(bytes))) {
            Key key = Key.wrapEncoded(Arrays.copyOf(bytes, keySize));
            byte[] value = Arrays.copyOfRange(bytes, keySize, keySize + valueSize);
            page.add(new VersionedRecord(key, value, version, Mutation.toExpiryTime(expiryMillis)));
            pageBytes += keySize + valueSize;
          }
          return pageBytes < PAGE_BYTES;
        };
    while (cursor.visitRecords(MAX_VISIT_COUNT, visitor)) {
      if (pageBytes >= PAGE_BYTES) {
        pageHandler.accept(page);
        page = new ArrayList<>();
        pageBytes = 0;
      }
    }
  }
}
