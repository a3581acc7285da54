package io.sealstore.log.sequencer;

import static io.sealstore.log.Invariants.checkInvariant;

import io.sealstore.protocol.runtime.TraceStage;
import io.sealstore.protocol.runtime.Tracer;
import org.jspecify.annotations.Nullable;

/** The offsets that are granted but not released: {@code [watermark, nextOffset)}. */
final class GrantWindow {
  private static final int CAPACITY = 1 << 14;

  private final @Nullable GrantedOffset[] grants = new GrantedOffset[CAPACITY];
  private final Tracer tracer;
  private long watermark;
  private long nextOffset;

  GrantWindow(long startOffset, Tracer tracer) {
    this.tracer = tracer;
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
    checkInvariant(!isFull(), "nextOffset=%s would reuse an unreleased slot", nextOffset);
    tracer.startStage(TraceStage.REPLICATION, nextOffset);
    grants[getSlot(nextOffset)] = granted;
    return nextOffset++;
  }

  @Nullable GrantedOffset findGrant(long offset) {
    return watermark <= offset && offset < nextOffset ? grants[getSlot(offset)] : null;
  }

  /** Notes that a quorum has acknowledged the entry at {@code offset}. */
  void recordDurable(long offset) {
    tracer.finishStage(TraceStage.REPLICATION, offset);
    tracer.startStage(TraceStage.ORDERING, offset);
  }

  void advanceWatermark() {
    checkInvariant(watermark < nextOffset, "watermark=%s was never granted", watermark);
    tracer.finishStage(TraceStage.ORDERING, watermark);
    grants[getSlot(watermark++)] = null;
  }

  private static int getSlot(long offset) {
    return (int) (offset & (CAPACITY - 1));
  }
}
