package io.sealstore.transaction.store;

import java.util.function.LongPredicate;

/**
 * Which partitions of a bucket may be evicted. Those of the system tables never are.
 *
 * @param cleanSnapshot the files hold every partition that has had no write after it
 * @param idleSnapshot a partition with a later write stays
 * @param evictsRecentInserts whether a partition may have records that were inserted above the
 *     horizon. Older snapshots stay readable, because such a record has no earlier version.
 * @param mayRaiseHorizon whether to discard the snapshots that need a partition's old versions
 * @param minLifetimeMillis a partition is <i>due</i> if one of its records expires within this time
 * @param maxDueBytes a due partition stays for its purge while the sweep has kept less than this
 * @param maxPartitionBytes a larger partition stays, because it is removed and loaded whole
 * @param isInUse tells the hashes of the partitions that stay in any case
 */
public record EvictionRule(
    long cleanSnapshot,
    long idleSnapshot,
    boolean evictsRecentInserts,
    boolean mayRaiseHorizon,
    long minLifetimeMillis,
    long maxDueBytes,
    long maxPartitionBytes,
    LongPredicate isInUse) {}
