package io.sealstore.protocol.runtime;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Prototype: the count and the total of durations, by name. */
public final class Sums {
  private static final Map<String, LongAdder[]> SUMS = new ConcurrentHashMap<>();

  public static void addDuration(String name, long nanos) {
    LongAdder[] sum = SUMS.get(name);
    if (sum == null) {
      sum = SUMS.computeIfAbsent(name, key -> new LongAdder[] {new LongAdder(), new LongAdder()});
    }
    sum[0].increment();
    sum[1].add(nanos);
  }

  public static String takeSums() {
    StringBuilder text = new StringBuilder("SUMS");
    SUMS.forEach((name, sum) -> text.append(" " + name + " " + sum[0].sumThenReset() + " " + sum[1].sumThenReset()));
    return text.toString();
  }
}
