package io.sealstore.protocol.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.FeedDefinition;
import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import org.jspecify.annotations.Nullable;

/**
 * The keys of named feeds (rule 18). A feed is a record from its name to its definition, and a
 * counter from its definition to its position. Every reader holds all counters, and so knows at
 * each offset which part of the log the feeds need.
 */
public final class FeedKeys {
  /** The first cluster version in which every reader holds the log for feeds. */
  public static final int FIRST_VERSION = 5;

  /**
   * The counter of a new feed, because a record cannot name its own position. The feed starts at
   * the version of its record, which the first request for it stores in the counter.
   */
  public static final long UNSTARTED_POSITION = 1;

  public static final Key PARTITION = Key.ofSystemTable("feeds", new byte[0], new byte[0]);

  private static final byte[] TABLE_NAME = PARTITION.getTable().getBytes(UTF_8);

  private FeedKeys() {}

  /** Returns whether the encoded key is the record or the counter of a feed. */
  public static boolean isFeedKey(byte[] bytes, int keyOffset) {
    return Key.isInSystemTable(bytes, keyOffset) && Key.isInTable(bytes, keyOffset, TABLE_NAME);
  }

  public static Key createRecordKey(String name) {
    FeedDefinition.checkName(name);
    return PARTITION.withSortKey(name.getBytes(UTF_8));
  }

  public static Key createCounterName(FeedDefinition definition) {
    byte[] encoded = RecordCodec.encode(definition);
    Limits.checkLimit("feedDefinitionBytes", encoded.length, Limits.MAX_SORT_KEY_BYTES);
    return PARTITION.withSortKey(encoded);
  }

  /** Decodes a record's value or a counter's sort key, or returns null if it is invalid. */
  public static @Nullable FeedDefinition decodeDefinition(byte[] encoded) {
    try {
      return RecordCodec.decode(FeedDefinition.class, encoded);
    } catch (MalformedDataException e) {
      return null;
    }
  }
}
