package io.sealstore.cli;

import java.time.Duration;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Accepts a duration such as {@code 90s}, {@code 1h30m} or {@code 7d}. */
final class DurationConverter implements ITypeConverter<Duration> {
  private static final Pattern SYNTAX =
      Pattern.compile("(?=.)(\\d{1,9}d)?((?:\\d{1,9}h)?(?:\\d{1,9}m)?(?:\\d{1,9}s)?)");

  @Override
  public Duration convert(String text) {
    Matcher parts = SYNTAX.matcher(text);
    if (!parts.matches()) {
      throw new TypeConversionException(
          "duration=" + text + " is not a number with the unit s, m, h or d");
    }
    String days = Objects.requireNonNullElse(parts.group(1), "");
    return Duration.parse("P" + days + (parts.group(2).isEmpty() ? "" : "T" + parts.group(2)));
  }
}
