package io.sealstore.transaction.reader;

import io.sealstore.log.disk.Disk;
import io.sealstore.protocol.codec.MalformedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of a reader's files. Those are only a cache, so a failure is an ordinary result.
 */
final class CacheDisk {
  private final Disk disk;

  CacheDisk(Disk disk) {
    this.disk = disk;
  }

  /** Passes the result of {@code task} to {@code onSuccess}, or its error to {@code onFailure}. */
  <T extends @Nullable Object> void submitTask(
      Disk.Queue queue, Disk.Task<T> task, Consumer<T> onSuccess, Consumer<String> onFailure) {
    disk.<Runnable>submit(
        queue,
        directory -> {
          try {
            T result = task.run(directory);
            return () -> onSuccess.accept(result);
          } catch (IOException | UncheckedIOException | MalformedDataException e) {
            return () -> onFailure.accept(String.valueOf(e.getMessage()));
          }
        },
        Runnable::run);
  }
}
