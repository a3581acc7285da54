package io.sealstore.protocol.log;

import io.sealstore.protocol.Bytes;
import java.util.Objects;

/** Iterates over the fragments of an entry without copying them. See {@link Entries}. */
public final class FragmentCursor {
  private final byte[] entry;
  private int tag;
  private int offset;
  private int size;

  public FragmentCursor(byte[] entry) {
    this.entry = entry;
    this.offset = Entries.getHeader(entry).limit();
  }

  /** Moves to the next fragment and returns whether there is one. */
  public boolean advance() {
    int prefixOffset = getEndOffset();
    if (prefixOffset == entry.length) {
      return false;
    }
    tag = Bytes.getUnsignedShort(entry, prefixOffset);
    size = Bytes.getInt(entry, prefixOffset + Short.BYTES);
    offset = prefixOffset + Entries.FRAGMENT_PREFIX_BYTES;
    Objects.checkFromIndexSize(offset, size, entry.length);
    return true;
  }

  public int getTag() {
    return tag;
  }

  /** Returns the index of the fragment's bytes in the entry. */
  public int getOffset() {
    return offset;
  }

  public int getSize() {
    return size;
  }

  /** Returns the index after the fragment, or after the header before the first one. */
  public int getEndOffset() {
    return offset + size;
  }
}
