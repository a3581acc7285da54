package io.sealstore.checks.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.tools.security.CredentialIssuer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Runs each node with its own group id, by which nft identifies the connections that the node
 * opened.
 */
final class Cluster {
  static final class Node {
    String id;
    String host;
    List<String> roles;
    int index;
    int shard;
    volatile Process process;
    volatile boolean shouldRun;
    volatile boolean isSuspended;
    volatile String launcher = getInitialLauncher();

    int getPort() {
      return 7400 + 2 * index;
    }

    @Override
    public String toString() {
      return id;
    }
  }

  final List<Node> nodes = new ArrayList<>();
  final Path directory = Main.workDirectory;
  final Path clusterFile = directory.resolve("cluster.toml");
  private final UUID clusterId = UUID.randomUUID();
  final int tolerance = Main.getOption("tolerance", 1);
  int shardCount = Main.getOption("shards", 2);
  int stripeCount = Main.getOption("stripes", 2);

  /** Returns the launcher of the release with which the cluster is created. */
  static String getInitialLauncher() {
    return Main.OPTIONS.containsKey("previous")
        ? Main.OPTIONS.get("previous") + "/bin/sealstore"
        : Main.launcher;
  }

  Path getLogFile(Node node) {
    return directory.resolve("logs").resolve(node.id + ".log");
  }

  void startCluster() throws Exception {
    Files.createDirectories(directory.resolve("logs"));
    int machineCount = Main.getOption("machines", 0);
    for (int index = 0; index < machineCount; index++) {
      addNode("node", index % shardCount, "layout", "sequencer", "storage", "reader", "gateway");
    }
    if (machineCount == 0) {
      for (int index = 0; index <= 2 * tolerance; index++) {
        addNode("layout", 0, "layout", "sequencer");
      }
      for (int index = 0;
          index < stripeCount * (2 * tolerance + 1) + Main.getOption("spares", 0);
          index++) {
        addNode("storage", 0, "storage");
      }
      for (int index = 0; index < shardCount * 2; index++) {
        addNode("reader", index % shardCount, "reader");
      }
      for (int index = 0; index < Main.getOption("gateways", 3); index++) {
        addNode("gateway", 0, "gateway");
      }
    }
    StringBuilder rules =
        new StringBuilder(
            "add table inet faults\nadd chain inet faults marks { type filter hook output priority 0; }\nadd chain inet faults drops { type filter hook input priority 0; }\n");
    for (Node node : nodes) {
      rules.append(
          "add rule inet faults marks ct state new meta skgid %d ct mark set %d\n"
              .formatted(5000 + node.index, 1 + node.index));
    }
    runShell("ip link set lo up");
    applyRules(rules.toString());
    saveConfig();
    if (usesTls()) {
      new CredentialIssuer(clusterFile, ClusterConfig.load(clusterFile)).issueMissingCredentials();
    }
    if (Main.OPTIONS.containsKey("inodes")) {
      for (Node node : nodes) {
        runShell(
            "mkdir -p '%1$s' && mount -t tmpfs -o size=1200m,nr_inodes=400 tmpfs '%1$s'"
                .formatted(getDataDirectory(node)));
      }
    }
    if (Main.OPTIONS.containsKey("disk")) {
      for (Node node : findNodes("storage")) {
        runShell(
            "mkdir -p '%1$s' && truncate -s %2$sM '%1$s.image' && mkfs.ext4 -q -m 0 '%1$s.image' && mount -o loop '%1$s.image' '%1$s' && rmdir '%1$s/lost+found'"
                .formatted(getDataDirectory(node), Main.OPTIONS.get("disk")));
      }
    }
    if (VolatileDisks.isEnabled()) {
      VolatileDisks.createDisks(this);
    }
    for (Node node : nodes) {
      startNode(node);
    }
    runCommand(120, "bootstrap");
    if (!waitUntilReplicated(120)) {
      throw new IOException("the cluster did not start");
    }
  }

  static boolean usesTls() {
    return Main.getOption("tls", 0) == 1;
  }

  static SSLContext createSslContext() {
    try {
      if (!usesTls()) {
        return SSLContext.getDefault();
      }
      Path credentials = Main.workDirectory.resolve("credentials");
      var factory = CertificateFactory.getInstance("X.509");
      String pem = Files.readString(credentials.resolve("read-write.pem"));
      byte[] keyBytes =
          Base64.getMimeDecoder()
              .decode(
                  pem.replaceAll(
                      "(?s).*-----BEGIN PRIVATE KEY-----|-----END PRIVATE KEY-----.*", ""));
      byte[] certificateBytes =
          Base64.getMimeDecoder()
              .decode(
                  pem.replaceAll(
                      "(?s).*-----BEGIN CERTIFICATE-----|-----END CERTIFICATE-----.*", ""));
      var store = KeyStore.getInstance("PKCS12");
      store.load(null, null);
      store.setKeyEntry(
          "own",
          KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(keyBytes)),
          new char[0],
          new Certificate[] {
            factory.generateCertificate(new ByteArrayInputStream(certificateBytes))
          });
      store.setCertificateEntry(
          "authority",
          factory.generateCertificate(Files.newInputStream(credentials.resolve("ca.crt"))));
      var keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(store, new char[0]);
      var trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      var context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
      return context;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  void saveConfig() throws IOException {
    StringBuilder text =
        new StringBuilder(
            "cluster_id = '%s'\ntolerance = %d\nstripes = %d\nshards = %d\n"
                .formatted(clusterId, tolerance, stripeCount, shardCount));
    if (usesTls()) {
      text.append("credentials_directory = 'credentials'\n");
    }
    if (Main.OPTIONS.containsKey("capacity")) {
      text.append("log_capacity_mib = ").append(Main.OPTIONS.get("capacity")).append('\n');
    }
    if (Main.OPTIONS.containsKey("bind")) {
      text.append("bind_interval_micros = ").append(Main.OPTIONS.get("bind")).append('\n');
    }
    for (Node node : nodes) {
      text.append(
          "\n[[nodes]]\nid = '%s'\naddress = '%s:%d'\nhttp_address = '%2$s:%d'\nroles = %s\ndata_directory = 'data/%1$s'\n"
              .formatted(
                  node.id,
                  node.host,
                  node.getPort(),
                  node.getPort() + 1,
                  node.roles.stream().map(role -> "'" + role + "'").toList()));
      if (node.roles.contains("reader")) {
        text.append("shard = ").append(node.shard).append('\n');
      }
    }
    Files.move(
        Files.writeString(directory.resolve("cluster.new"), text),
        clusterFile,
        StandardCopyOption.ATOMIC_MOVE);
  }

  private void addNode(String idPrefix, int shard, String... roles) {
    Node node = new Node();
    node.index = nodes.size();
    node.id =
        idPrefix
            + "-"
            + (1 + nodes.stream().filter(other -> other.id.startsWith(idPrefix)).count());
    node.host =
        "one".equals(Main.OPTIONS.get("hosts")) ? "127.0.0.1" : "127.0.1." + (1 + node.index);
    node.roles = List.of(roles);
    node.shard = shard;
    nodes.add(node);
  }

  List<Node> findNodes(String role) {
    return nodes.stream()
        .filter(node -> node.roles.contains(role))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  List<String> listHttpUrls() {
    return findNodes("gateway").stream()
        .map(node -> (usesTls() ? "https://" : "http://") + node.host + ":" + (node.getPort() + 1))
        .toList();
  }

  Path getDataDirectory(Node node) {
    return directory.resolve("data").resolve(node.id);
  }

  synchronized void startNode(Node node) throws IOException {
    if (node.process != null && node.process.isAlive()) {
      return;
    }
    ProcessBuilder builder =
        new ProcessBuilder(
                "setpriv",
                "--regid",
                "" + (5000 + node.index),
                "--clear-groups",
                node.launcher,
                "server",
                "--config",
                "" + clusterFile,
                "--node",
                node.id)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(node).toFile()));
    builder
        .environment()
        .put(
            "SEALSTORE_JAVA_OPTIONS",
            "-Xmx%dm -Xmn%dm -XX:-UseTransparentHugePages "
                    .formatted(Main.getOption("heap", 1024), Main.getOption("heap", 1024) * 3 / 32)
                + (Main.getOption("rate", 0) == 1 || Main.getOption("jit", 0) == 1
                    ? ""
                    : "-XX:TieredStopAtLevel=1")
                + " -XX:ActiveProcessorCount="
                + Main.getOption("processors", 2)
                + " -Dsealstore.readerMemoryLimitMiB="
                + Main.getOption("memory", 1000)
                + " -Dsealstore.logLevel="
                + Main.OPTIONS.getOrDefault("loglevel", "INFO"));
    builder.environment().put("SEALSTORE_WARM_UP", Main.OPTIONS.getOrDefault("warm", "false"));
    if (Nemesis.usesClocks()) {
      if (!Files.exists(directory.resolve(node.id + ".offset"))) {
        setClockOffset(node, 0);
      }
      builder.environment().put("LD_PRELOAD", "" + directory.resolve("clock_offset.so"));
      builder.environment().put("CLOCK_OFFSET_FILE", "" + directory.resolve(node.id + ".offset"));
    }
    Process process = builder.start();
    node.process = process;
    node.shouldRun = true;
    node.isSuspended = false;
    var _ =
        process
            .onExit()
            .thenRunAsync(() -> {
              if (!node.shouldRun || !process.equals(node.process)) {
                return;
              }
              Main.reportViolation(
                  "NODE_EXITED", "node=" + node + " exitCode=" + process.exitValue());
              try {
                startNode(node);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  void setClockOffset(Node node, long offsetSeconds) throws IOException {
    try (var file = new RandomAccessFile(directory.resolve(node.id + ".offset").toFile(), "rw")) {
      file.write(ByteBuffer.allocate(8).putLong(Long.reverseBytes(offsetSeconds)).array());
    }
  }

  void stopNodes(List<Node> targets, boolean isGraceful) throws Exception {
    for (Node node : targets) {
      node.shouldRun = false;
      if (isGraceful && !node.isSuspended) {
        node.process.destroy();
      } else {
        node.process.destroyForcibly();
      }
    }
    for (Node node : targets) {
      if (!node.process.waitFor(15, TimeUnit.SECONDS)) {
        node.process.destroyForcibly().waitFor();
      }
    }
  }

  void signalNodes(List<Node> targets, String signal) throws Exception {
    runShell(
        "kill -"
            + signal
            + " "
            + targets.stream()
                .filter(node -> !node.isSuspended)
                .map(node -> "" + node.process.pid())
                .collect(Collectors.joining(" "))
            + " || true");
  }

  /**
   * Returns the rules that drop the packets from one node to another. A null node stands for the
   * clients.
   */
  static String formatCut(Node from, Node to) {
    return (to == null
            ? ""
            : "add rule inet faults drops ct mark %d tcp dport %d-%d drop\n"
                .formatted(from == null ? 0 : from.index + 1, to.getPort(), to.getPort() + 1))
        + (from == null
            ? ""
            : "add rule inet faults drops ct mark %d tcp sport %d-%d drop\n"
                .formatted(to == null ? 0 : to.index + 1, from.getPort(), from.getPort() + 1));
  }

  static void applyRules(String rules) throws Exception {
    runShell("nft -f - <<'END'\n" + rules + "\nEND");
  }

  static void healNetwork() throws Exception {
    applyRules("flush chain inet faults drops");
  }

  JsonNode runCommand(int timeoutSeconds, String... arguments) throws Exception {
    Path output = Files.createTempFile(directory, "command", ".out");
    Process process =
        new ProcessBuilder(
                Stream.of(
                        List.of(
                            arguments[0].equals("bootstrap")
                                ? getInitialLauncher()
                                : Main.launcher),
                        List.of(arguments),
                        List.of("--config", "" + clusterFile, "--json"))
                    .flatMap(List::stream)
                    .toList())
            .redirectOutput(output.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    if (!process.waitFor(timeoutSeconds, TimeUnit.SECONDS)) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().waitFor();
    }
    String text = Files.readString(output);
    Files.delete(output);
    return Main.JSON.readTree(text.isBlank() ? "{}" : text);
  }

  boolean waitUntilReplicated(int timeoutSeconds) throws Exception {
    long deadlineNanos = System.nanoTime() + timeoutSeconds * 1_000_000_000L;
    while (System.nanoTime() < deadlineNanos) {
      if (runCommand(40, "status", "--wait").path("fullyReplicated").asBoolean(false)) {
        return true;
      }
    }
    Main.printLine("status=" + runCommand(20, "status").path("problems"));
    return false;
  }

  static void runShell(String script) throws Exception {
    Process process = new ProcessBuilder("bash", "-c", script).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("script='" + script + "' failed: " + output);
    }
  }
}
