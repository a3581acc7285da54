package io.sealstore.log.storage.file;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.OutOfSpaceException;
import io.sealstore.log.disk.ReserveFiles;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the next log file in the background. An fsync over written blocks needs no commit of the
 * file system's journal, so the file is a recycled one or is filled with zeros. Capacities double,
 * which keeps the zeros proportional to the log.
 */
final class FileAllocator {
  /** Filling pauses this many times as long as a chunk took, so it yields to a busy log. */
  private static final int PAUSE_FACTOR = 3;

  /**
   * Zeros double the bytes written, so a log that grows faster than this appends instead. The pause
   * cannot replace this limit: a virtual disk takes a burst at full speed, and throttles later.
   */
  private static final double MAX_FILLED_BYTES_PER_SECOND = 64 << 20;

  /** A durable, listed log file without records, and the size at which it counts as full. */
  record EmptyFile(LogFile file, long capacityBytes) {}

  private record CreatedFile(FilePool.Source source, long sizeBytes) {}

  private final Environment environment;
  private final DiskOwner owner;
  private final Disk disk;
  private final FileSettings settings;
  private final StateStore state;
  private final FileCatalog catalog;
  private final SpaceMonitor space;
  private final FilePool pool;
  private final byte[] zeros;
  private final Counter recycleCount;
  private final Counter zeroBytes;
  private long nextFileNumber;
  private @Nullable EmptyFile nextFile;
  private boolean isFilling;
  private boolean isLogBusy;
  private long lastTakeNanos;

  FileAllocator(
      NodeContext context,
      Disk disk,
      FileSettings settings,
      StateStore state,
      FileCatalog catalog,
      SpaceMonitor space,
      FilePool pool,
      long nextFileNumber) {
    this.environment = context.environment();
    this.owner = DiskOwner.of(context);
    this.disk = disk;
    this.settings = settings;
    this.state = state;
    this.catalog = catalog;
    this.space = space;
    this.pool = pool;
    this.nextFileNumber = nextFileNumber;
    this.zeros = new byte[settings.chunkBytes()];
    this.recycleCount =
        environment.getMetrics().getCounter("storage_recycled_files", "Log files that were reused");
    this.zeroBytes =
        environment.getMetrics().getCounter("storage_zeroed_bytes", "Bytes of preallocation");
  }

  /** Prepares the first file, and runs {@code onReady} when {@link #takeFile} can return it. */
  void start(Runnable onReady) {
    prepareFile(settings.minFileBytes(), onReady);
  }

  /** Returns the next file, however far it is filled, or null while a task writes to it. */
  @Nullable EmptyFile takeFile() {
    EmptyFile file = nextFile;
    if (file == null || isFilling) {
      return null;
    }
    nextFile = null;

    double elapsedSeconds = (environment.getNanoTime() - lastTakeNanos) / 1e9;
    isLogBusy = file.capacityBytes() > MAX_FILLED_BYTES_PER_SECOND * elapsedSeconds;
    lastTakeNanos = environment.getNanoTime();
    return file;
  }

  /** Returns a number above those of all files so far, including one that is being created. */
  long getNextFileNumber() {
    return nextFileNumber;
  }

  /** Prepares the file after {@code file}, which was taken last. */
  void prepareSuccessor(EmptyFile file) {
    prepareFile(Math.min(2 * file.capacityBytes(), space.getMaxFileBytes()), () -> {});
  }

  private void prepareFile(long capacityBytes, Runnable onReady) {
    var file = new LogFile(nextFileNumber++, environment.getRandom().nextLong(1, Long.MAX_VALUE));
    catalog.expectOpenFile();
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> createFile(directory, file, capacityBytes),
        created -> {
          catalog.addOpenFile(file, created.sizeBytes());
          recycleCount.add(created.source() == FilePool.Source.TRIMMED ? 1 : 0);
          state.updateState(
              old -> old.withFiles(old.files().withUnfinishedFile(file)),
              () -> offerFile(file, created, onReady));
        });
  }

  private void offerFile(LogFile file, CreatedFile created, Runnable onReady) {
    long allocatedBytes = created.sizeBytes() - created.sizeBytes() % settings.blockBytes();
    var emptyFile = new EmptyFile(file, Math.max(allocatedBytes, settings.minFileBytes()));
    nextFile = emptyFile;
    onReady.run();
    if (created.source() == FilePool.Source.BLANK) {
      fillChunk(emptyFile, LogFile.HEADER_BYTES);
    }
  }

  private CreatedFile createFile(Directory directory, LogFile file, long capacityBytes)
      throws IOException {
    FilePool.Source source = pool.takeFile(directory, file.getName(), capacityBytes);
    byte[] header = LogFile.createHeaderEnvelope(owner).encode(new LogFile.Header());
    ReserveFiles.runWrite(
        directory,
        () -> {
          try (DiskFile handle = directory.openFile(file.getName())) {
            handle.write(ByteBuffer.allocate(LogFile.HEADER_BYTES).put(header).clear(), 0);
            handle.sync();
          }
        });
    directory.sync();
    try (DiskFile handle = directory.openFile(file.getName())) {
      return new CreatedFile(source, handle.getSize());
    }
  }

  private void fillChunk(EmptyFile file, long position) {
    if (!file.equals(nextFile)) {
      return;
    }

    int size = (int) Math.min(zeros.length, file.capacityBytes() - position);
    if (size <= 0 || isLogBusy) {
      return;
    }
    isFilling = true;

    zeroBytes.add(size);
    long startNanos = environment.getNanoTime();
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> {
          try (DiskFile handle = directory.openFileForBlockWrites(file.file().getName())) {
            handle.write(ByteBuffer.wrap(zeros, 0, size), position);
            // The zeros need not be durable; the sync only spares the first group the metadata.
            if (position + size == file.capacityBytes()) {
              handle.sync();
            }
          } catch (OutOfSpaceException _) {
            // A file system that copies on write gains nothing from zeros.
            return file.capacityBytes();
          }
          return position + size;
        },
        endPosition -> {
          isFilling = false;
          long pauseNanos = PAUSE_FACTOR * (environment.getNanoTime() - startNanos);
          environment.schedule(pauseNanos, () -> fillChunk(file, endPosition));
        });
  }
}
