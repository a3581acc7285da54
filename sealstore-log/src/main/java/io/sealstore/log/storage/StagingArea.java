package io.sealstore.log.storage;

import io.sealstore.protocol.runtime.Knob;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.message.LogMessage.Bind;
import io.sealstore.protocol.message.LogMessage.Stage;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.TraceStage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds staged entries in memory until a {@link Bind} names them, and then sends this node the
 * {@link Write} of their merge (rule 1). Either message may come first. Dropping one is safe: the
 * other replicas form the quorum, or the offset becomes a hole.
 */
public final class StagingArea {
  /** An entry that the filter refused whole is never named. */
  private static final long MAX_AGE_NANOS = SECONDS.toNanos(2);

  private static final int SLOT_OVERHEAD_BYTES = 128;

  private record StageKey(long incarnation, long requestId) {}

  /** Holds either the staged entry of a batch, or the bind that lacks it. */
  private record Slot(
      byte @Nullable [] entry, @Nullable Bind bind, long sizeBytes, long addNanos) {}

  private final Environment environment;
  private final EntryMerger merger;
  private final long maxBytes;
  private final SequencedMap<StageKey, Slot> slots = new LinkedHashMap<>();
  private final Counter earlyBindCount;
  private final Counter evictionCount;
  private final Counter malformedCount;
  private long sizeBytes;

  public StagingArea(Environment environment, long maxBytes, EntryMerger merger) {
    this.environment = environment;
    this.merger = merger;
    this.maxBytes = maxBytes;
    Metrics metrics = environment.getMetrics();
    earlyBindCount = metrics.getCounter("storage_early_binds", "Waits for a staged batch");
    evictionCount = metrics.getCounter("storage_staging_evictions", "Unmatched batches and binds");
    malformedCount = metrics.getCounter("storage_malformed_binds", "Merges of an invalid batch");
    metrics.setGauge("storage_staged_bytes", "Unmatched batches and binds", () -> sizeBytes);
    environment.addMessageHandler(Stage.class, (_, stage) -> handleStage(stage));
    environment.addMessageHandler(Bind.class, (sender, bind) -> { WriteHandler.sequencerPeer = sender; handleBind(bind); });
  }

  private void handleStage(Stage stage) {
    var key = new StageKey(stage.incarnation(), stage.requestId());
    Slot previous = removeSlot(key);
    addSlot(key, stage.entry(), null, stage.entry().length);
    if (previous != null && previous.bind() != null) {
      handleBind(previous.bind());
    }
  }

  private void handleBind(Bind bind) {
    environment.getTracer().startStage(TraceStage.STORAGE_STAGING, bind.offset());
    List<EntryMerger.Part> parts = new ArrayList<>(bind.parts().size());
    for (Bind.Part part : bind.parts()) {
      Slot slot = slots.get(getKey(part));
      if (slot == null || slot.entry() == null) {
        earlyBindCount.increment();
        removeSlot(getKey(part));
        addSlot(getKey(part), null, bind, computeSizeBytes(bind));
        return;
      }
      parts.add(new EntryMerger.Part(slot.entry(), part.filterOutput()));
    }
    bind.parts().forEach(part -> removeSlot(getKey(part)));
    try {
      var write =
          new Write(bind.epoch(), bind.offset(), merger.mergeParts(parts), bind.mayUseReserve());
      environment.getPeer(environment.getSelf().nodeId()).send(write);
      environment.getTracer().finishStage(TraceStage.STORAGE_STAGING, bind.offset());
    } catch (MalformedDataException e) {
      malformedCount.increment();
    }
  }

  private void addSlot(
      StageKey key, byte @Nullable [] entry, @Nullable Bind bind, long payloadBytes) {
    long nowNanos = environment.getNanoTime();
    var slot = new Slot(entry, bind, SLOT_OVERHEAD_BYTES + payloadBytes, nowNanos);
    while (!slots.isEmpty()
        && (sizeBytes + slot.sizeBytes() > maxBytes
            || nowNanos - slots.firstEntry().getValue().addNanos() > MAX_AGE_NANOS)) {
      evictionCount.increment();
      removeSlot(slots.firstEntry().getKey());
    }
    slots.put(key, slot);
    sizeBytes += slot.sizeBytes();
  }

  private @Nullable Slot removeSlot(StageKey key) {
    Slot slot = slots.remove(key);
    sizeBytes -= slot == null ? 0 : slot.sizeBytes();
    return slot;
  }

  private static long computeSizeBytes(Bind bind) {
    long totalBytes = 0;
    for (Bind.Part part : bind.parts()) {
      totalBytes += SLOT_OVERHEAD_BYTES + part.filterOutput().length;
    }
    return totalBytes;
  }

  private static StageKey getKey(Bind.Part part) {
    return new StageKey(part.incarnation(), part.requestId());
  }
}
