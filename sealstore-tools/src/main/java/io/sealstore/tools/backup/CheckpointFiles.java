package io.sealstore.tools.backup;

import io.sealstore.protocol.log.FileHash;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.tools.files.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The copies of stored files in one backup. Each is named by its hash, which verifies it. */
record CheckpointFiles(Path directory) {
  private static final String NAME_PREFIX = "checkpoint-";

  /** A large backlog of dirty pages would delay the fsync of a node that shares the disk. */
  private static final long SYNC_INTERVAL_BYTES = 8L * FileMessage.MAX_READ_BYTES;

  /** Returns exactly {@code sizeBytes} of {@code file}, and blocks until then. */
  @FunctionalInterface
  interface Source {
    byte[] readRange(StoredFile file, long position, int sizeBytes)
        throws IOException, InterruptedException;
  }

  byte[] readRange(StoredFile file, long position, int sizeBytes) {
    try (var input = new RandomAccessFile(getPath(file).toFile(), "r")) {
      byte[] bytes = new byte[sizeBytes];
      input.seek(position);
      input.readFully(bytes);
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Path getPath(StoredFile file) {
    return directory.resolve(NAME_PREFIX + file.hash());
  }

  /** Fails unless the copy has the size and the hash of {@code file}. */
  void verifyFile(StoredFile file) throws IOException {
    EntryFileReader.checkSize(getPath(file), file.sizeBytes());
    MessageDigest digest = FileHash.createDigest();
    try (InputStream input = new DigestInputStream(Files.newInputStream(getPath(file)), digest)) {
      input.transferTo(OutputStream.nullOutputStream());
    }
    checkHash(file, digest);
  }

  /**
   * Creates a durable copy of {@code file}, from the first of {@code earlierCopies} that has an
   * intact one, and otherwise from {@code source}. No file is shared by two backups, so that damage
   * affects only one.
   */
  void addFile(StoredFile file, List<CheckpointFiles> earlierCopies, Source source)
      throws IOException, InterruptedException {
    for (CheckpointFiles earlier : earlierCopies) {
      if (Files.exists(earlier.getPath(file)) && tryCopyFile(file, earlier)) {
        return;
      }
    }
    writeFile(file, source);
  }

  /** Deletes what an interrupted backup has copied of an earlier checkpoint. */
  void retainFiles(List<StoredFile> files) throws IOException {
    Set<Path> retainedPaths = files.stream().map(this::getPath).collect(Collectors.toSet());
    try (var paths = Files.newDirectoryStream(directory, NAME_PREFIX + "*")) {
      for (Path path : paths) {
        if (!retainedPaths.contains(path)) {
          Files.delete(path);
        }
      }
    }
  }

  /**
   * Also rewrites a file that an interrupted backup has left in this directory: after a failed
   * fsync, only the page cache may hold it. The open stream keeps the replaced file readable.
   */
  private boolean tryCopyFile(StoredFile file, CheckpointFiles earlier)
      throws InterruptedException {
    try (InputStream input = Files.newInputStream(earlier.getPath(file))) {
      writeFile(file, (_, _, sizeBytes) -> input.readNBytes(sizeBytes));
      return true;
    } catch (IOException _) {
      // If this directory has failed, so does the copy from the cluster.
      return false;
    }
  }

  private void writeFile(StoredFile file, Source source) throws IOException, InterruptedException {
    Files.deleteIfExists(getPath(file));
    MessageDigest digest = FileHash.createDigest();
    try (FileChannel channel = DurableFiles.createFile(getPath(file))) {
      OutputStream output = Channels.newOutputStream(channel);
      for (long position = 0; position < file.sizeBytes(); ) {
        int sizeBytes = (int) Math.min(FileMessage.MAX_READ_BYTES, file.sizeBytes() - position);
        byte[] bytes = source.readRange(file, position, sizeBytes);
        digest.update(bytes);
        output.write(bytes);
        position += sizeBytes;
        if (position % SYNC_INTERVAL_BYTES == 0 || position == file.sizeBytes()) {
          channel.force(/* metaData= */ false);
        }
      }
    }
    checkHash(file, digest);
  }

  private void checkHash(StoredFile file, MessageDigest digest) throws IOException {
    FileHash hash = FileHash.finishDigest(digest);
    if (!hash.equals(file.hash())) {
      throw new IOException("file=" + getPath(file) + " is damaged: it has hash=" + hash);
    }
  }
}
