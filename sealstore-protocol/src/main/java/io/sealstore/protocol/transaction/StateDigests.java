package io.sealstore.protocol.transaction;

/**
 * The state of a reader of {@code shard} after it applied {@code offset}.
 *
 * @param verdictDigest equal on all readers
 * @param recordDigest equal on the readers of one shard; the sum over all shards does not depend on
 *     the number of shards
 */
public record StateDigests(long offset, int shard, long verdictDigest, long recordDigest) {}
