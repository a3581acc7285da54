package io.sealstore.transaction.reader;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.TableExpiry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The time through which each expiry queue was last emptied. A queued record with an earlier expiry
 * time was written since, and counts as expiring then. Otherwise a table would always have overdue
 * records while clients write past expiry times.
 */
final class SweepProgress {
  private final long[] sweptMillisByGroup = new long[TableExpiry.GROUP_COUNT];

  /** A round has taken records that expire by {@code timeMillis}, and left {@code remaining}. */
  void recordRound(long timeMillis, List<TableExpiry> remaining) {
    Set<Integer> unfinishedGroups = new HashSet<>();
    for (TableExpiry expiry : remaining) {
      if (expiry.earliestMillis() <= timeMillis) {
        unfinishedGroups.add(expiry.tableGroup());
      }
    }
    for (int group = 0; group < sweptMillisByGroup.length; group++) {
      if (!unfinishedGroups.contains(group)) {
        sweptMillisByGroup[group] = Math.max(sweptMillisByGroup[group], timeMillis);
      }
    }
  }

  /**
   * {@code key} has returned to its queue from a round in which it counted from {@code timeMillis}.
   */
  void recordRequeue(Key key, long timeMillis) {
    int group = TableExpiry.getTableGroup(key.getEncoded(), 0);
    sweptMillisByGroup[group] = Math.min(sweptMillisByGroup[group], timeMillis);
  }

  long getSweptMillis(Key key) {
    return sweptMillisByGroup[TableExpiry.getTableGroup(key.getEncoded(), 0)];
  }

  /** {@code expiry} is of records that no recorded round has taken, or that have returned. */
  TableExpiry raiseExpiry(TableExpiry expiry) {
    return new TableExpiry(
        expiry.tableGroup(),
        Math.max(expiry.earliestMillis(), sweptMillisByGroup[expiry.tableGroup()]));
  }
}
