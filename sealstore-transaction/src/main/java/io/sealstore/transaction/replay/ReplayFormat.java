package io.sealstore.transaction.replay;

import io.sealstore.Limits;

/**
 * The sizes that verdicts depend on. They are part of the log format (rule 8): a cluster always
 * uses {@link #DEFAULT}, and only tests use smaller ones.
 *
 * @param generationCount the generations that each table keeps, including the current one
 * @param writesPerGeneration the writes in a generation of the conflict table
 * @param sortKeyBytesPerGeneration the size at which a generation of sort keys is full
 * @param clientsPerGeneration the distinct slots in a generation of the client table in version 1
 * @param maxRangeSteps the recent sort keys that the range reads of one record may visit
 * @param maxCounterCount the counters whose value is not 0, for entries of version 1 only
 */
public record ReplayFormat(
    int generationCount,
    int writesPerGeneration,
    int sortKeyBytesPerGeneration,
    int clientsPerGeneration,
    int maxRangeSteps,
    int maxCounterCount) {
  private static final int LARGE_GENERATION_COUNT = 5;
  private static final int MAX_SLOT_FACTOR = 16;

  /** The current indexes fit a 1 MiB cache, and the conflict table holds five million writes. */
  public static final ReplayFormat DEFAULT =
      new ReplayFormat(80, 1 << 16, 1_200_000, 1 << 15, 1 << 16, 1 << 18);

  public ReplayFormat {
    checkMinimum("generationCount", generationCount, 2);
    checkMinimum("writesPerGeneration", writesPerGeneration, 1);
    checkMinimum("sortKeyBytesPerGeneration", sortKeyBytesPerGeneration, 1);
    checkMinimum("clientsPerGeneration", clientsPerGeneration, 1);
    Limits.checkLimit("writesPerGeneration", writesPerGeneration, HashGeneration.MAX_ROW_COUNT);
    Limits.checkLimit("clientsPerGeneration", clientsPerGeneration, HashGeneration.MAX_ROW_COUNT);
  }

  /** Returns the size of the parts that replay holds, which is that of the table of sort keys. */
  public long getMaxPartBytes() {
    return (long) generationCount * sortKeyBytesPerGeneration;
  }

  /** Returns the distinct slots that fill a generation of the client table. */
  int getSlotsPerGeneration(int formatVersion) {
    int factor = Math.min(MAX_SLOT_FACTOR, Math.ceilDiv(generationCount, LARGE_GENERATION_COUNT));
    return formatVersion == 1 ? clientsPerGeneration : factor * clientsPerGeneration;
  }

  private static void checkMinimum(String name, int value, int minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(name + "=" + value + " is below minimum=" + minimum);
    }
  }
}
