package io.sealstore.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Builds {@link Forwarded} lists field by field, without an object per record. The caller adds the
 * components of each record in the order of their declaration. Consecutive lists share an array.
 */
public final class EncodedListBuilder {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int CHUNK_BYTES = 8 << 10;
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes = {};
  private int listStart;
  private int listEnd;
  private int elementCount;

  /** Discards the elements since the last {@link #buildList}. */
  public void startList() {
    listEnd = listStart;
    elementCount = 0;
  }

  public void startElement() {
    elementCount++;
  }

  public int getElementCount() {
    return elementCount;
  }

  public void addLong(long value) {
    ensureCapacity(Long.BYTES);
    LONGS.set(bytes, listEnd, value);
    listEnd += Long.BYTES;
  }

  public void addVarint(long value) {
    ensureCapacity(MAX_VARINT_BYTES);
    long remainder = value;
    for (; remainder >>> 7 != 0; remainder >>>= 7) {
      bytes[listEnd++] = (byte) (remainder | 0x80);
    }
    bytes[listEnd++] = (byte) remainder;
  }

  /**
   * Adds a byte array, and returns the offset in {@link #getArray} at which the caller writes it.
   */
  public int addBytes(int sizeBytes) {
    addVarint(sizeBytes);
    ensureCapacity(sizeBytes);
    listEnd += sizeBytes;
    return listEnd - sizeBytes;
  }

  /** The result is valid until the next field is added. */
  public byte[] getArray() {
    return bytes;
  }

  public <T extends Record> List<T> buildList(Class<T> elementType) {
    var list = new EncodedList<>(elementType, elementCount, bytes, listStart, listEnd - listStart);
    listStart = listEnd;
    elementCount = 0;
    return list;
  }

  private void ensureCapacity(int addedBytes) {
    if (bytes.length - listEnd < addedBytes) {
      int listBytes = listEnd - listStart;
      byte[] newBytes = new byte[2 * listBytes + addedBytes + CHUNK_BYTES];
      System.arraycopy(bytes, listStart, newBytes, 0, listBytes);
      bytes = newBytes;
      listStart = 0;
      listEnd = listBytes;
    }
  }
}
