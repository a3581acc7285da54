package io.sealstore.tools.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates and deletes the directories of temporary clusters. */
public final class Directories {
  private Directories() {}

  /**
   * Returns a new directory on a disk: {@code /tmp} is often in memory, where fsync does nothing.
   */
  public static Path createTemporaryDirectory(String prefix) throws IOException {
    return Files.createTempDirectory(Path.of("/var/tmp"), prefix);
  }

  /** Returns {@code requestedDirectory}, which must be empty, or else a temporary one. */
  public static Path createEmptyDirectory(@Nullable Path requestedDirectory, String prefix)
      throws IOException {
    if (requestedDirectory == null) {
      return createTemporaryDirectory(prefix);
    }
    try (Stream<Path> files = Files.list(Files.createDirectories(requestedDirectory))) {
      if (files.findAny().isPresent()) {
        throw new IllegalArgumentException("dir=" + requestedDirectory + " is not empty");
      }
    }
    return requestedDirectory;
  }

  /** Deletes {@code path} with everything below it. */
  public static void deleteRecursively(Path path) throws IOException {
    try (Stream<Path> paths = Files.walk(path)) {
      for (Path child : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(child);
      }
    }
  }
}
