package io.sealstore.tools.backup;

import static java.nio.file.StandardOpenOption.WRITE;

import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import io.sealstore.server.disk.FileDirectory;
import io.sealstore.tools.files.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The names of a backup's files, and its manifest. */
public final class BackupDirectory {
  private static final int FORMAT_VERSION = 1;
  private static final String MANIFEST_NAME = "manifest";
  private static final Envelope<BackupManifest> ENVELOPE =
      new Envelope<>(BackupManifest.class, FORMAT_VERSION, new DiskOwner("", "backup"));
  private static final String LOCK_NAME = "backup.lock";

  private final Path path;

  public BackupDirectory(Path path) {
    this.path = path;
  }

  /**
   * Returns the manifest.
   *
   * @throws IOException if the directory holds no complete backup
   */
  public BackupManifest readManifest() throws IOException {
    Path file = path.resolve(MANIFEST_NAME);
    if (!Files.exists(file)) {
      throw new IOException(
          Files.exists(getCheckpointFile())
              ? "directory=" + path + " has no manifest: the backup is running or was interrupted"
              : "directory=" + path + " holds no backup");
    }
    return ENVELOPE
        .decode(file.toString(), Files.readAllBytes(file))
        .orElseThrow(() -> new IOException("file=" + file + " fails its checksum"));
  }

  @Override
  public String toString() {
    return path.toString();
  }

  Path getCheckpointFile() {
    return path.resolve("checkpoint");
  }

  Path getLogFile(int segmentIndex) {
    return path.resolve("log-%06d".formatted(segmentIndex));
  }

  /** Deletes a backup with one segment when the JVM exits, also on a signal. */
  void deleteOnExit() {
    Stream.of(
            path,
            path.resolve(LOCK_NAME),
            path.resolve(MANIFEST_NAME),
            getCheckpointFile(),
            getLogFile(0))
        .forEach(file -> file.toFile().deleteOnExit());
  }

  boolean hasManifest() {
    return Files.exists(path.resolve(MANIFEST_NAME));
  }

  /** Creates the directory if needed, and excludes other backups until the result is closed. */
  Closeable lockDirectory() throws IOException {
    DurableFiles.createDirectories(path);
    Path lockFile = path.resolve(LOCK_NAME);
    if (!Files.exists(lockFile) && !hasManifest()) {
      List<String> names = new FileDirectory(path).listFiles();
      if (!names.isEmpty()) {
        throw new IOException(
            "directory=" + path + " is neither empty nor a backup: it holds " + names.getFirst());
      }
    }
    FileChannel channel =
        Files.exists(lockFile)
            ? FileChannel.open(lockFile, WRITE)
            : DurableFiles.createFile(lockFile);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("directory=" + path + " is locked by another backup");
    }
    return channel;
  }

  /** Durably replaces the manifest. The files that it describes must be synced. */
  void writeManifest(BackupManifest manifest) throws IOException {
    DurableFiles.replaceFile(path.resolve(MANIFEST_NAME), ENVELOPE.encode(manifest));
  }
}
