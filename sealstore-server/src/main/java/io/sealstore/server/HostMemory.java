package io.sealstore.server;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The memory that Linux can still allocate to this process, on its host and in its control groups.
 * Java reports only what not even the page cache uses, also in a container.
 */
final class HostMemory {
  private static final Pattern AVAILABLE_PATTERN = Pattern.compile("MemAvailable: +([0-9]+) kB");

  /** Version 1 has no word for the absence of a limit, and reports nearly 2^63. */
  private static final long MAX_LIMIT_BYTES = 1L << 60;

  /** The names of the memory controller in one version of control groups. */
  private record Controller(
      Pattern groupPattern,
      String mountPath,
      String limitName,
      String usageName,
      Pattern cachePattern) {}

  private static final List<Controller> CONTROLLERS =
      List.of(
          new Controller(
              Pattern.compile("(?m)^[0-9]+:memory:/+(.*)$"),
              "sys/fs/cgroup/memory",
              "memory.limit_in_bytes",
              "memory.usage_in_bytes",
              Pattern.compile("(?m)^total_(?:in)?active_file ([0-9]+)$")),
          new Controller(
              Pattern.compile("(?m)^0::/+(.*)$"),
              "sys/fs/cgroup",
              "memory.max",
              "memory.current",
              Pattern.compile("(?m)^(?:in)?active_file ([0-9]+)$")));

  private final Path rootDirectory;

  /** {@code rootDirectory} contains {@code proc} and {@code sys}. */
  HostMemory(Path rootDirectory) {
    this.rootDirectory = rootDirectory;
  }

  /** Returns {@link Long#MAX_VALUE} if the system does not report it. */
  long readAvailableBytes() {
    long availableBytes = parseAvailableBytes(readText(rootDirectory.resolve("proc/meminfo")));
    String groups = readText(rootDirectory.resolve("proc/self/cgroup"));
    for (Controller controller : CONTROLLERS) {
      Matcher group = controller.groupPattern().matcher(groups);
      // A name outside of ASCII can be an invalid path in the locale of this process.
      if (group.find() && StandardCharsets.US_ASCII.newEncoder().canEncode(group.group(1))) {
        Path mount = rootDirectory.resolve(controller.mountPath());
        // Each ancestor can have a limit, and a container can have its own group at the mount.
        for (Path directory = mount.resolve(group.group(1)).normalize();
            directory != null && directory.startsWith(mount);
            directory = directory.getParent()) {
          availableBytes = Math.min(availableBytes, readGroupBytes(controller, directory));
        }
      }
    }
    return availableBytes;
  }

  static long parseAvailableBytes(String info) {
    Matcher matcher = AVAILABLE_PATTERN.matcher(info);
    return matcher.find() ? Long.parseLong(matcher.group(1)) << 10 : Long.MAX_VALUE;
  }

  /** The usage includes the page cache, which the kernel reclaims before it kills a process. */
  private static long readGroupBytes(Controller controller, Path directory) {
    try {
      long limitBytes = Long.parseLong(readText(directory.resolve(controller.limitName())));
      if (limitBytes > MAX_LIMIT_BYTES) {
        return Long.MAX_VALUE;
      }
      long usedBytes = Long.parseLong(readText(directory.resolve(controller.usageName())));
      List<Long> cacheSizes =
          controller
              .cachePattern()
              .matcher(readText(directory.resolve("memory.stat")))
              .results()
              .map(match -> Long.parseLong(match.group(1)))
              .toList();
      return cacheSizes.isEmpty()
          ? Long.MAX_VALUE
          : limitBytes - usedBytes + cacheSizes.stream().mapToLong(Long::longValue).sum();
    } catch (NumberFormatException _) {
      return Long.MAX_VALUE; // The file is missing, or the limit is "max".
    }
  }

  /** Returns an empty string if {@code file} is unreadable. */
  private static String readText(Path file) {
    try {
      return Files.readString(file).strip();
    } catch (IOException _) {
      return "";
    }
  }
}
