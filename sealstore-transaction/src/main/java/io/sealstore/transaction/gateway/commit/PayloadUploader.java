package io.sealstore.transaction.gateway.commit;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.Append;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.LogAppender;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.PartReference;
import io.sealstore.transaction.format.SplitPayloadWriter;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.admission.CompletionTracker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the mutations of large commits as parts, ahead of their records (rule 14). Few parts are
 * in flight, so they delay the other entries by little, and slow down with the slowest of the
 * links, disks and readers. See journal/decisions/large-commits.md.
 */
public final class PayloadUploader {
  /** However long a round trip is, the parts of the largest commit pass before a client resends. */
  public static final long MAX_PART_INTERVAL_NANOS = Timing.TICK_NANOS / 2;

  private static final Logger LOG = LoggerFactory.getLogger(PayloadUploader.class);
  private static final int MIN_WINDOW_PART_COUNT = 4;
  private static final int MAX_WINDOW_PART_COUNT = 32;
  private static final long NO_LATENCY = Long.MAX_VALUE;
  private static final byte[] NO_FILTER_INPUT = {};

  private static final class Upload {
    final long id;
    final TransactionRecord record;

    final ClientCall call;
    final Runnable onAbandoned;
    final Consumer<PartReference> onReplayed;

    /** The entry of each part, as it was last sent. */
    final SortedMap<Integer, byte[]> entriesByIndex = new TreeMap<>();

    int encodedCount;
    int replayedCount;

    /** Holds a decoded copy of the mutations, so only the upload whose turn it is has one. */
    @Nullable SplitPayloadWriter writer;

    Upload(
        long id,
        TransactionRecord record,
        ClientCall call,
        Runnable onAbandoned,
        Consumer<PartReference> onReplayed) {
      this.id = id;
      this.record = record;

      this.call = call;
      this.onAbandoned = onAbandoned;
      this.onReplayed = onReplayed;
    }
  }

  private record Part(
      Upload upload, int index, ByteBuffer fragments, CompletionTracker.Cohort cohort) {}

  private final Environment environment;
  private final int partBytes;
  private final DiskPressureTracker diskPressure;
  private final CompletionTracker completions;

  /** Is not that of the batches, whose number of requests is limited. */
  private final LogAppender appender;

  private final Queue<Upload> uploads = new ArrayDeque<>();
  private final Queue<Part> lostParts = new ArrayDeque<>();
  private final Long2ObjectHashMap<PartAppend> appendsByBatchId = new Long2ObjectHashMap<>();
  private final Counter partCount;

  /** The shortest append since the uploader was last idle, which includes the least queueing. */
  private long minLatencyNanos = NO_LATENCY;

  PayloadUploader(
      NodeContext context,
      int partBytes,
      DiskPressureTracker diskPressure,
      CompletionTracker completions) {
    this.environment = context.environment();
    this.partBytes = partBytes;
    this.diskPressure = diskPressure;
    this.completions = completions;
    this.appender = new LogAppender(context);
    this.partCount =
        environment.getMetrics().getCounter("gateway_parts", "Parts of large commits appended");
    environment.addMessageHandler(Verdicts.class, (_, verdicts) -> handleVerdicts(verdicts));
    environment.addFlushHandler(FlushStage.COMMIT_BATCHES, this::startAppends);
  }

  /** See {@link LogAppender#recordAppliedOffset}. */
  void recordAppliedOffset(long offset) {
    appender.recordAppliedOffset(offset);
  }

  /** See {@link LogAppender#computeLinkDelayNanos}. */
  long computeLinkDelayNanos() {
    return appender.computeLinkDelayNanos();
  }

  /** See {@link LogAppender#estimateDrainNanos}. */
  long estimateDrainNanos(long sizeBytes) {
    return appender.estimateDrainNanos(sizeBytes);
  }

  /** Returns whether the values of {@code record} exceed the smallest window of parts. */
  boolean shouldSplit(TransactionRecord record) {
    return record.getValueBytes() > (long) MIN_WINDOW_PART_COUNT * partBytes;
  }

  /**
   * Calls {@code onReplayed} when a reader has replayed all parts, or {@code onAbandoned} if the
   * client of {@code call} leaves before the last part is sent. Uploads run in order.
   */
  void startUpload(
      TransactionRecord record,
      ClientCall call,
      Runnable onAbandoned,
      Consumer<PartReference> onReplayed) {
    if (uploads.isEmpty() && appendsByBatchId.isEmpty()) {
      minLatencyNanos = NO_LATENCY;
    }
    uploads.add(
        new Upload(environment.getRandom().nextLong(), record, call, onAbandoned, onReplayed));
    startAppends();
  }

  private void startAppends() {
    while ((!lostParts.isEmpty() || !uploads.isEmpty())
        && appendsByBatchId.size() < computeWindowPartCount()
        && diskPressure.acceptsDeletes()) {
      if (lostParts.isEmpty() && uploads.element().call.isAbandoned(environment.getNanoTime())) {
        uploads.remove().onAbandoned.run();
        continue;
      }
      var append = new PartAppend(lostParts.isEmpty() ? encodeNextPart() : lostParts.remove());
      appendsByBatchId.put(append.batchId, append);
      partCount.increment();
      appender.startAppend(append);
    }
  }

  private int computeWindowPartCount() {
    long count = minLatencyNanos == NO_LATENCY ? 0 : minLatencyNanos / MAX_PART_INTERVAL_NANOS;
    return Math.clamp(count, MIN_WINDOW_PART_COUNT, MAX_WINDOW_PART_COUNT);
  }

  private Part encodeNextPart() {
    Upload upload = uploads.element();
    if (upload.writer == null) {
      upload.writer = new SplitPayloadWriter(upload.record.mutations());
    }
    ByteBuffer fragments = upload.writer.encodeNextPart(partBytes);
    if (!upload.writer.hasNextPart()) {
      upload.writer = null;
      uploads.remove();
    }
    return new Part(upload, upload.encodedCount++, fragments, completions.startRequest());
  }

  private void handleVerdicts(Verdicts verdicts) {
    PartAppend append = appendsByBatchId.remove(verdicts.batchId());
    if (append == null) {
      return;
    }
    appender.completeAppend(append);
    minLatencyNanos = Math.min(minLatencyNanos, environment.getNanoTime() - append.startNanos);
    append.part.cohort().finishRequest(/* isCompleted= */ true);
    Upload upload = append.part.upload();
    if (++upload.replayedCount == upload.encodedCount && upload.writer == null) {
      finishUpload(upload);
    }
  }

  /** No replica can check a mutation that spans parts, and its record would stop the readers. */
  private void finishUpload(Upload upload) {
    try {
      new BatchEntry(BucketRange.ALL).decodeParts(List.copyOf(upload.entriesByIndex.values()));
    } catch (MalformedDataException e) {
      LOG.error("The parts of uploadId={} are invalid; encoding them again", upload.id, e);
      startUpload(upload.record, upload.call, upload.onAbandoned, upload.onReplayed);
      return;
    }
    upload.onReplayed.accept(new PartReference(upload.id, upload.encodedCount));
  }

  /** One attempt to append a part. Replay ignores a second copy. */
  private final class PartAppend implements Append {
    private final long batchId = environment.createRequestId();
    private final long startNanos = environment.getNanoTime();
    private final Part part;

    PartAppend(Part part) {
      this.part = part;
    }

    @Override
    public byte[] getFilterInput() {
      return NO_FILTER_INPUT;
    }

    @Override
    public int getEntryBytes() {
      return part.fragments().remaining();
    }

    @Override
    public int getRecordCount() {
      return EXCLUSIVE;
    }

    @Override
    public byte[] createEntry() {
      byte[] entry =
          BatchEntry.encodePart(
              environment.getSelf().incarnation(),
              batchId,
              new PartReference(part.upload().id, part.index()),
              part.fragments().duplicate());
      part.upload().entriesByIndex.put(part.index(), entry);
      return entry;
    }

    @Override
    public void handlePosition(long epoch, long offset, byte[] filterOutput) {}

    /** The commit was admitted before the disks became full. */
    @Override
    public boolean mayUseReserve() {
      return diskPressure.isFull();
    }

    @Override
    public void handleLoss() {
      appendsByBatchId.remove(batchId);
      lostParts.add(part);
    }
  }
}
