package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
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
  void runsSecuredClusterAndSeparateClientProject() throws Exception {
    String archive = runIn(directory, CHECKOUT.resolve("scripts/package"), directory).strip();
    runIn(directory, "tar", "-xzf", archive);
    Path home = Path.of(archive.replace(".tar.gz", ""));
    Path launcher = home.resolve("bin/sealstore");
    assertThat(List.of("LICENSE", "docs/security.md", "systemd/sealstore@.service"))
        .allSatisfy(name -> assertThat(home.resolve(name)).isRegularFile());
    assertThat(DocumentationLinksTest.findBrokenLinks(home)).isEmpty();
    Path project = buildClientProject(home);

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
    runIn(project, findOldestJava(), "-cp", classPath, "HoldSeat", copyFilesOf("read-write"));
    assertThat(
            runIn(directory, launcher, "get", "--config", copyFilesOf("read-only"), "seat", "A1"))
        .isEqualTo("held\n");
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
  private Path buildClientProject(Path home) throws Exception {
    Path source = CHECKOUT.resolve("sealstore-system-test/src/test/resources/client-project");
    Path project = directory.resolve("client-project");
    runIn(directory, "cp", "-R", source, project);
    runIn(
        project,
        "mvn",
        "--batch-mode",
        "--quiet",
        "--settings=settings.xml",
        "--global-settings=settings.xml",
        "-Dmaven.repo.local=" + directory.resolve("local-repository"),
        "-Dbuild.cache=" + System.getProperty("localRepository"),
        "-Dsealstore.home=" + home,
        "-Dsealstore.version=" + home.getFileName().toString().replace("sealstore-", ""),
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
