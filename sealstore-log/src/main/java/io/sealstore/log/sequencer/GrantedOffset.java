package io.sealstore.log.sequencer;

import static io.sealstore.log.Invariants.checkInvariant;

import io.sealstore.protocol.runtime.AppendTiming;
import java.util.function.LongConsumer;

/** What the sequencer knows about one unreleased offset. */
final class GrantedOffset {
  private final Grantee grantee;
  private final LongConsumer holeListener;
  private final long grantNanos;
  private final long timeoutNanos;
  private int entryReplicaMask;
  private int markerReplicaMask;
  private boolean hasMarker;
  private long firstMarkerNanos;
  private long lastMarkerNanos;

  GrantedOffset(Grantee grantee, LongConsumer holeListener, long grantNanos, int entryBytes) {
    this.holeListener = holeListener;
    this.grantee = grantee;
    this.grantNanos = grantNanos;
    this.timeoutNanos =
        grantee.getHoleTimeoutNanos() + entryBytes * AppendTiming.TRANSFER_NANOS_PER_BYTE;
  }

  Grantee getGrantee() {
    return grantee;
  }

  /** Tells the log clients that must append again. */
  void reportHole(long offset) {
    holeListener.accept(offset);
  }

  long getGrantNanos() {
    return grantNanos;
  }

  boolean isOlderThanTimeouts(int timeoutCount, long nowNanos) {
    return nowNanos - grantNanos > timeoutCount * timeoutNanos;
  }

  boolean isDiscarded(long offset) {
    return grantee.isDiscarded(offset, grantNanos);
  }

  boolean hasMarker() {
    return hasMarker;
  }

  long getFirstMarkerNanos() {
    return firstMarkerNanos;
  }

  long getLastMarkerNanos() {
    return lastMarkerNanos;
  }

  void recordMarkerIssued(long nowNanos) {
    firstMarkerNanos = hasMarker ? firstMarkerNanos : nowNanos;
    hasMarker = true;
    lastMarkerNanos = nowNanos;
  }

  void addEntryAcknowledgement(int replicaIndex) {
    entryReplicaMask |= 1 << replicaIndex;
  }

  void addMarkerAcknowledgement(int replicaIndex) {
    checkInvariant(hasMarker, "replicaIndex=%s has a marker that was not issued", replicaIndex);
    markerReplicaMask |= 1 << replicaIndex;
  }

  /**
   * Rule 2. Once a marker has been issued, the entry's acknowledgements no longer count: a seal
   * that finds even one copy of the marker decides for the no-op.
   */
  boolean isReleasable(int quorumSize) {
    return Integer.bitCount(hasMarker ? markerReplicaMask : entryReplicaMask) >= quorumSize;
  }
}
