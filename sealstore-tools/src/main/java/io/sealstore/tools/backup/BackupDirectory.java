package io.sealstore.tools.backup;

import static java.nio.file.StandardOpenOption.WRITE;

import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.tools.backup.BackupManifest.Version1;
import io.sealstore.tools.backup.BackupManifest.Version2;
import io.sealstore.tools.backup.BackupManifest.Version3;
import io.sealstore.tools.files.DurableFiles;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** The names of a backup's files, and its manifest. */
public record BackupDirectory(Path path) {
  private static final int FORMAT_VERSION = 4;

  private static final int MAX_DELETION_COUNT = 10;
  private static final String MANIFEST_NAME = "manifest";
  private static final Envelope<BackupManifest> ENVELOPE =
      new Envelope<>(BackupManifest.class, FORMAT_VERSION, new DiskOwner("", "backup"))
          .withEarlierVersion(1, Version1.class, Version1::toManifest)
          .withEarlierVersion(2, Version2.class, Version2::toManifest)
          .withEarlierVersion(3, Version3.class, Version3::toManifest)
          .withClusterVersion(
              BackupManifest.LOST_RANGES_VERSION,
              BackupManifest.class,
              manifest ->
                  !manifest.lostRanges().isEmpty()
                      || manifest.segments().stream()
                          .anyMatch(segment -> segment.end().lacksRecordDigest()));
  private static final String LOCK_NAME = "backup.lock";
  private static final String UNFINISHED_MARKER_NAME = "unfinished";

  /** The continuous backup of version 0.3.0 created it after a generation's first manifest. */
  private static final String COMPLETED_MARKER_NAME = "completed";

  /** The manifest is lost permanently, unlike one whose read fails. */
  static final class DamagedManifestException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedManifestException(Path file, String description) {
      super("file=" + file + " " + description);
    }
  }

  /**
   * Returns the manifest.
   *
   * @throws IOException if the directory holds no complete backup
   */
  public BackupManifest readManifest() throws IOException {
    Path file = path.resolve(MANIFEST_NAME);
    if (!isComplete()) {
      throw new IOException(
          hasEntryFile()
              ? "directory=" + path + " has no manifest: the backup is running or was interrupted"
              : "directory=" + path + " holds no backup");
    }
    if (!hasManifest()) {
      throw new DamagedManifestException(
          file, "is missing: it was lost, or a backup of a version before 0.4.0 was interrupted");
    }
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (IOException e) {
      throw new IOException("cannot read file=" + file + ": " + e, e);
    }
    return ENVELOPE
        .decode(file.toString(), bytes)
        .orElseThrow(() -> new DamagedManifestException(file, "fails its checksum"));
  }

  @Override
  public String toString() {
    return path.toString();
  }

  IOException createForeignLogException(String clusterId) {
    return new IOException(
        "directory=%s holds a backup of another log, with clusterId=%s; use a new directory"
            .formatted(path, clusterId));
  }

  CheckpointFiles getCheckpointFiles() {
    return new CheckpointFiles(path);
  }

  /** Holds the entries of checkpoints before version 4. Without those, it is empty. */
  Path getCheckpointFile() {
    return path.resolve("checkpoint");
  }

  Path getLogFile(int segmentIndex) {
    return path.resolve("log-%06d".formatted(segmentIndex));
  }

  /** Deletes this backup when the JVM exits, also on a signal. */
  void deleteOnExit() {
    Runnable deletion =
        () -> {
          // The threads of a running copy can create more files until the directory is gone.
          for (int attempt = 0; attempt < MAX_DELETION_COUNT && Files.exists(path); attempt++) {
            Stream.ofNullable(path.toFile().listFiles()).flatMap(Stream::of).forEach(File::delete);
            var _ = path.toFile().delete();
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(deletion));
  }

  /** An I/O error does not count as absence. */
  boolean hasManifest() {
    return !Files.notExists(path.resolve(MANIFEST_NAME));
  }

  /** Returns whether the directory has a manifest or has lost it. A backup may be writing to it. */
  boolean isComplete() {
    return hasManifest() || (hasEntryFile() && !Files.exists(getUnfinishedMarker()));
  }

  boolean hasCompletedMarker() {
    return Files.exists(path.resolve(COMPLETED_MARKER_NAME));
  }

  void deleteCompletedMarker() throws IOException {
    DurableFiles.deleteFile(path.resolve(COMPLETED_MARKER_NAME));
  }

  /** Returns when the manifest was last replaced, or else when it was lost. */
  Instant readLastWriteTime() throws IOException {
    Path file = path.resolve(MANIFEST_NAME);
    return Files.getLastModifiedTime(Files.exists(file) ? file : path).toInstant();
  }

  /** Must precede the first file, so that an interrupted backup differs from a lost manifest. */
  void createUnfinishedMarker() throws IOException {
    if (!Files.exists(getUnfinishedMarker())) {
      DurableFiles.createFile(getUnfinishedMarker()).close();
    }
  }

  /** Fails if a file is missing, or is shorter than {@code manifest} says. */
  void checkFileSizes(BackupManifest manifest) throws IOException {
    EntryFileReader.checkSize(getCheckpointFile(), manifest.checkpointBytes());
    for (StoredFile file : manifest.listFiles()) {
      EntryFileReader.checkSize(getCheckpointFiles().getPath(file), file.sizeBytes());
    }
    for (int index = 0; index < manifest.segments().size(); index++) {
      EntryFileReader.checkSize(getLogFile(index), manifest.segments().get(index).sizeBytes());
    }
  }

  /** Creates the directory if needed, and excludes other backups until the result is closed. */
  Closeable lockDirectory() throws IOException {
    // A copy of a backup may lack the lock file.
    return hasManifest()
        ? lockFile(path.resolve(LOCK_NAME))
        : lockDirectory(path, LOCK_NAME, "a backup");
  }

  /** Refuses a directory that has files, but none named {@code lockName}. */
  static Closeable lockDirectory(Path path, String lockName, String description)
      throws IOException {
    DurableFiles.createDirectories(path);
    List<Path> files = listFiles(path);
    if (!files.isEmpty() && !files.contains(path.resolve(lockName))) {
      throw new IOException(
          "directory=%s is neither empty nor %s: it holds %s"
              .formatted(path, description, files.getFirst().getFileName()));
    }
    return lockFile(path.resolve(lockName));
  }

  /** Removes the entries that were copied after the end of {@code manifest}. */
  void truncateLastSegment(BackupManifest manifest) throws IOException {
    try (var channel = FileChannel.open(getLogFile(manifest.segments().size() - 1), WRITE)) {
      channel.truncate(manifest.segments().getLast().sizeBytes());
    }
  }

  /**
   * The manifest first becomes the marker, which needs no free space. So an interruption leaves no
   * damaged backup.
   */
  void deleteDirectory() throws IOException {
    if (hasManifest()) {
      DurableFiles.renameFile(path.resolve(MANIFEST_NAME), getUnfinishedMarker());
    }
    for (Path file : listFiles(path)) {
      if (!file.equals(getUnfinishedMarker())) {
        DurableFiles.deleteFile(file);
      }
    }
    Files.deleteIfExists(getUnfinishedMarker());
    Files.delete(path);
  }

  /** Durably replaces the manifest. The files that it describes must be synced. */
  void writeManifest(BackupManifest manifest) throws IOException {
    DurableFiles.replaceFile(path.resolve(MANIFEST_NAME), ENVELOPE.encode(manifest));
    if (Files.exists(getUnfinishedMarker())) {
      DurableFiles.deleteFile(getUnfinishedMarker());
    }
  }

  private boolean hasEntryFile() {
    return Files.exists(getCheckpointFile()) || Files.exists(getLogFile(0));
  }

  private Path getUnfinishedMarker() {
    return path.resolve(UNFINISHED_MARKER_NAME);
  }

  static Closeable lockFile(Path file) throws IOException {
    FileChannel channel =
        Files.exists(file) ? FileChannel.open(file, WRITE) : DurableFiles.createFile(file);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("directory=" + file.getParent() + " is locked by another backup");
    }
    return channel;
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
