package io.sealstore.tools.backup;

import io.sealstore.protocol.log.Entries;
import io.sealstore.tools.files.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes log entries to a file of a backup. After a failed write or sync, every later sync fails.
 *
 * <pre>
 * frame = i64 offset, u32 entrySize, u32 crc32c of backupId, offset and entry, entry
 * </pre>
 */
final class EntryFileWriter implements Closeable {
  static final int PREFIX_BYTES = Long.BYTES + 2 * Integer.BYTES;
  private static final int BUFFER_BYTES = 1 << 20;

  /** A large backlog of dirty pages would delay the fsync of a node that shares the disk. */
  private static final long SYNC_INTERVAL_BYTES = 32 << 20;

  @FunctionalInterface
  private interface Write {
    void run() throws IOException;
  }

  private final long backupId;
  private final FileChannel channel;
  private final OutputStream output;
  private CompletableFuture<?> lastSync = CompletableFuture.completedFuture(true);
  private long nextSyncBytes = SYNC_INTERVAL_BYTES;
  private long sizeBytes;
  private @Nullable IOException failure;

  EntryFileWriter(Path file, long backupId) throws IOException {
    this(replaceFile(file), UnaryOperator.identity(), backupId);
  }

  /** {@code filter} wraps the stream that writes to {@code channel}. */
  EntryFileWriter(FileChannel channel, UnaryOperator<OutputStream> filter, long backupId) {
    this.backupId = backupId;
    this.channel = channel;
    this.output =
        new BufferedOutputStream(filter.apply(Channels.newOutputStream(channel)), BUFFER_BYTES);
  }

  private static FileChannel replaceFile(Path file) throws IOException {
    Files.deleteIfExists(file); // An interrupted run may have left it.
    return DurableFiles.createFile(file);
  }

  static int computeChecksum(long backupId, long offset, byte[] entry) {
    var checksum = new CRC32C();
    checksum.update(
        Entries.wrap(new byte[2 * Long.BYTES]).putLong(backupId).putLong(offset).flip());
    checksum.update(entry);
    return (int) checksum.getValue();
  }

  synchronized void writeEntry(long offset, byte[] entry) throws IOException {
    ByteBuffer prefix = Entries.wrap(new byte[PREFIX_BYTES]);
    prefix.putLong(offset).putInt(entry.length).putInt(computeChecksum(backupId, offset, entry));
    runWrite(() -> {
      output.write(prefix.array());
      output.write(entry);
    });
    sizeBytes += PREFIX_BYTES + entry.length;
    if (sizeBytes >= nextSyncBytes) {
      waitForSync(lastSync);
      var _ = startSync();
    }
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  /** Makes the entries so far durable, while another thread may write more. */
  void syncFile() throws IOException {
    CompletableFuture<?> sync;
    synchronized (this) {
      runWrite(output::flush);
      sync = startSync();
    }
    waitForSync(sync);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** A failed write may have stored a part of the buffer, which a second one would repeat. */
  private void runWrite(Write write) throws IOException {
    if (failure != null) {
      throw new IOException(failure.getMessage(), failure);
    }
    try {
      write.run();
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  private static void waitForSync(CompletableFuture<?> sync) throws IOException {
    try {
      sync.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof UncheckedIOException cause
          ? cause.getCause()
          : new IOException(e);
    }
  }

  /** Each sync follows the previous one, and so fails if any earlier one has. */
  private CompletableFuture<?> startSync() {
    nextSyncBytes = sizeBytes + SYNC_INTERVAL_BYTES;
    lastSync =
        lastSync.thenRunAsync(
            () -> {
              try {
                channel.force(/* metaData= */ false);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            Thread::startVirtualThread);
    return lastSync;
  }
}
