package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runProcess;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.inspect.LogEntry;
import io.sealstore.client.inspect.LogInspector;
import io.sealstore.tools.local.LocalTopology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * What an archive of released formats must contain. The archive holds this record, the data
 * directories of a stopped cluster in {@code data}, and a backup of its last state in {@code
 * backup}.
 *
 * @param records by the result of {@link #formatKey}
 * @param counters by partition key
 * @param positionsByTransactionId commits before and after the checkpoint
 * @param idempotencyKeys each is its own fingerprint and stored result; version 1 has none
 * @param listedTextsByCommand what {@code COMMAND list --json} must contain, from version 4 on
 * @param entries all offsets from {@code firstOffset} through {@code lastOffset} but the no-ops
 */
record FormatSample(
    String clusterId,
    Map<String, StoredValue> records,
    Map<String, Long> counters,
    Map<String, Long> positionsByTransactionId,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> idempotencyKeys,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, String> listedTextsByCommand,
    String abortedTransactionId,
    long firstOffset,
    long lastOffset,
    List<String> entries) {
  static final String TABLE = "sample";
  private static final String FILE_NAME = "expected.json";

  record StoredValue(String hexValue, long version, @Nullable Instant expiryTime) {
    static StoredValue of(byte[] value, long version, @Nullable Instant expiryTime) {
      return new StoredValue(HexFormat.of().formatHex(value), version, expiryTime);
    }
  }

  static TransactionOptions createIdempotentOptions(String idempotencyKey) {
    return TransactionOptions.DEFAULT.withIdempotencyKey(
        IdempotencyKey.of(idempotencyKey)
            .withLifetime(Limits.MAX_TIME_TO_LIVE)
            .withFingerprint(idempotencyKey));
  }

  /** Lets the feed {@code name} release the whole log. */
  static void acknowledgeFeed(ProcessCluster cluster, String name) {
    try (var client = cluster.connectClient()) {
      client.openNamedFeed(name).acknowledge(client.fetchLatestPosition());
    }
  }

  /** Gateways store nothing, so their count is free. */
  static LocalTopology createTopology(int gatewayCount) {
    return new LocalTopology(
        /* basePort= */ 1,
        /* tolerance= */ 1,
        /* stripeCount= */ 2,
        /* spareCount= */ 0,
        /* shardCount= */ 2,
        /* readerReplicaCount= */ 1,
        gatewayCount);
  }

  static FormatSample extractArchive(String formatVersion, Path directory) throws Exception {
    String archive = "src/test/resources/formats/version-" + formatVersion + ".tar.gz";
    runTar("-xzf", archive, "-C", directory.toString());
    return JsonMapper.shared().readValue(directory.resolve(FILE_NAME), FormatSample.class);
  }

  /** Returns the stopped cluster of the archive that was extracted to {@code directory}. */
  ProcessCluster createCluster(Path directory) throws IOException {
    LocalTopology topology = createTopology(/* gatewayCount= */ 1);
    var cluster = new ProcessCluster(directory, topology);
    topology
        .withBasePort(cluster.getBasePort())
        .createConfig(clusterId)
        .save(cluster.getClusterFile());
    return cluster;
  }

  void writeArchive(Path directory, Path archive) throws Exception {
    JsonMapper.shared()
        .writerWithDefaultPrettyPrinter()
        .writeValue(directory.resolve(FILE_NAME), this);
    runTar(
        "--owner=0",
        "--group=0",
        "--numeric-owner",
        "-czf",
        archive.toString(),
        "-C",
        directory.toString(),
        FILE_NAME,
        "data",
        "backup");
  }

  static String formatKey(Key key) {
    HexFormat hex = HexFormat.of();
    return hex.formatHex(key.getPartitionKeyBytes()) + "/" + hex.formatHex(key.getSortKeyBytes());
  }

  static Map<String, StoredValue> readRecords(SealstoreClient client) {
    Map<String, StoredValue> records = new TreeMap<>();
    client.scanTable(
        TABLE,
        page -> {
          for (VersionedRecord record : page) {
            records.put(
                formatKey(record.key()),
                StoredValue.of(record.value(), record.version(), record.expiryTime().orElse(null)));
          }
        });
    return records;
  }

  /** A restore gives every record a new version. */
  static Map<String, StoredValue> removeVersions(Map<String, StoredValue> records) {
    Map<String, StoredValue> values = new TreeMap<>();
    records.forEach((key, value) ->
        values.put(key, new StoredValue(value.hexValue(), /* version= */ 0, value.expiryTime())));
    return values;
  }

  static List<LogEntry> readLog(ProcessCluster cluster, long firstOffset, long lastOffset)
      throws IOException {
    try (var inspector = new LogInspector(ClientConfig.load(cluster.getClusterFile()))) {
      var from = new Position(Position.pack(firstOffset, 0));
      return inspector.readLog(null, from, (int) (lastOffset - firstOffset + 1));
    }
  }

  static List<String> formatEntries(List<LogEntry> entries) {
    return entries.stream()
        .filter(entry -> !entry.kind().equals(LogEntry.NO_OP))
        .map(entry ->
            "%d %d %s %.16s"
                .formatted(entry.offset(), entry.epoch(), entry.kind(), entry.entryDigest()))
        .toList();
  }

  private static void runTar(String... arguments) throws Exception {
    var builder = new ProcessBuilder("tar");
    builder.command().addAll(List.of(arguments));
    runProcess(builder).assertSuccess();
  }
}
