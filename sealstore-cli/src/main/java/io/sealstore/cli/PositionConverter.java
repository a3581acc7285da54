package io.sealstore.cli;

import io.sealstore.Limits;
import io.sealstore.Position;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Accepts both forms in which commands print a position. */
final class PositionConverter implements ITypeConverter<Position> {
  private static final Pattern PAIR = Pattern.compile("(\\d{1,15}):(\\d{1,4})");

  @Override
  public Position convert(String text) {
    if (text.matches("\\d{1,18}")) {
      return new Position(Long.parseLong(text));
    }
    var pair = PAIR.matcher(text);
    if (!pair.matches()) {
      throw new TypeConversionException(
          "position=" + text + " is neither a number nor OFFSET:INDEX");
    }
    int index = Integer.parseInt(pair.group(2));
    Limits.checkLimit("index", index, Position.MAX_RECORDS_PER_ENTRY);
    return new Position(Position.pack(Long.parseLong(pair.group(1)), index));
  }
}
