package io.sealstore.systemtest;

import io.sealstore.tools.local.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Passes one serving cluster to the constructors of all test classes that register this extension.
 * Their tests must use keys of their own, and must not stop nodes or trim the log.
 */
final class SharedCluster implements ParameterResolver {
  private record Resource(Path directory, ProcessCluster cluster) implements AutoCloseable {
    @Override
    public void close() throws IOException, InterruptedException {
      cluster.close();
      Directories.deleteRecursively(directory);
    }
  }

  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return parameter.getParameter().getType() == ProcessCluster.class;
  }

  @Override
  public ProcessCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
    return context
        .getRoot()
        .getStore(Namespace.GLOBAL)
        .computeIfAbsent(Resource.class, _ -> startCluster(), Resource.class)
        .cluster();
  }

  private static Resource startCluster() {
    try {
      Path directory = Files.createTempDirectory("sealstore-shared");
      return new Resource(directory, ProcessCluster.startCluster(directory, 0));
    } catch (Exception e) {
      throw new IllegalStateException("the shared cluster did not start", e);
    }
  }
}
