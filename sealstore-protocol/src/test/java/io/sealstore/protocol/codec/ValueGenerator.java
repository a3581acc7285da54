package io.sealstore.protocol.codec;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Generates random values of any encodable type, so that new messages need no new test code. */
final class ValueGenerator {
  private static final int MAX_ATTEMPTS = 10_000;

  private final SplittableRandom random;

  ValueGenerator(long seed) {
    random = new SplittableRandom(seed);
  }

  Object generateValue(Type type) {
    if (type instanceof ParameterizedType list) {
      return Stream.generate(() -> generateValue(list.getActualTypeArguments()[0]))
          .limit(random.nextInt(4))
          .toList();
    }
    Class<?> rawType = (Class<?>) type;
    if (rawType.isRecord()) {
      return generateRecord(rawType);
    }
    if (rawType.isEnum()) {
      return rawType.getEnumConstants()[random.nextInt(rawType.getEnumConstants().length)];
    }
    return switch (rawType.getSimpleName()) {
      case "boolean" -> random.nextBoolean();
      case "int" -> (int) generateLong();
      case "long" -> generateLong();
      case "byte[]" -> generateBytes();
      case "long[]" -> LongStream.generate(this::generateLong).limit(random.nextInt(7)).toArray();
      case "String" -> (random.nextBoolean() ? "tëxt" : "name") + generateLong();
      case "Key" -> generateKey();
      case "TransactionRecord" -> generateTransaction();
      default -> throw new IllegalArgumentException("type=" + type + " has no generator");
    };
  }

  /** Draws components until the record's constructor accepts them. */
  private Object generateRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] componentTypes =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    for (int attempt = 1; ; attempt++) {
      Object[] values =
          Arrays.stream(components).map(field -> generateValue(field.getGenericType())).toArray();
      try {
        return type.getConstructor(componentTypes).newInstance(values);
      } catch (ReflectiveOperationException e) {
        if (!(e instanceof InvocationTargetException) || attempt == MAX_ATTEMPTS) {
          throw new IllegalStateException("cannot generate type=" + type, e);
        }
      }
    }
  }

  private long generateLong() {
    return random.nextBoolean() ? random.nextInt(10) : random.nextLong();
  }

  /** Some sizes need a second byte in their variable-length encoding. */
  private byte[] generateBytes() {
    byte[] bytes = new byte[random.nextInt(10) == 0 ? random.nextInt(120, 136) : random.nextInt(4)];
    random.nextBytes(bytes);
    return bytes;
  }

  /** A received record has no decoded copy of its reads and mutations. */
  private TransactionRecord generateTransaction() {
    var record =
        new TransactionRecord(
            (TransactionId) generateValue(TransactionId.class),
            generateLong(),
            generateLong(),
            (ReadSet) generateValue(ReadSet.class),
            generateList(Mutation.class),
            generateList(CounterUpdate.class));
    return TransactionRecord.wrapEncoded(record.getEncoded());
  }

  private <T> List<T> generateList(Class<T> type) {
    return Stream.generate(() -> type.cast(generateValue(type))).limit(random.nextInt(4)).toList();
  }

  private Key generateKey() {
    Key key = Key.of("table", generateBytes(), generateBytes());
    return random.nextInt(4) == 0 ? key.toCounterKey() : key;
  }
}
