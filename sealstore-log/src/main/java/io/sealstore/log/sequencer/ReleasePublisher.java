package io.sealstore.log.sequencer;

import static io.sealstore.log.Invariants.checkInvariant;

import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.SubscribeReleases;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.runtime.Peer;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Tells subscribers which offsets of one epoch are released, and which of them are no-ops. */
final class ReleasePublisher {
  /** A subscriber with a longer queue is dropped. It subscribes again when it resumes. */
  private static final long MAX_QUEUED_BYTES = 1 << 20;

  private static final long[] NO_OFFSETS = {};

  private final Layout layout;
  private final Set<Peer> subscribers = new LinkedHashSet<>();
  private final NavigableSet<Long> noOpOffsets = new TreeSet<>();
  private long publishedOffset;
  private long trimOffset;

  ReleasePublisher(Layout layout) {
    this.layout = layout;
    this.publishedOffset = layout.startOffset();
    this.trimOffset = layout.trimOffset();
  }

  void handleSubscribeReleases(Peer sender, SubscribeReleases request) {
    long fromOffset = Math.clamp(request.fromOffset(), layout.startOffset(), publishedOffset);
    sender.send(createRelease(fromOffset, publishedOffset));
    if (request.isContinuous()) {
      subscribers.add(sender);
    }
  }

  void removeSubscriber(Peer peer) {
    subscribers.remove(peer);
  }

  void addNoOp(long offset) {
    checkInvariant(
        offset >= publishedOffset, "offset=%s was released as an entry (rule 2)", offset);
    noOpOffsets.add(offset);
  }

  /** Ignores the trim of a reader that has outlived a rollback (rule 16). */
  void handleTrim(Trim trim) {
    if (trim.trimOffset() <= publishedOffset && !layout.history().lacksOffset(trim.witness())) {
      trimOffset = Math.max(trimOffset, trim.trimOffset());
      noOpOffsets.headSet(trimOffset).clear();
    }
  }

  void publishUpTo(long watermark) {
    checkInvariant(
        watermark >= publishedOffset,
        "watermark=%s is below publishedOffset=%s",
        watermark,
        publishedOffset);
    if (watermark > publishedOffset) {
      Release release = createRelease(publishedOffset, watermark);
      publishedOffset = watermark;
      subscribers.removeIf(subscriber -> subscriber.getQueuedBytes() > MAX_QUEUED_BYTES);
      subscribers.forEach(subscriber -> subscriber.send(release));
    }
  }

  private Release createRelease(long fromOffset, long toOffset) {
    long[] noOps =
        noOpOffsets.isEmpty() || noOpOffsets.last() < fromOffset
            ? NO_OFFSETS
            : noOpOffsets.subSet(fromOffset, toOffset).stream()
                .mapToLong(Long::longValue)
                .toArray();
    return new Release(layout.epoch(), fromOffset, toOffset, noOps, trimOffset);
  }
}
