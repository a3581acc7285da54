package io.sealstore;

import java.time.Duration;
import java.util.regex.Pattern;

/**
 * What {@code sealstore feed create} has stored. It never changes.
 *
 * @param retentionMillis how long the log keeps a change that the feed has not acknowledged
 */
public record FeedDefinition(String name, ChangeFilter filter, long retentionMillis) {
  private static final Pattern NAME_SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  private static final Duration MAX_RETENTION = Duration.ofDays(365);

  /** Rejects an invalid name, and a retention that is not from 1 ms to 365 days. */
  public FeedDefinition {
    checkName(name);
    if (retentionMillis <= 0) {
      throw new IllegalArgumentException("retentionMillis=" + retentionMillis + " is not positive");
    }
    Limits.checkLimit("retentionMillis", retentionMillis, MAX_RETENTION.toMillis());
  }

  /** Internal. Rejects a name that no feed can have. */
  public static void checkName(String name) {
    if (!NAME_SYNTAX.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "feed=\"%.100s\" does not match %s".formatted(name, NAME_SYNTAX));
    }
  }
}
