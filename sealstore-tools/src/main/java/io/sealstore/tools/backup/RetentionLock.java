package io.sealstore.tools.backup;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.sealstore.tools.files.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Excludes the deletion of a series' generations while other processes read them. */
final class RetentionLock {
  private final Path file;

  RetentionLock(Path seriesDirectory) {
    this.file = seriesDirectory.resolve("retention.lock");
  }

  void createFile() throws IOException {
    if (!Files.exists(file)) {
      DurableFiles.createFile(file).close();
    }
  }

  /**
   * Waits for a running deletion. Only a series has the file, and a reader may lack write access.
   */
  Closeable lockShared() throws IOException {
    if (!Files.exists(file)) {
      return () -> {};
    }
    FileChannel channel = FileChannel.open(file, READ);
    try {
      var _ = channel.lock(0, Long.MAX_VALUE, /* shared= */ true);
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Returns null while a process has a shared lock. */
  @Nullable Closeable tryLockExclusively() throws IOException {
    createFile();
    FileChannel channel = FileChannel.open(file, WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      return null;
    }
    return channel;
  }
}
