package io.sealstore.tools.backup;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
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

/** The digest of the verdicts through {@code offset}, and that of all shards' records then. */
public record ClusterDigests(long offset, long verdictDigest, long recordDigest) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Asks all readers for the released {@code position}. Each bucket needs one that answers. */
  static ClusterDigests fetchDigests(ClusterAdmin admin, Position position)
      throws IOException, InterruptedException {
    long offset = position.getOffset();
    if (offset < Layout.FIRST_OFFSET) {
      return new ClusterDigests(offset, 0, 0);
    }
    List<StateDigests> replies = new ArrayList<>();
    Polling.waitUntil(
        TIMEOUT,
        () -> {
          replies.addAll(admin.collectDigests(offset, some -> combineDigests(some).isPresent()));
          checkAgreement(replies);
          return combineDigests(replies).isPresent()
              ? Optional.empty()
              : Optional.of("a shard has no reader that has digests for offset=" + offset);
        });
    return combineDigests(replies).orElseThrow();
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
