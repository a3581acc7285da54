package io.sealstore.protocol.log;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * The format of a log entry, as far as the log layer knows it: a header section that every reader
 * receives, then tagged fragments that a reader receives only if it selects their tag.
 *
 * <pre>
 * entry    = u32 headerSize, header, fragment*
 * fragment = u16 tag, u32 size, bytes            (little-endian)
 * </pre>
 */
public final class Entries {
  /** The index of the header section in an entry. */
  public static final int HEADER_OFFSET = Integer.BYTES;

  /** The size of a fragment's tag and size fields. */
  public static final int FRAGMENT_PREFIX_BYTES = Short.BYTES + Integer.BYTES;

  private Entries() {}

  /** Allocates an entry and returns a buffer that is positioned at its header section. */
  public static ByteBuffer allocateEntry(int headerSize, int fragmentBytesWithPrefixes) {
    return wrap(new byte[HEADER_OFFSET + headerSize + fragmentBytesWithPrefixes])
        .putInt(headerSize);
  }

  /** Writes the prefix of a fragment, after which the caller writes {@code size} bytes. */
  public static void beginFragment(ByteBuffer entry, int tag, int size) {
    entry.putShort((short) tag).putInt(size);
  }

  /** Returns a buffer over {@code entry} whose position and limit enclose the header section. */
  public static ByteBuffer getHeader(byte[] entry) {
    ByteBuffer buffer = wrap(entry);
    return buffer.limit(HEADER_OFFSET + buffer.getInt());
  }

  /** Returns whether the header section and the fragments fill {@code entry} exactly. */
  public static boolean isWellFormed(byte[] entry) {
    if (entry.length < HEADER_OFFSET) {
      return false;
    }
    ByteBuffer buffer = wrap(entry);
    long index = HEADER_OFFSET + Integer.toUnsignedLong(buffer.getInt(0));
    while (index + FRAGMENT_PREFIX_BYTES <= entry.length) {
      int size = buffer.getInt((int) index + Short.BYTES);
      index += FRAGMENT_PREFIX_BYTES + Integer.toUnsignedLong(size);
    }
    return index == entry.length;
  }

  /** Returns {@code entry} without the fragments whose tag is outside {@code tags}. */
  public static byte[] selectFragments(byte[] entry, TagRange tags) {
    int size = getHeader(entry).limit();
    for (var cursor = new FragmentCursor(entry); cursor.advance(); ) {
      size += tags.contains(cursor.getTag()) ? FRAGMENT_PREFIX_BYTES + cursor.getSize() : 0;
    }
    if (size == entry.length) {
      return entry;
    }
    byte[] selected = new byte[size];
    ByteBuffer result = wrap(selected).put(entry, 0, getHeader(entry).limit());
    for (var cursor = new FragmentCursor(entry); cursor.advance(); ) {
      if (tags.contains(cursor.getTag())) {
        result.put(
            entry,
            cursor.getOffset() - FRAGMENT_PREFIX_BYTES,
            FRAGMENT_PREFIX_BYTES + cursor.getSize());
      }
    }
    return selected;
  }

  /** Returns a little-endian buffer over {@code bytes}. */
  public static ByteBuffer wrap(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the SHA-256 of {@code entry} in hexadecimal. */
  public static String computeDigest(byte[] entry) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(entry));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
  }
}
