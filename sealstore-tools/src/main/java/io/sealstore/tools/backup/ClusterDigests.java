package io.sealstore.tools.backup;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.Since;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The digest of the verdicts through {@code offset}, and that of all shards' records then.
 *
 * @param lacksRecordDigest whether no reader of some shard knew its part, so that it is 0
 */
public record ClusterDigests(
    long offset, long verdictDigest, long recordDigest, @Since(6) boolean lacksRecordDigest) {
  /** The first version of a manifest whose digests may lack that of the records. */
  static final int OPTIONAL_RECORD_DIGEST_VERSION = 6;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  public ClusterDigests(long offset, long verdictDigest, long recordDigest) {
    this(offset, verdictDigest, recordDigest, /* lacksRecordDigest= */ false);
  }

  /** Asks all readers for the released {@code position}. Each bucket needs one that answers. */
  static ClusterDigests fetchDigests(ClusterAdmin admin, Position position)
      throws IOException, InterruptedException {
    return fetchDigests(admin, position, /* needsRecordDigest= */ true);
  }

  /**
   * A reader knows its record digest only after it has loaded the partitions of all earlier writes,
   * which can take a whole checkpoint. Unless {@code needsRecordDigest}, this does not wait for it.
   */
  static ClusterDigests fetchDigests(
      ClusterAdmin admin, Position position, boolean needsRecordDigest)
      throws IOException, InterruptedException {
    long offset = position.getOffset();
    if (offset < Layout.FIRST_OFFSET) {
      return new ClusterDigests(offset, 0, 0);
    }
    Predicate<List<StateDigests>> isSufficient =
        some ->
            combineDigests(some).isPresent()
                || (!needsRecordDigest
                    && some.stream().anyMatch(each -> each.buckets().equals(BucketRange.NONE)));
    List<StateDigests> replies = new ArrayList<>();
    Polling.waitUntil(
        TIMEOUT,
        () -> {
          replies.addAll(admin.collectDigests(offset, isSufficient));
          checkAgreement(replies);
          return combineDigests(replies).isPresent() || (!needsRecordDigest && !replies.isEmpty())
              ? Optional.empty()
              : Optional.of("a shard has no reader that has digests for offset=" + offset);
        });
    long verdictDigest = replies.getFirst().verdictDigest();
    return combineDigests(replies)
        .orElse(
            new ClusterDigests(
                offset, verdictDigest, /* recordDigest= */ 0, /* lacksRecordDigest= */ true));
  }

  /**
   * Adds up digests whose ranges hold each bucket once. While the shard count changes, the readers
   * have ranges of different sizes.
   */
  public static Optional<ClusterDigests> combineDigests(Collection<StateDigests> replies) {
    Map<Integer, Long> sumsByEndBucket = new HashMap<>(Map.of(0, 0L));
    for (StateDigests digests :
        replies.stream().sorted(Comparator.comparingInt(each -> each.buckets().from())).toList()) {
      Long sum = sumsByEndBucket.get(digests.buckets().from());
      if (sum != null) {
        sumsByEndBucket.put(digests.buckets().to(), sum + digests.recordDigest());
      }
    }
    return Optional.ofNullable(sumsByEndBucket.get(BucketRange.BUCKET_COUNT))
        .map(sum -> {
          StateDigests first = replies.iterator().next();
          return new ClusterDigests(first.offset(), first.verdictDigest(), sum);
        });
  }

  private static void checkAgreement(List<StateDigests> replies) throws IOException {
    Map<BucketRange, StateDigests> digestsByBuckets = new HashMap<>();
    for (StateDigests digests : replies) {
      StateDigests other = digestsByBuckets.put(digests.buckets(), digests);
      if (other != null && !other.equals(digests)) {
        throw new IOException("two readers disagree: " + other + " differs from " + digests);
      }
    }
  }
}
