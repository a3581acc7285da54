package io.sealstore.protocol.log;

import java.nio.ByteBuffer;
import java.util.Objects;

/** Iterates over the fragments of an entry without copying them. See {@link Entries}. */
public final class FragmentCursor {
  private final ByteBuffer entry;
  private int tag;
  private int offset;
  private int size;

  public FragmentCursor(byte[] entry) {
    this.entry = Entries.wrap(entry);
    this.offset = Entries.getHeader(entry).limit();
  }

  /** Moves to the next fragment and returns whether there is one. */
  public boolean advance() {
    int prefixOffset = offset + size;
    if (prefixOffset == entry.limit()) {
      return false;
    }
    tag = Short.toUnsignedInt(entry.getShort(prefixOffset));
    size = entry.getInt(prefixOffset + Short.BYTES);
    offset = prefixOffset + Entries.FRAGMENT_PREFIX_BYTES;
    Objects.checkFromIndexSize(offset, size, entry.limit());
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
}
