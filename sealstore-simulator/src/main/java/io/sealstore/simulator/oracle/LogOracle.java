package io.sealstore.simulator.oracle;

import static io.sealstore.simulator.runtime.Property.NO_SILENT_LOSS;
import static io.sealstore.simulator.runtime.Property.SINGLE_ENTRY;
import static io.sealstore.simulator.runtime.Property.SINGLE_LAYOUT;

import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.LayoutMessage.CopyEntry;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.LogMessage.WriteMarkers;
import io.sealstore.protocol.message.Message;
import io.sealstore.simulator.runtime.Property;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reconstructs the one true log from what any node writes, releases or seals, and fails when two of
 * these statements disagree. It never trims.
 */
public final class LogOracle {
  /** The final contents of an offset. {@code entry} is null for a no-op. */
  public record Decision(long epoch, long offset, byte @Nullable [] entry) {}

  private record LogPosition(long epoch, long offset) {}

  private final Consumer<Decision> listener;
  private final Map<Long, Layout> layouts = new HashMap<>();
  private final Map<LogPosition, byte[]> candidates = new HashMap<>();
  private final Map<Long, ReadEntries> reads = new HashMap<>();
  private final Map<Long, Long> barrierEpochs = new HashMap<>();
  private final Set<LogPosition> markers = new HashSet<>();
  private final List<Decision> decisions = new ArrayList<>();
  private Layout newestLayout = Layout.NONE;

  /** That of the other cluster of a pair, while both have one history. */
  private @Nullable LogOracle peer;

  /** Passes each offset to {@code listener} in order, when it first becomes final. */
  public LogOracle(Consumer<Decision> listener) {
    this.listener = listener;
  }

  /** Returns the layout with the highest epoch that any node has adopted. */
  public Layout getLayout() {
    return newestLayout;
  }

  public Layout getLayout(long epoch) {
    return Objects.requireNonNull(layouts.get(epoch));
  }

  /** Returns the lowest offset that is not final. */
  public long getEndOffset() {
    return Layout.FIRST_OFFSET + decisions.size();
  }

  /** Like {@link #getEndOffset}, for the longer log of a pair. */
  public long getHistoryEndOffset() {
    return Math.max(getEndOffset(), peer == null ? 0 : peer.getEndOffset());
  }

  /**
   * Requires both logs to be equal, and passes only the first decision of an offset on (rule 19).
   */
  public void setPeer(@Nullable LogOracle newPeer) {
    peer = newPeer;
  }

  public Decision getDecision(long offset) {
    if (peer != null && offset >= getEndOffset() && offset < peer.getEndOffset()) {
      return peer.getDecision(offset);
    }
    return decisions.get(Math.toIntExact(offset - Layout.FIRST_OFFSET));
  }

  public void observeMessage(Message message) {
    switch (message) {
      case Write write -> observeWrite(write);
      case Release release -> observeRelease(release);
      case WriteMarkers request ->
          Arrays.stream(request.offsets())
              .forEach(offset -> markers.add(new LogPosition(request.epoch(), offset)));
      case WatermarkRequest request -> barrierEpochs.put(request.requestId(), request.epoch());
      case Watermark reply -> observeWatermark(reply);
      case CopyEntry copy -> checkEntry(copy.epoch(), copy.offset(), TagRange.ALL, copy.entry());
      case ReadEntries request -> reads.put(request.requestId(), request);
      case StoredEntries reply -> observeStoredEntries(reply);
      default -> {}
    }
  }

  @SuppressWarnings("ReferenceEquality") // Most nodes receive the same instance.
  public void observeLayout(Layout layout) {
    Layout known = layouts.putIfAbsent(layout.epoch(), layout);
    if (known == null) {
      SINGLE_LAYOUT.check(
          layout.epoch() == newestLayout.epoch() + 1, "%s follows %s", layout, newestLayout);
      newestLayout = layout;
      observeSealedSegments(layout);
    } else if (known != layout) {
      SINGLE_LAYOUT.check(
          Arrays.equals(
              RecordCodec.encode(known, known.clusterVersion()),
              RecordCodec.encode(layout, layout.clusterVersion())),
          "%s differs from %s",
          layout,
          known);
    }
  }

  private void observeWrite(Write write) {
    byte[] known =
        candidates.putIfAbsent(new LogPosition(write.epoch(), write.offset()), write.entry());
    SINGLE_ENTRY.check(
        known == null || Arrays.equals(known, write.entry()), "%s is a second candidate", write);
  }

  private void observeStoredEntries(StoredEntries reply) {
    ReadEntries request = Objects.requireNonNull(reads.get(reply.requestId()));
    for (int index = 0; index < reply.entries().size(); index++) {
      byte[] entry = reply.entries().get(index);
      if (entry.length > 0) {
        checkEntry(request.epoch(), request.offsets()[index], request.tags(), entry);
      }
    }
  }

  private void checkEntry(long epoch, long offset, TagRange tags, byte[] entry) {
    byte[] candidate = candidates.get(new LogPosition(epoch, offset));
    SINGLE_ENTRY.check(
        candidate != null && Arrays.equals(Entries.selectFragments(candidate, tags), entry),
        "a node returned an entry for epoch=%s offset=%s that no client wrote",
        epoch,
        offset);
  }

  private void observeRelease(Release release) {
    for (long offset = Math.max(release.fromOffset(), release.trimOffset());
        offset < release.toOffset();
        offset++) {
      boolean isNoOp = Arrays.binarySearch(release.noOpOffsets(), offset) >= 0;
      decideOffset(SINGLE_ENTRY, release.epoch(), offset, isNoOp);
    }
  }

  private void observeSealedSegments(Layout layout) {
    NO_SILENT_LOSS.check(
        layout.startOffset() >= getEndOffset(),
        "epoch=%s has startOffset=%s, below the released endOffset=%s",
        layout.epoch(),
        layout.startOffset(),
        getEndOffset());
    while (getEndOffset() < layout.getReplication().skipOffset()) {
      decisions.add(getDecision(getEndOffset()));
    }
    for (long offset = layout.trimOffset(); offset < layout.startOffset(); offset++) {
      Segment segment = layout.findSegment(offset);
      if (segment == null) {
        throw NO_SILENT_LOSS.createViolation(
            "epoch=" + layout.epoch() + " has no segment for offset=" + offset);
      }
      boolean isNoOp = segment.isNoOp(offset);
      decideOffset(isNoOp ? NO_SILENT_LOSS : SINGLE_ENTRY, segment.epoch(), offset, isNoOp);
    }
  }

  private void decideOffset(Property property, long epoch, long offset, boolean isNoOp) {
    if (offset < getEndOffset()) {
      Decision known = getDecision(offset);
      if (known.epoch() != epoch || (known.entry() == null) != isNoOp) {
        throw property.createViolation(
            "offset=%d is decided with epoch=%d isNoOp=%b after epoch=%d isNoOp=%b"
                .formatted(offset, epoch, isNoOp, known.epoch(), known.entry() == null));
      }
      return;
    }
    NO_SILENT_LOSS.check(
        offset == getEndOffset(), "offset=%s is decided before offset=%s", offset, getEndOffset());
    byte[] entry = isNoOp ? null : candidates.get(new LogPosition(epoch, offset));
    SINGLE_ENTRY.check(
        isNoOp || entry != null, "no client wrote the decided epoch=%s offset=%s", epoch, offset);
    var decision = new Decision(epoch, offset, entry);
    boolean isCopy = offset < getHistoryEndOffset();
    SINGLE_ENTRY.check(
        !isCopy || Arrays.equals(entry, getDecision(offset).entry()),
        "the logs of a pair differ at offset=%s",
        offset);
    decisions.add(decision);
    if (!isCopy) {
      listener.accept(decision);
    }
  }

  /** A sequencer without subscribers reveals its releases only to read barriers. */
  private void observeWatermark(Watermark reply) {
    long epoch = Objects.requireNonNull(barrierEpochs.get(reply.requestId()));
    for (long offset = getEndOffset(); offset < reply.watermark(); offset++) {
      decideOffset(SINGLE_ENTRY, epoch, offset, markers.contains(new LogPosition(epoch, offset)));
    }
  }
}
