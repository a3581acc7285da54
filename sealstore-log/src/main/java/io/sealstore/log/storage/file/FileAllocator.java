package io.sealstore.log.storage.file;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.DiskOwner;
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

  private final Environment environment;
  private final DiskOwner owner;
  private final Disk disk;
  private final FileSettings settings;
  private final StateStore state;
  private final FileCatalog catalog;
  private final SpaceMonitor space;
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
      long nextFileNumber) {
    this.environment = context.environment();
    this.owner = DiskOwner.of(context);
    this.disk = disk;
    this.settings = settings;
    this.state = state;
    this.catalog = catalog;
    this.space = space;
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
    space.recordFileSwitch();
    double elapsedSeconds = (environment.getNanoTime() - lastTakeNanos) / 1e9;
    isLogBusy = file.capacityBytes() > MAX_FILLED_BYTES_PER_SECOND * elapsedSeconds;
    lastTakeNanos = environment.getNanoTime();
    return file;
  }

  /** Prepares the file after {@code file}, which was taken last. */
  void prepareSuccessor(EmptyFile file) {
    prepareFile(Math.min(2 * file.capacityBytes(), space.getMaxFileBytes()), () -> {});
  }

  private void prepareFile(long capacityBytes, Runnable onReady) {
    var file = new LogFile(nextFileNumber++, environment.getRandom().nextLong(1, Long.MAX_VALUE));
    LogFile recycledFile = catalog.takeRecyclableFile();
    if (recycledFile != null) {
      recycleCount.increment();
    }
    long minCapacityBytes = recycledFile == null ? capacityBytes : space.getMaxFileBytes();
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> createFile(directory, file, recycledFile),
        sizeBytes ->
            state.updateState(
                old -> old.withFiles(old.files().withUnfinishedFile(file)),
                () -> {
                  // Only a truncated file ends within a block.
                  long allocatedBytes = sizeBytes - sizeBytes % settings.blockBytes();
                  // A recycled file keeps its size, so a lower capacity would waste the rest.
                  var emptyFile =
                      new EmptyFile(
                          file,
                          Math.clamp(allocatedBytes, minCapacityBytes, settings.maxFileBytes()));
                  nextFile = emptyFile;
                  onReady.run();
                  fillChunk(emptyFile, allocatedBytes);
                }));
  }

  private long createFile(Directory directory, LogFile file, @Nullable LogFile recycledFile)
      throws IOException {
    if (recycledFile != null) {
      // The recycled file may have been deleted by mistake, in which case this creates it.
      directory.openFile(recycledFile.getName()).close();
      directory.renameFile(recycledFile.getName(), file.getName());
      directory.deleteFile(recycledFile.getIndexName());
    }
    try (DiskFile handle = directory.openFile(file.getName())) {
      byte[] header = LogFile.createHeaderEnvelope(owner).encode(new LogFile.Header());
      handle.write(ByteBuffer.allocate(LogFile.HEADER_BYTES).put(header).clear(), 0);
      handle.sync();
      directory.sync();
      return handle.getSize();
    }
  }

  private void fillChunk(EmptyFile file, long position) {
    if (!file.equals(nextFile)) {
      return;
    }
    space.setNextFileBytes(Math.min(position, file.capacityBytes()));
    int size = (int) Math.min(zeros.length, file.capacityBytes() - position);
    if (size <= 0 || isLogBusy || !space.hasSurplusSpace()) {
      return;
    }
    isFilling = true;
    space.recordUsage(size);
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
