package io.sealstore.simulator.runtime;

import static java.util.stream.Collectors.joining;

import io.sealstore.Position;
import io.sealstore.protocol.log.Member;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Formats messages for traces and failures, with the contents of arrays and not their identity. */
public final class ValueFormat {
  private ValueFormat() {}

  public static String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> "null";
      case byte[] bytes -> bytes.length + "B#" + Integer.toHexString(Arrays.hashCode(bytes));
      case long[] numbers -> Arrays.toString(numbers);
      case List<?> list ->
          list.stream().map(ValueFormat::formatValue).collect(joining(", ", "[", "]"));
      case Member _, Position _ -> value.toString();
      case Record record when Modifier.isPublic(record.getClass().getModifiers()) ->
          Arrays.stream(record.getClass().getRecordComponents())
              .map(component -> formatComponent(record, component))
              .collect(joining(" ", record.getClass().getSimpleName() + "(", ")"));
      default -> value.toString();
    };
  }

  private static String formatComponent(Record record, RecordComponent component) {
    try {
      return component.getName() + "=" + formatValue(component.getAccessor().invoke(record));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("component=" + component + " is not accessible", e);
    }
  }
}
