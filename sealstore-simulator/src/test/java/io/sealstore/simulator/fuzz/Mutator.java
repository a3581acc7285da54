package io.sealstore.simulator.fuzz;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Seeded changes of an input, which favor the boundary values of little-endian fields. */
final class Mutator {
  private static final long[] BOUNDARY_VALUES = {
    0,
    1,
    -1,
    -2,
    -4096,
    4095,
    4096,
    Short.MAX_VALUE,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE,
    1L << 52,
    Long.MAX_VALUE,
    Long.MIN_VALUE,
    Long.MIN_VALUE + 4095
  };

  private final SplittableRandom random;

  Mutator(long seed) {
    random = new SplittableRandom(seed);
  }

  byte[] mutateInput(byte[] original) {
    byte[] input = original.clone();
    for (int count = 1 + random.nextInt(3); count > 0 && input.length > 0; count--) {
      int index = random.nextInt(input.length);
      switch (random.nextInt(8)) {
        case 0 -> input = Arrays.copyOf(input, random.nextInt(input.length + Long.BYTES));
        case 1 -> input[index] = (byte) random.nextInt();
        case 2 -> input[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        default -> writeBoundaryValue(input, index);
      }
    }
    return input;
  }

  private void writeBoundaryValue(byte[] input, int index) {
    long value = BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)];
    int width = Math.min(2 << random.nextInt(3), input.length - index);
    for (int offset = 0; offset < width; offset++) {
      input[index + offset] = (byte) (value >>> (Byte.SIZE * offset));
    }
  }
}
