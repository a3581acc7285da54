package io.sealstore.tools.bulk;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.OutcomeUnknownException;
import java.io.InputStream;
import java.util.concurrent.CompletionException;

/** Writes the records of a JSON Lines stream. An import is not atomic, but can be repeated. */
public final class TableImport {
  private static final int PROGRESS_RECORD_COUNT = 1024;
  private static final long MAX_GROUPED_BYTES =
      Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 4);

  private TableImport() {}

  /** Returns the number of records. At an invalid one, it commits those before it and throws. */
  public static long importRecords(ClientConfig config, InputStream input, Progress progress) {
    long recordCount = 0;
    try (var reader = new JsonLinesReader(input);
        var writer = new BulkWriter(config, (_, _) -> {})) {
      var grouper = new PartitionGrouper(MAX_GROUPED_BYTES, writer::addRecord);
      try {
        for (BulkRecord record = reader.readRecord();
            record != null;
            record = reader.readRecord()) {
          grouper.addRecord(record);
          if (++recordCount % PROGRESS_RECORD_COUNT == 0 && progress.isDue()) {
            progress.printLine("Importing: %,d records".formatted(recordCount));
          }
        }
      } catch (IllegalArgumentException e) {
        grouper.flushGroups();
        writer.finishWrites();
        throw new IllegalArgumentException(
            e.getMessage() + "; imported only the recordCount=" + recordCount + " before it", e);
      }
      grouper.flushGroups();
      writer.finishWrites();
    } catch (CompletionException e) {
      Throwable cause = requireNonNullElse(e.getCause(), e);
      // The id of one batch would suggest that its outcome is that of the import.
      throw new IncompleteImportException(
          cause instanceof OutcomeUnknownException
              ? "a commit got no verdict"
              : String.valueOf(cause.getMessage()),
          cause);
    }
    return recordCount;
  }
}
