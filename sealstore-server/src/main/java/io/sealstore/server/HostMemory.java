package io.sealstore.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The memory that Linux can still allocate. Java reports only what not even the page cache uses.
 */
final class HostMemory {
  private static final Path INFO_FILE = Path.of("/proc/meminfo");
  private static final Pattern AVAILABLE_PATTERN = Pattern.compile("MemAvailable: +([0-9]+) kB");

  private HostMemory() {}

  /** Returns {@link Long#MAX_VALUE} if the system does not report it. */
  static long readAvailableBytes() {
    try {
      return parseAvailableBytes(Files.readString(INFO_FILE));
    } catch (IOException _) {
      return Long.MAX_VALUE;
    }
  }

  static long parseAvailableBytes(String info) {
    Matcher matcher = AVAILABLE_PATTERN.matcher(info);
    return matcher.find() ? Long.parseLong(matcher.group(1)) << 10 : Long.MAX_VALUE;
  }
}
