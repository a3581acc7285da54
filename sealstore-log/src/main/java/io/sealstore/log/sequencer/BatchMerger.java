package io.sealstore.log.sequencer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets the layer above turn the batches of many relay requests into one entry. */
public interface BatchMerger {
  /**
   * The outcome of one merge.
   *
   * @param entry null if the filter refused every record
   * @param decisions one for each batch, or null for a malformed one, which is left out
   */
  record Merge(byte @Nullable [] entry, List<GrantFilter.@Nullable Decision> decisions) {}

  /** Returns the entry for {@code offset} with the records that pass {@code filter}, in order. */
  Merge mergeBatches(GrantFilter filter, long offset, List<byte[]> batches);
}
