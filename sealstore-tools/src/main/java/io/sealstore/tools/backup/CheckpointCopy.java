package io.sealstore.tools.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.protocol.log.StoredFile;
import io.sealstore.tools.bulk.Progress;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Copies the files of a checkpoint into a backup, on its own threads and beside the log. */
final class CheckpointCopy implements AutoCloseable {
  /** Each has one read in flight. */
  private static final int THREAD_COUNT = 8;

  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private final AtomicLong remainingBytes = new AtomicLong();

  /** Starts the copy. {@code onEnd} runs once it needs {@code source} no more. */
  void startCopy(
      List<StoredFile> files,
      CheckpointFiles target,
      List<CheckpointFiles> earlierCopies,
      CheckpointFiles.Source source,
      Runnable onEnd) {
    var _ = result.whenComplete((_, _) -> onEnd.run());
    var remainingCount = new AtomicInteger(files.size());
    remainingBytes.set(files.stream().mapToLong(StoredFile::sizeBytes).sum());
    if (files.isEmpty()) {
      result.complete(true);
    }
    for (StoredFile file : files) {
      executor.execute(() -> {
        try {
          if (!result.isDone()) {
            target.addFile(file, earlierCopies, source);
            remainingBytes.addAndGet(-file.sizeBytes());
            if (remainingCount.decrementAndGet() == 0) {
              result.complete(true);
            }
          }
        } catch (IOException | InterruptedException | RuntimeException | Error e) {
          result.completeExceptionally(e);
        }
      });
    }
  }

  /** Returns whether all files are durable. Throws the failure of the copy, if it has one. */
  boolean isComplete() throws IOException, InterruptedException {
    return waitForResult(/* timeoutSeconds= */ 0);
  }

  void waitUntilComplete(Progress progress) throws IOException, InterruptedException {
    while (!waitForResult(/* timeoutSeconds= */ 1)) {
      progress.printLine(
          "Copying the checkpoint: %,d MB to go".formatted(remainingBytes.get() / 1_000_000));
    }
  }

  /** Returns when no thread writes to the backup. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private boolean waitForResult(long timeoutSeconds) throws IOException, InterruptedException {
    try {
      return result.get(timeoutSeconds, SECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (TimeoutException _) {
      return false;
    }
  }
}
