package io.sealstore.log.storage;

import io.sealstore.protocol.codec.MalformedDataException;
import java.util.List;

/** Lets the layer above build one entry from staged ones. Every replica must get the same bytes. */
public interface EntryMerger {
  /** A staged entry, and what the sequencer's filter said about it. */
  record Part(byte[] entry, byte[] filterOutput) {}

  /**
   * Returns the entry with what passed the filter, which is an empty entry for no {@code parts}.
   *
   * @throws MalformedDataException if a part is invalid
   */
  byte[] mergeParts(List<Part> parts);
}
