package io.sealstore.client;

import io.sealstore.Key;
import java.util.Optional;

/**
 * Why an attempt of a transaction was followed by another.
 *
 * @param key the key that caused it, if known; see {@link NotAppliedException#getKey}
 */
public record Retry(Cause cause, Optional<Key> key) {
  /** What ended the attempt. */
  public enum Cause {
    /** Another transaction wrote something that the attempt had read. */
    CONFLICT,
    /** The attempt wrote a contended key that was reserved for another transaction. */
    RESERVED,
    /** The cluster had discarded the attempt's snapshot, or that had a record long expired. */
    SNAPSHOT_TOO_OLD,
    /**
     * The attempt wrote nothing, and its reads were too many to validate or used the snapshot view.
     * Or that view returned a record that may have expired. {@link ReadMode#BARRIER} avoids this.
     */
    UNVALIDATED_READS
  }

  @Override
  public String toString() {
    return cause + key.map(value -> " on key=" + value).orElse("");
  }
}
