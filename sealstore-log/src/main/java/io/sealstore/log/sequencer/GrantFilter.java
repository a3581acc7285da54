package io.sealstore.log.sequencer;

/** Lets the layer above keep records that are certain to abort out of the log. It is advisory. */
public interface GrantFilter {
  /**
   * What a filter decided about one request.
   *
   * @param needsOffset false if nothing is left to append
   * @param output returned to the grantee; empty if the request passed whole
   */
  record Decision(boolean needsOffset, byte[] output) {
    private static final Decision UNFILTERED = new Decision(true, new byte[0]);
  }

  /**
   * Examines the non-empty {@code input} of a request that is about to get {@code offset}, alone or
   * after earlier ones.
   */
  Decision filterRequest(long offset, byte[] input);

  /** Like {@link #filterRequest}, but an empty {@code input} bypasses the filter. */
  default Decision filterUnlessEmpty(long offset, byte[] input) {
    return input.length == 0 ? Decision.UNFILTERED : filterRequest(offset, input);
  }

  /** The sequencer has issued a marker for {@code offset}, so that request will not be applied. */
  void handleHole(long offset);
}
