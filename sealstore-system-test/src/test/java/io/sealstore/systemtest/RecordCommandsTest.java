package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Valid and invalid requests to one cluster without faults. */
class RecordCommandsTest {
  @TempDir static Path directory;
  private static ProcessCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = ProcessCluster.startCluster(directory, /* tolerance= */ 0);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void putsGetsScansAndDeletes() throws Exception {
    cluster
        .runSubcommand("put", "seat", "event", "--sort-key=b", "--value", "@held")
        .assertSuccess();
    cluster.runSubcommand("put", "seat", "event", "--sort-key=a", "--value=free").assertSuccess();

    assertThat(cluster.runSubcommand("get", "seat", "event", "--sort-key=b").assertSuccess())
        .isEqualTo("@held\n");
    assertThat(cluster.runSubcommand("scan", "seat", "event").assertSuccess())
        .isEqualTo("a\tfree\nb\t@held\n");

    cluster.runSubcommand("delete", "seat", "event", "--sort-key=a").assertSuccess();

    cluster.runSubcommand("get", "seat", "event", "--sort-key=a").assertFailure("not found");
    JsonNode scan = cluster.runSubcommand("scan", "seat", "event", "--json").parseJson();
    assertThat(scan.findValuesAsString("sortKey")).containsExactly("b");
  }

  @Test
  void acceptsValueAtTheLimitAndRejectsLargerOne() throws Exception {
    String value = "v".repeat(Limits.MAX_VALUE_BYTES);
    Path file = Files.writeString(directory.resolve("value"), value);
    cluster.runSubcommand("put", "blob", "key", "--value-file", file).assertSuccess();

    Files.writeString(file, value + "v");
    cluster
        .runSubcommand("put", "blob", "key", "--value-file", file)
        .assertFailure("file=" + file, "limit of " + Limits.MAX_VALUE_BYTES);

    assertThat(cluster.runSubcommand("get", "blob", "key").assertSuccess()).isEqualTo(value + "\n");
  }

  @Test
  void storesUtf8ArgumentsUnderAsciiLocale() throws Exception {
    runShell("put city $'Z\\xc3\\xbcrich' --value $'\\xc3\\x9f'").assertSuccess();
    runShell("put city $'Z\\xfcrich' --value x").assertFailure("is not UTF-8");

    try (var client = cluster.connectClient()) {
      Key key = Key.of("city", "Zürich");
      assertThat(client.runReadOnly(transaction -> transaction.get(key)).value())
          .contains("ß".getBytes(UTF_8));
    }
  }

  @Test
  void readsValueFromStandardInputUpToTheLimit() throws Exception {
    runShell("put blob piped --value-file - <<<text").assertSuccess();
    runShell("put blob piped --value-file - </dev/zero").assertFailure("exceeds the limit");

    assertThat(cluster.runSubcommand("get", "blob", "piped").assertSuccess()).isEqualTo("text\n\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"get output key", "scan output key --json", "status", "log verify"})
  void failsIfStandardOutputCannotBeWritten(String arguments) throws Exception {
    cluster.runSubcommand("put", "output", "key", "--value=value").assertSuccess();

    // The descriptor is open only for reading.
    runShell(arguments + " 1</dev/null").assertFailure("standard output could not be written");
  }

  @Test
  void exitsWithOwnCodeIfOutputOfCommittedPutIsLost() throws Exception {
    assertThat(runShell("put output lost --value=sold 1</dev/null").exitCode()).isEqualTo(4);

    assertThat(cluster.runSubcommand("get", "output", "lost").assertSuccess()).isEqualTo("sold\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-hQ7x9Zk", "-VQ7x9Zk", "-h", "--version", "--json", "--"})
  void acceptsTextWithDashOnlyWhereItIsUnambiguous(String text) throws Exception {
    assertThat(cluster.runSubcommand("put", "dash", text, "--value=paid").exitCode()).isEqualTo(2);
    assertThat(cluster.runSubcommand("delete", "dash", text).exitCode()).isEqualTo(2);

    cluster
        .runSubcommand("put", "--sort-key=" + text, "--value=" + text, "--", "dash", text)
        .assertSuccess();

    try (var client = cluster.connectClient()) {
      assertThat(client.runReadOnly(tx -> tx.get(Key.of("dash", text, text))).value())
          .contains(text.getBytes(UTF_8));
    }
  }

  @Test
  void printsNoJsonErrorForKeyThatEqualsOption() throws Exception {
    CommandResult result = cluster.runSubcommand("get", "--", "absent", "--json");

    assertThat(result.exitCode()).isOne();
    assertThat(result.output()).isEmpty();
  }

  /** A shell omits an empty variable without quotes. */
  @Test
  void rejectsOptionInPlaceOfOmittedValue() throws Exception {
    assertThat(cluster.runSubcommand("put", "dash", "key", "--value", "--json").exitCode())
        .isEqualTo(2);
  }

  /**
   * The limit of the file size has the effect of a full disk on the installation's class archive.
   */
  @Test
  void reportsCommitAlthoughClassArchiveCannotBeWritten(@TempDir Path installation)
      throws Exception {
    String script =
        """
        set -e
        root=${0%/bin/sealstore}
        cp -r "$root/bin" "$root/sealstore-cli/target/lib" "$2"
        (cd "$2/lib" && echo *.jar >jars.txt)
        trap '' XFSZ
        ulimit -f 2048
        "$2/bin/sealstore" put --config "$1" --json archive key --value=sold
        """;
    CommandResult result =
        CommandResult.runProcess(
            new ProcessBuilder(
                "bash",
                "-c",
                script,
                System.getProperty("sealstore.launcher"),
                cluster.getClusterFile().toString(),
                installation.toString()));

    assertThat(result.assertSuccess()).matches("\\{\"position\":\\d+}\n");
  }

  @Test
  void printsHelp() throws Exception {
    assertThat(CommandResult.runCommand().assertSuccess()).contains("Commands:");
    assertThat(CommandResult.runCommand("help", "put").assertSuccess()).contains("--value-file");
  }

  @Test
  void rejectsInvalidArguments() throws Exception {
    cluster.runSubcommand("import", "--from=absent").assertFailure("path=absent", "not exist");
    cluster.runSubcommand("export", "table", "--to=-").assertFailure("to=- is not supported");
    cluster.runSubcommand("get", "table", "k".repeat(1025)).assertFailure("partitionKeyBytes=1025");
    cluster.runSubcommand("delete", "$system", "key").assertFailure("reserved");
    cluster.runSubcommand("put", "table", "key").assertFailure("--value");
  }

  @Test
  void exitsWithUsageCodeForInvalidValue() throws Exception {
    assertThat(cluster.runSubcommand("scan", "table", "key", "--limit=0").exitCode()).isEqualTo(2);
    assertThat(cluster.runSubcommand("delete", "$system", "key").exitCode()).isEqualTo(2);
    assertThat(cluster.runSubcommand("get", "table", "k".repeat(1025)).exitCode()).isEqualTo(2);
    assertThat(cluster.runSubcommand("outcome", "malformed").exitCode()).isEqualTo(2);
  }

  @Test
  void acceptsReplacementCharacterInArgument() throws Exception {
    runShell("put text key --value $'\\xef\\xbf\\xbd'").assertSuccess();
  }

  @Test
  void keepsRecordsAcrossCheckpointAndRepeatedBootstrap() throws Exception {
    cluster.runSubcommand("put", "payment", "key", "--value=paid").assertSuccess();

    cluster.runSubcommand("bootstrap").assertSuccess();
    JsonNode checkpoint = cluster.runSubcommand("checkpoint", "--json").parseJson();

    long trimPosition = checkpoint.get("trimPosition").asLong();
    cluster.waitUntilStatus(status -> status.get("trimPosition").asLong() >= trimPosition);
    cluster.killNode("reader-1");
    cluster.startNodes();
    assertThat(cluster.runSubcommand("get", "payment", "key").assertSuccess()).isEqualTo("paid\n");
  }

  @Test
  void survivesMalformedAndOversizedFramesOnEveryNode() throws Exception {
    long epoch = cluster.fetchStatus().get("epoch").asLong();

    for (NodeConfig node : ClusterConfig.load(cluster.getClusterFile()).nodes()) {
      for (ByteBuf input :
          List.of(
              createFrameHeader(Limits.MAX_FRAME_BYTES + 1, /* checksum= */ 0),
              createFrameHeader(3, /* checksum= */ 0).writeMedium(0x010203),
              createFrame(new byte[] {1, 2, 3}),
              Unpooled.copiedBuffer("GET / HTTP/1.1\r\n\r\n", UTF_8))) {
        assertNodeClosesConnection(node.address(), ByteBufUtil.getBytes(input));
      }
    }

    cluster.runSubcommand("put", "table", "key", "--value=value").assertSuccess();
    assertThat(cluster.fetchStatus().get("epoch").asLong()).isEqualTo(epoch);
  }

  @Test
  void namesBothClusterIdsOnMismatch() throws Exception {
    String clusterId = ClusterConfig.load(cluster.getClusterFile()).clusterId();
    Path otherFile = directory.resolve("other.toml");
    Files.writeString(
        otherFile, Files.readString(cluster.getClusterFile()).replace(clusterId, "other"));

    CommandResult.runCommand("get", "--config", otherFile, "table", "key")
        .assertFailure("clusterId=" + clusterId + ", expected other");
  }

  /** Bash produces the bytes of the arguments, which this JVM would encode by its own locale. */
  private static CommandResult runShell(String arguments) throws Exception {
    return CommandResult.runProcess(
        new ProcessBuilder(
            "bash",
            "-c",
            "LC_ALL=C \"$0\" " + arguments + " --config \"$1\"",
            System.getProperty("sealstore.launcher"),
            cluster.getClusterFile().toString()));
  }

  /** The checksum is right, so {@code message} reaches the decoder. */
  private static ByteBuf createFrame(byte[] message) {
    var checksum = new CRC32C();
    checksum.update(message);
    return createFrameHeader(message.length, (int) checksum.getValue()).writeBytes(message);
  }

  private static ByteBuf createFrameHeader(int size, int checksum) {
    return Unpooled.buffer().writeIntLE(size).writeIntLE(~size).writeIntLE(checksum);
  }

  /** Completes the handshake by returning the node's own preamble, then sends {@code frames}. */
  private static void assertNodeClosesConnection(Address address, byte[] frames)
      throws IOException {
    try (var socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout((int) ProcessCluster.TIMEOUT.toMillis());
      ByteBuf output = Unpooled.buffer().writeBytes(socket.getInputStream().readNBytes(16));
      int textBytes = output.getUnsignedShortLE(12) + output.getUnsignedShortLE(14);
      output.writeBytes(socket.getInputStream().readNBytes(textBytes)).writeBytes(frames);
      socket.getOutputStream().write(ByteBufUtil.getBytes(output));

      assertThat(socket.getInputStream().read()).as("end of stream").isEqualTo(-1);
    }
  }
}
