package io.sealstore.log.client;

import io.sealstore.protocol.runtime.Environment;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Keeps the stripes equally full, because the fullest one limits the whole log. Gateways with
 * unequal loads would otherwise fill their stripes unequally.
 */
final class StripeBalancer {
  private final DiskPressureTracker diskPressure;
  private long fullerStripeEntryCount;

  StripeBalancer(Environment environment) {
    this.diskPressure = new DiskPressureTracker(environment);
  }

  /** Moves every second entry of a fuller stripe to the other stripes in turn. */
  int selectStripeIndex(int preferredIndex, int stripeCount) {
    long[] fullerIndexes = diskPressure.getBudget().fullerStripeIndexes();
    if (Arrays.binarySearch(fullerIndexes, preferredIndex) < 0
        || ++fullerStripeEntryCount % 2 == 0) {
      return preferredIndex;
    }
    int[] otherIndexes =
        IntStream.range(0, stripeCount)
            .filter(index -> Arrays.binarySearch(fullerIndexes, index) < 0)
            .toArray();
    return otherIndexes.length == 0
        ? preferredIndex
        : otherIndexes[(int) (fullerStripeEntryCount / 2 % otherIndexes.length)];
  }
}
