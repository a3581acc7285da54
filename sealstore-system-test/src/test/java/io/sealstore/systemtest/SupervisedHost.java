package io.sealstore.systemtest;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A directory with the files of one identity, and a supervisor that keeps its node running. */
final class SupervisedHost implements AutoCloseable {
  private final Path directory;
  private final String identityName;
  private final List<Integer> exitCodes = new CopyOnWriteArrayList<>();
  private @Nullable Process process;
  private boolean isClosed;

  SupervisedHost(Path parentDirectory, String identityName) {
    this.directory = parentDirectory.resolve(identityName);
    this.identityName = identityName;
  }

  Path getClusterFile() {
    return directory.resolve("cluster.toml");
  }

  Path getLogFile() {
    return directory.resolve("node.log");
  }

  List<Integer> getExitCodes() {
    return exitCodes;
  }

  /** Copies the files that differ, and no credentials of another identity. */
  void copyFilesFrom(Path operatorDirectory) throws IOException {
    Files.createDirectories(directory.resolve("credentials"));
    for (String name :
        List.of("cluster.toml", "credentials/ca.crt", "credentials/" + identityName + ".pem")) {
      Path source = operatorDirectory.resolve(name);
      Path target = directory.resolve(name);
      if (!Files.exists(target) || Files.mismatch(source, target) >= 0) {
        Files.copy(source, target, REPLACE_EXISTING);
      }
    }
  }

  synchronized void startNode() {
    if (isClosed) {
      return;
    }
    String launcher = System.getProperty("sealstore.launcher");
    try {
      process =
          new ProcessBuilder(
                  launcher, "server", "--config=" + getClusterFile(), "--node=" + identityName)
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var _ =
        process
            .onExit()
            .thenAcceptAsync(exited -> {
              exitCodes.add(exited.exitValue());
              startNode();
            });
  }

  @Override
  public synchronized void close() throws InterruptedException {
    isClosed = true;
    if (process != null) {
      process.destroyForcibly().waitFor();
    }
  }
}
