package io.sealstore.tools.bulk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.sealstore.Position;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.VersionedRecord;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Writes one snapshot of a table to a JSON Lines file, which appears only when it is complete. */
public final class TableExport {
  /** Pages are encoded in parallel with the scan, whose snapshot expires under heavy writes. */
  private static final int MAX_PENDING_PAGES = 8;

  /** Reads one snapshot of a table. */
  @FunctionalInterface
  public interface Source {
    /** Passes every record to {@code pageHandler} once, and returns the snapshot's position. */
    Position readTable(String table, Consumer<List<VersionedRecord>> pageHandler)
        throws IOException, InterruptedException;
  }

  /** A change feed that starts after {@code position} continues the export. */
  public record Result(long recordCount, long position) {}

  private final Progress progress;
  private final Queue<CompletableFuture<byte[]>> pendingPages = new ArrayDeque<>();
  private long recordCount;

  private TableExport(Progress progress) {
    this.progress = progress;
  }

  /** Exports {@code table}, which may be the table of a {@linkplain Key#isCounter counter key}. */
  public static Result exportTable(Source source, String table, Path file, Progress progress)
      throws IOException, InterruptedException {
    return new TableExport(progress).writeFile(source, table, file);
  }

  /**
   * Exports from {@code scan}, and starts again with {@code log} if the scan's snapshot expires.
   */
  public static Result exportWithFallback(
      Source scan, Source log, String table, Path file, Progress progress)
      throws IOException, InterruptedException {
    try {
      return exportTable(scan, table, file, progress);
    } catch (NotAppliedException e) {
      if (e.getReason() != NotAppliedException.Reason.SNAPSHOT_TOO_OLD) {
        throw e;
      }
    }
    progress.printLine("The scan's snapshot expired; starting again with --from-log");
    return exportTable(log, table, file, progress);
  }

  private Result writeFile(Source source, String table, Path file)
      throws IOException, InterruptedException {
    if (Files.exists(file)) {
      throw new IOException("file=" + file + " already exists");
    }
    Path partialFile = Path.of(file + "." + ProcessHandle.current().pid() + ".partial");
    // A signal ends the process without running the finally block.
    partialFile.toFile().deleteOnExit();
    try (FileChannel channel = FileChannel.open(partialFile, CREATE_NEW, WRITE)) {
      OutputStream output = Channels.newOutputStream(channel);
      Position position = source.readTable(table, page -> addPage(page, output));
      writePages(output, 0);
      channel.force(/* metaData= */ false);
      Files.move(partialFile, file);
      return new Result(recordCount, position.value());
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  private void addPage(List<VersionedRecord> page, OutputStream output) {
    pendingPages.add(
        CompletableFuture.supplyAsync(
            () -> JsonLinesWriter.encodeRecords(page), Thread::startVirtualThread));
    recordCount += page.size();
    writePages(output, MAX_PENDING_PAGES);
    if (progress.isDue()) {
      progress.printLine("Exporting: %,d records".formatted(recordCount));
    }
  }

  private void writePages(OutputStream output, int remainingCount) {
    try {
      while (pendingPages.size() > remainingCount) {
        output.write(pendingPages.remove().join());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
