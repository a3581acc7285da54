package io.sealstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.Transaction;
import io.sealstore.client.VersionedRecord;
import io.sealstore.transport.security.Access;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sealstore get}, {@code put}, {@code delete} and {@code scan}: one transaction each. */
final class RecordCommands {
  private RecordCommands() {}

  /** The JSON form of a record. {@code value} is lossy unless the bytes are UTF-8. */
  record JsonRecord(String sortKey, String value, String valueBase64, long version) {
    static JsonRecord create(VersionedRecord record) {
      return new JsonRecord(
          record.key().getSortKey(),
          new String(record.value(), UTF_8),
          Base64.getEncoder().encodeToString(record.value()),
          record.version());
    }
  }

  /** The arguments that name a cluster and a key. */
  abstract static class KeyCommand implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin OutputOption output;

    @Parameters(index = "0", paramLabel = "TABLE")
    String table;

    @Parameters(index = "1", paramLabel = "PARTITION_KEY")
    String partitionKey;

    @Option(names = "--sort-key", paramLabel = "K", description = "Sort key (default: empty).")
    String sortKey = "";

    abstract Access getRequiredAccess();

    abstract void runOperation(SealstoreClient client, Key key) throws IOException;

    @Override
    public final Integer call() throws IOException {
      config.runWithClient(
          getRequiredAccess(),
          client -> runOperation(client, Key.of(table, partitionKey, sortKey)));
      return ExitCode.OK;
    }

    final void commitWrite(SealstoreClient client, Consumer<Transaction> writer) {
      Position position =
          client
              .runTransaction(transaction -> {
                writer.accept(transaction);
                return true;
              })
              .position();
      output.printResult(Map.of("position", position.value()), "Committed at " + position + ".");
    }
  }

  @Command(name = "get", description = "Print the value of a record, or fail if it is absent.")
  static final class Get extends KeyCommand {
    @Override
    Access getRequiredAccess() {
      return Access.READ_ONLY;
    }

    @Override
    void runOperation(SealstoreClient client, Key key) {
      VersionedRecord record =
          client
              .runReadOnly(transaction -> transaction.getRecord(key))
              .value()
              .orElseThrow(() -> new NoSuchElementException("key=" + key + " was not found"));
      if (output.isJson) {
        OutputOption.printJson(JsonRecord.create(record));
      } else {
        System.out.writeBytes(record.value());
        System.out.println();
      }
    }
  }

  @Command(name = "put", description = "Create or replace a record.")
  static final class Put extends KeyCommand {
    @ArgGroup(multiplicity = "1")
    ValueSource source;

    static final class ValueSource {
      @Option(names = "--value", paramLabel = "V", description = "Value, stored as UTF-8.")
      @Nullable String text;

      @Option(
          names = "--value-file",
          paramLabel = "FILE",
          description = "File with the value, or - for standard input.")
      @Nullable Path file;

      byte[] readValue() throws IOException {
        if (file == null) {
          return Objects.requireNonNull(text).getBytes(UTF_8);
        }
        // A pipe or a device has no size that could be checked first.
        try (InputStream input =
            file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
          byte[] value = input.readNBytes(Limits.MAX_VALUE_BYTES);
          if (input.read() >= 0) {
            throw new IllegalArgumentException(
                "file=" + file + " exceeds the limit of " + Limits.MAX_VALUE_BYTES + " bytes");
          }
          return value;
        }
      }
    }

    @Override
    Access getRequiredAccess() {
      return Access.READ_WRITE;
    }

    @Override
    void runOperation(SealstoreClient client, Key key) throws IOException {
      byte[] value = source.readValue();
      commitWrite(client, transaction -> transaction.put(key, value));
    }
  }

  @Command(name = "delete", description = "Delete a record if it exists.")
  static final class Delete extends KeyCommand {
    @Override
    Access getRequiredAccess() {
      return Access.READ_WRITE;
    }

    @Override
    void runOperation(SealstoreClient client, Key key) {
      commitWrite(client, transaction -> transaction.delete(key));
    }
  }

  @Command(name = "scan", description = "Print the records of a partition from --sort-key on.")
  static final class Scan extends KeyCommand {
    @Option(names = "--limit", paramLabel = "N", description = "Maximum number of records.")
    int limit = Integer.MAX_VALUE;

    @Override
    Access getRequiredAccess() {
      return Access.READ_ONLY;
    }

    @Override
    void runOperation(SealstoreClient client, Key key) throws IOException {
      ScanQuery query = ScanQuery.ofPartition(key).withRange(sortKey, "").withLimit(limit);
      List<VersionedRecord> records =
          client.runReadOnly(transaction -> transaction.scan(query)).value().records();
      if (output.isJson) {
        OutputOption.printJson(
            Map.of("records", records.stream().map(JsonRecord::create).toList()));
        return;
      }
      var lines = new BufferedOutputStream(System.out);
      for (VersionedRecord record : records) {
        lines.write(record.key().getSortKeyBytes());
        lines.write('\t');
        lines.write(record.value());
        lines.write('\n');
      }
      lines.flush();
    }
  }
}
