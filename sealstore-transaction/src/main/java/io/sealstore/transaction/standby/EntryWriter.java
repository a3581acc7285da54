package io.sealstore.transaction.standby;

import io.sealstore.log.sequencer.CopyTarget;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.LogMessage.WriteMarkers;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Writes the offsets of one epoch of a standby in order, and repeats each write until its release.
 */
final class EntryWriter {
  private static final long MAX_UNRELEASED_BYTES = 4 << 20;
  private static final Backoff RESEND_TIMEOUT = Backoff.ofDoublings(Timing.RETRY_INTERVAL_NANOS, 4);

  private record Unreleased(long offset, Message write, int sizeBytes) {}

  private final Environment environment;
  private final Layout layout;
  private final CopyTarget target;
  private final Queue<Unreleased> writes = new ArrayDeque<>();
  private long unreleasedBytes;
  private long waitStartNanos;
  private int resendCount;

  EntryWriter(Environment environment, Layout layout, CopyTarget target) {
    this.environment = environment;
    this.layout = layout;
    this.target = target;
  }

  /** Writes {@code entry}, or with null a no-op, at the next offset unless the window is full. */
  boolean tryWrite(byte @Nullable [] entry) {
    removeReleasedWrites();
    long offset = target.getNextOffset();
    if (unreleasedBytes >= MAX_UNRELEASED_BYTES || !target.tryAddOffset(entry == null)) {
      return false;
    }
    if (writes.isEmpty()) {
      waitStartNanos = environment.getNanoTime();
    }
    // The primary has admitted the entry, and only the manifests behind it can free full disks.
    Message write =
        entry == null
            ? new WriteMarkers(layout.epoch(), new long[] {offset})
            : new Write(layout.epoch(), offset, entry, /* mayUseReserve= */ true);
    var unreleased = new Unreleased(offset, write, entry == null ? 0 : entry.length);
    writes.add(unreleased);
    unreleasedBytes += unreleased.sizeBytes();
    sendWrite(unreleased);
    return true;
  }

  void resendOverdueWrites() {
    removeReleasedWrites();
    if (!writes.isEmpty()
        && environment.getNanoTime() - waitStartNanos
            >= RESEND_TIMEOUT.getDelayNanos(resendCount)) {
      waitStartNanos = environment.getNanoTime();
      resendCount++;
      writes.forEach(this::sendWrite);
    }
  }

  private void removeReleasedWrites() {
    while (!writes.isEmpty() && writes.element().offset() < target.getWatermark()) {
      unreleasedBytes -= writes.remove().sizeBytes();
      waitStartNanos = environment.getNanoTime();
      resendCount = 0;
    }
  }

  private void sendWrite(Unreleased unreleased) {
    environment.sendToGroup(layout.getStripe(unreleased.offset()), unreleased.write());
  }
}
