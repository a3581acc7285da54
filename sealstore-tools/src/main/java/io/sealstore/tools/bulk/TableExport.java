package io.sealstore.tools.bulk;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.tools.files.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Writes one snapshot of a table to a JSON Lines file, which appears only when it is complete. */
public final class TableExport {
  /** As in an import, the timeout of each request outlasts a restart of a shard's readers. */
  public static final TransactionOptions SCAN_OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMinutes(1));

  /** Pages are encoded in parallel with the scan, whose snapshot expires under heavy writes. */
  private static final int MAX_PENDING_PAGES = 8;

  /**
   * Reads one snapshot of tables, which may be those of {@linkplain Key#isCounter counter keys}.
   */
  @FunctionalInterface
  public interface Source {
    /** Passes every record to {@code pageHandler} once, and returns the snapshot's position. */
    Position readTables(List<String> tables, Consumer<List<VersionedRecord>> pageHandler)
        throws IOException, InterruptedException;
  }

  /** What to export: the records of {@code table}, its counters, or both. */
  public record Selection(
      String table, boolean hasRecords, boolean hasCounters, boolean mayBeEmpty) {
    private List<String> listScannedTables() {
      Key key = Key.of(table, "");
      return Stream.of(key, key.toCounterKey())
          .filter(candidate -> candidate.isCounter() ? hasCounters : hasRecords)
          .map(Key::getTable)
          .toList();
    }
  }

  /**
   * A change feed that starts after {@code position} continues the export.
   *
   * @param recordCount the number of lines, including those of counters
   */
  public record Result(long recordCount, long counterCount, long position) {}

  private final Progress progress;
  private final Queue<CompletableFuture<byte[]>> pendingPages = new ArrayDeque<>();
  private long recordCount;
  private long counterCount;

  private TableExport(Progress progress) {
    this.progress = progress;
  }

  public static Result exportTable(Source source, Selection selection, Path file, Progress progress)
      throws IOException, InterruptedException {
    return new TableExport(progress).writeFile(source, selection, file);
  }

  /**
   * Exports from {@code scan}, and starts again with {@code log} if the scan's snapshot expires.
   */
  public static Result exportWithFallback(
      Source scan, Source log, Selection selection, Path file, Progress progress)
      throws IOException, InterruptedException {
    try {
      return exportTable(scan, selection, file, progress);
    } catch (NotAppliedException e) {
      if (e.getReason() != NotAppliedException.Reason.SNAPSHOT_TOO_OLD) {
        throw e;
      }
    }
    progress.printLine("The scan's snapshot expired; starting again with --from-log");
    return exportTable(log, selection, file, progress);
  }

  private Result writeFile(Source source, Selection selection, Path file)
      throws IOException, InterruptedException {
    return DurableFiles.writeNewFile(
        file,
        output -> {
          Position position =
              source.readTables(selection.listScannedTables(), page -> addPage(page, output));
          if (recordCount == 0 && !selection.mayBeEmpty()) {
            // Tables are not declared, so a misspelled name is an empty table.
            throw new IllegalArgumentException(
                "table=\"%s\" has nothing to export; check its name, or pass --allow-empty"
                    .formatted(selection.table()));
          }
          writePages(output, 0);
          return new Result(recordCount, counterCount, position.value());
        });
  }

  private void addPage(List<VersionedRecord> page, OutputStream output) {
    pendingPages.add(
        CompletableFuture.supplyAsync(
            () -> JsonLinesWriter.encodeRecords(page), Thread::startVirtualThread));
    recordCount += page.size();
    counterCount += page.stream().filter(record -> record.key().isCounter()).count();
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
