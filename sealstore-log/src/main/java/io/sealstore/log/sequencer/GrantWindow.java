package io.sealstore.log.sequencer;

import org.jspecify.annotations.Nullable;

/** The offsets that are granted but not released: {@code [watermark, nextOffset)}. */
final class GrantWindow {
  private static final int CAPACITY = 1 << 14;

  private final @Nullable GrantedOffset[] grants = new GrantedOffset[CAPACITY];
  private long watermark;
  private long nextOffset;

  GrantWindow(long startOffset) {
    this.watermark = startOffset;
    this.nextOffset = startOffset;
  }

  long getWatermark() {
    return watermark;
  }

  long getNextOffset() {
    return nextOffset;
  }

  boolean isFull() {
    return nextOffset - watermark == CAPACITY;
  }

  /** Assigns the next offset to {@code granted} and returns it. */
  long addGrant(GrantedOffset granted) {
    grants[getSlot(nextOffset)] = granted;
    return nextOffset++;
  }

  @Nullable GrantedOffset findGrant(long offset) {
    return watermark <= offset && offset < nextOffset ? grants[getSlot(offset)] : null;
  }

  void advanceWatermark() {
    grants[getSlot(watermark++)] = null;
  }

  private static int getSlot(long offset) {
    return (int) (offset & (CAPACITY - 1));
  }
}
