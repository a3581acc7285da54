package io.sealstore.protocol.transaction;

import io.sealstore.protocol.BucketRange;

/**
 * The state of a reader of {@code buckets} after it applied {@code offset}.
 *
 * @param verdictDigest equal on all readers
 * @param recordDigest equal on the readers of one shard; the sum over all shards does not depend on
 *     the number of shards
 */
public record StateDigests(
    long offset, BucketRange buckets, long verdictDigest, long recordDigest) {}
