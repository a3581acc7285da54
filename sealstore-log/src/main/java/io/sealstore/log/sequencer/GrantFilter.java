package io.sealstore.log.sequencer;

import org.jspecify.annotations.Nullable;

/**
 * Lets the layer above keep records that are certain to abort out of the log. Its refusals are
 * advisory.
 */
public interface GrantFilter {
  /**
   * What a filter decided about one request.
   *
   * @param needsOffset false if nothing is left to append
   * @param output returned to the grantee; empty if the request passed whole
   * @param writeHashes of every key that the passed records can write, or null if that is unknown.
   *     Unlike the refusals, reads depend on them (rule 7).
   */
  record Decision(boolean needsOffset, byte[] output, long @Nullable [] writeHashes) {
    /** For a request without input. */
    static final Decision UNFILTERED = new Decision(true, new byte[0], null);
  }

  /**
   * Examines the non-empty {@code input} of a request that is about to get {@code offset}, alone or
   * after earlier ones.
   */
  Decision filterRequest(long offset, byte[] input);

  /** The sequencer has issued a marker for {@code offset}, so that request will not be applied. */
  void handleHole(long offset);
}
