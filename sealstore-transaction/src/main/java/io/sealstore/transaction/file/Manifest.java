package io.sealstore.transaction.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import io.sealstore.log.disk.IncompatibleDiskException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the files that hold a shard at {@code savepoint}. It is replaced atomically, and only after
 * those files are durable.
 *
 * @param runs oldest first
 * @param verdicts oldest first
 * @param erasedOffset the runs hold no value that was overwritten or deleted through this offset
 */
public record Manifest(
    Savepoint savepoint,
    List<FileInfo> runs,
    FileInfo tables,
    List<VerdictFile> verdicts,
    long erasedOffset) {
  static final String FILE_NAME = Directory.CACHE_PREFIX + "manifest";

  private static final String TEMPORARY_NAME = FILE_NAME + ".new";

  /** Covers all files. Those of another version are deleted, so it needs no upgrade. */
  private static final int FORMAT_VERSION = 1;

  private static final int MAX_BYTES = 64 << 20;

  /** The verdicts between the previous savepoint and the one at {@code lastOffset}. */
  public record VerdictFile(long lastOffset, FileInfo file) {}

  /** Returns null if there is no manifest. */
  static @Nullable Manifest readManifest(Directory directory, DiskOwner owner) throws IOException {
    if (!directory.listFiles().contains(FILE_NAME)) {
      return null;
    }
    try (DiskFile file = directory.openFile(FILE_NAME)) {
      byte[] bytes = new byte[(int) Math.min(file.getSize(), MAX_BYTES)];
      file.read(ByteBuffer.wrap(bytes), 0);
      return createEnvelope(owner)
          .decode(FILE_NAME, bytes)
          .orElseThrow(() -> new IOException("file=" + FILE_NAME + " fails its checksum"));
    } catch (IncompatibleDiskException e) {
      throw new IOException("file=" + FILE_NAME + " is of another node, cluster or version", e);
    }
  }

  void writeManifest(Directory directory, DiskOwner owner) throws IOException {
    directory.deleteFile(TEMPORARY_NAME);
    try (DiskFile file = directory.openFile(TEMPORARY_NAME)) {
      file.write(ByteBuffer.wrap(createEnvelope(owner).encode(this)), 0);
      file.sync();
    }
    directory.sync(); // The entries of the named files must not be lost while the renaming is kept.
    directory.renameFile(TEMPORARY_NAME, FILE_NAME);
    directory.sync();
  }

  /** Returns the files of the tables and of the verdicts, in that order. */
  List<FileInfo> listStateFiles() {
    return Stream.concat(Stream.of(tables), verdicts.stream().map(VerdictFile::file)).toList();
  }

  private static Envelope<Manifest> createEnvelope(DiskOwner owner) {
    return new Envelope<>(Manifest.class, FORMAT_VERSION, owner);
  }
}
