package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.booking.BookingDemo;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/installation.md with the archive alone, outside the checkout. */
class DistributionTest {
  private static final Path CHECKOUT =
      Path.of(System.getProperty("sealstore.launcher")).getParent().getParent();

  @TempDir Path directory;
  private final List<Process> nodes = new ArrayList<>();

  @AfterEach
  void stopNodes() throws InterruptedException {
    for (Process node : nodes) {
      node.destroyForcibly().waitFor();
    }
  }

  @Test
  void runsSecuredClusterAndExample() throws Exception {
    String archive = runIn(directory, CHECKOUT.resolve("scripts/package"), directory).strip();
    runIn(directory, "tar", "-xzf", archive);
    Path home = Path.of(archive.replace(".tar.gz", ""));
    Path launcher = home.resolve("bin/sealstore");
    assertThat(
            List.of(
                "LICENSE",
                "docs/security.md",
                "systemd/sealstore@.service",
                "prometheus/alerts.yml"))
        .allSatisfy(name -> assertThat(home.resolve(name)).isRegularFile());
    assertThat(DocumentationLinksTest.findBrokenLinks(home)).isEmpty();
    // A jar that an older archive has left behind would precede this version's.
    Path staleClass = directory.resolve("stale/io/sealstore/protocol/Topology.class");
    Files.createDirectories(staleClass.getParent());
    Files.writeString(staleClass, "of another version");
    runIn(
        directory,
        Path.of(System.getProperty("java.home"), "bin", "jar"),
        "--create",
        "--file=" + home.resolve("lib/sealstore-protocol-0.1.0.jar"),
        "-C",
        "stale",
        ".");
    Path project = buildExample(home);
    assertClientIsSelfContained(home, project);

    runIn(
        directory,
        launcher,
        "init",
        "--dir=operator",
        "--hosts=127.0.0.1",
        "--tolerance=0",
        "--base-port=" + PortRanges.reserveRange(),
        "--data-directory=data");
    for (NodeConfig node : ClusterConfig.load(directory.resolve("operator/cluster.toml")).nodes()) {
      Path clusterFile = copyFilesOf(node.id());
      nodes.add(
          createProcess(directory, launcher, "server", "--config", clusterFile, "--node", node.id())
              .redirectErrorStream(true)
              .redirectOutput(clusterFile.resolveSibling("node.log").toFile())
              .start());
    }
    runIn(directory, launcher, "bootstrap", "--config=operator/cluster.toml");

    String classPath = "target/classes:target/dependency/*";
    String mainClass = BookingDemo.class.getName();
    assertThat(
            runIn(
                project, findOldestJava(), "-cp", classPath, mainClass, copyFilesOf("read-write")))
        .contains("{A1=SOLD, A2=SOLD, A3=FREE}");
    assertThat(
            runIn(
                project,
                findOldestJava(),
                "--module-path=target/dependency",
                "--limit-modules=io.sealstore.client",
                "--add-modules=io.sealstore.client",
                "--class-path=target/classes",
                mainClass,
                directory.resolve("read-write/cluster.toml")))
        .contains("{A1=SOLD, A2=SOLD, A3=FREE}");
    assertTestKitStartsStore(home, project);
    String version = runIn(directory, launcher, "--version").strip().replace("sealstore ", "");
    assertThat(version).matches("\\d+\\.\\d+\\.\\d+(\\+.+)?");
    assertThat(
            runIn(
                directory,
                launcher,
                "status",
                "--config",
                copyFilesOf("read-only"),
                "--wait",
                "--check"))
        .containsPattern("reader-1 +up .* " + Pattern.quote(version));
    assertThat(directory.resolve("reader-1/node.log")).content().contains("version=" + version);
  }

  /** No class or dependency of the client can collide with a version that a framework manages. */
  private static void assertClientIsSelfContained(Path home, Path project) throws IOException {
    assertThat(project.resolve("target/dependency").toFile().list())
        .extracting(name -> name.replaceFirst("-\\d.*", ""))
        .containsExactlyInAnyOrder("sealstore-client", "slf4j-api", "jspecify");
    assertThat(listClientEntries(home, ".jar"))
        .filteredOn(name -> !name.startsWith("io/sealstore/"))
        .allMatch(name ->
            name.matches(
                "module-info.class|META-INF/(native/(lib)?io_sealstore_.*|.*(LICENSE|NOTICE).*)"));
    assertThat(listClientEntries(home, "-sources.jar"))
        .contains("io/sealstore/Key.java", "io/sealstore/client/SealstoreClient.java");
    assertThat(listClientEntries(home, "-javadoc.jar"))
        .contains("io/sealstore/Key.html", "io/sealstore/client/SealstoreClient.html");
  }

  private void assertTestKitStartsStore(Path home, Path project) throws Exception {
    Files.writeString(
        project.resolve("Main.java"),
        """
        class Main {
          public static void main(String[] arguments) {
            System.out.print(io.sealstore.testkit.TestStore.start().getClusterFile().getParent());
          }
        }
        """);
    String classPath = "target/dependency/*:" + findArtifact(home, "sealstore-testkit", ".jar");
    String launcherOption = "-Dsealstore.launcher=" + home.resolve("bin/sealstore");
    assertThat(runIn(project, findOldestJava(), "-cp", classPath, launcherOption, "Main.java"))
        .contains("sealstore-test")
        .satisfies(path -> assertThat(Path.of(path)).doesNotExist());
    assertThat(
            runProcess(
                    createProcess(
                        project,
                        findOldestJava(),
                        "-cp",
                        classPath,
                        "-Dsealstore.launcher=missing",
                        "Main.java"))
                .errorOutput())
        .contains("sealstore.launcher=missing", "not found");
  }

  private static Path findArtifact(Path home, String artifactId, String suffix) {
    String version = home.getFileName().toString().replace("sealstore-", "");
    return home.resolve(
        "maven-repository/io/sealstore/%1$s/%2$s/%1$s-%2$s%3$s"
            .formatted(artifactId, version, suffix));
  }

  private static List<String> listClientEntries(Path home, String suffix) throws IOException {
    try (var jar = new ZipFile(findArtifact(home, "sealstore-client", suffix).toFile())) {
      return jar.stream().filter(entry -> !entry.isDirectory()).map(ZipEntry::getName).toList();
    }
  }

  /** Returns the cluster file of a directory that has no credentials but those of one identity. */
  private Path copyFilesOf(String identityName) throws IOException {
    Path machine = directory.resolve(identityName);
    Files.createDirectories(machine.resolve("credentials"));
    for (String name :
        List.of("cluster.toml", "credentials/ca.crt", "credentials/" + identityName + ".pem")) {
      Files.copy(directory.resolve("operator").resolve(name), machine.resolve(name));
    }
    return machine.resolve("cluster.toml");
  }

  /** The local repository is empty, so the client can come only from the archive. */
  private Path buildExample(Path home) throws Exception {
    Path project = home.resolve("examples/booking-service");
    Path settings = CHECKOUT.resolve("sealstore-system-test/src/test/resources/maven-settings.xml");
    runIn(
        project,
        "mvn",
        "--batch-mode",
        "--quiet",
        "--settings=" + settings,
        "--global-settings=" + settings,
        "-Dmaven.repo.local=" + directory.resolve("local-repository"),
        "-Dbuild.cache=" + System.getProperty("localRepository"),
        "compiler:compile",
        "dependency:copy-dependencies");
    return project;
  }

  /** Returns Java 17 where it is installed, and otherwise the JVM of this test. */
  private static Path findOldestJava() {
    return Stream.of("java-17-openjdk-amd64", "java-17-openjdk-arm64", "temurin-17-jdk-amd64")
        .map(name -> Path.of("/usr/lib/jvm", name, "bin/java"))
        .filter(Files::isExecutable)
        .findFirst()
        .orElse(Path.of(System.getProperty("java.home"), "bin/java"));
  }

  private static String runIn(Path workingDirectory, Object... command) throws Exception {
    return runProcess(createProcess(workingDirectory, command)).assertSuccess();
  }

  private static ProcessBuilder createProcess(Path workingDirectory, Object... command) {
    return new ProcessBuilder(Arrays.stream(command).map(Object::toString).toList())
        .directory(workingDirectory.toFile());
  }
}
