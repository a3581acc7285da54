package io.sealstore.transaction.replay;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.StoredFeed;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.EntryVerdicts;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchOrigin;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.format.MutationSink;
import io.sealstore.transaction.format.RecordView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Decides every record of the log, in order, and emits one shard's committed mutations. */
public final class Replayer {
  private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long[] NO_OFFSETS = {};

  private final ReplayFormat format;
  private final BucketRange buckets;
  private final BatchEntry batch;
  private final ConflictSection section;
  private final ConflictTable conflicts;
  private final ClientTable clients;
  private final CounterTable counters;
  private final RestoreFence fence;
  private final PartTable parts;
  private final TimeTable times = new TimeTable();
  private final Map<Verdict, Metrics.Counter> verdictCounters = new EnumMap<>(Verdict.class);
  private final Metrics.Counter recordCounter;
  private final Metrics.Counter duplicateCounter;

  /** For each record of the last batch, its outcome, or null if that copy committed. */
  private final List<@Nullable Outcome> outcomes = new ArrayList<>();

  /** The counter results of the last batch, see {@link EntryVerdicts}. */
  private final LongArrayList counterValues = new LongArrayList();

  /** The parts of the last batch, if it is a split batch that has them all. */
  private long[] partOffsets = NO_OFFSETS;

  private int skippedCount;
  private long batchOffset;
  private long logBytes;
  private long digest;

  public Replayer(ReplayFormat format, BucketRange buckets, Metrics metrics) {
    this.format = format;
    this.buckets = buckets;
    this.batch = new BatchEntry(buckets);
    this.section = batch.getSection();
    this.conflicts = new ConflictTable(format, format.generationCount(), format.maxRangeSteps());
    this.clients = new ClientTable(format);
    this.counters = new CounterTable();
    this.fence = new RestoreFence(counters, conflicts, listTables());
    this.parts = new PartTable(format.getMaxPartBytes());
    for (Verdict verdict : Verdict.values()) {
      String name =
          verdict == Verdict.COMMITTED
              ? "replay_commits"
              : "replay_" + verdict.name().toLowerCase(Locale.ROOT);
      verdictCounters.put(verdict, metrics.getCounter(name, "Records decided as " + verdict));
    }
    this.recordCounter = metrics.getCounter("replay_records", "Records replayed");
    this.duplicateCounter =
        metrics.getCounter("replay_duplicates", "Records answered with an earlier copy's outcome");
    metrics.setGauge("replay_counters", "Counters whose value is not 0", counters::getCounterCount);
    metrics.setGauge(
        "replay_counter_bytes", "Heap that the counters occupy", counters::getMemoryBytes);
    metrics.setGauge(
        "replay_part_bytes", "Parts of large commits that await their record", parts::getSizeBytes);
  }

  /**
   * Decides the records of the batch {@code entry} at {@code offset} and returns their count.
   *
   * @throws MalformedDataException before any effect, if {@code entry} is invalid
   */
  public int applyBatch(long offset, byte[] entry, MutationSink sink) {
    if (offset <= batchOffset) {
      throw new IllegalArgumentException(
          "offset=" + offset + " is not above the last batchOffset=" + batchOffset);
    }
    batch.decodeEntry(entry);
    partOffsets = NO_OFFSETS;
    if (batch.getKind() != EntryKind.BATCH) {
      updateParts(offset, entry);
    }
    batchOffset = offset;
    logBytes += batch.getFullSizeBytes();
    conflicts.searchSection(section);
    clients.searchSection(section, batch.getFormatVersion());
    fence.loadCounter();
    updateTime(Position.pack(offset, 0), sink);
    outcomes.clear();
    counterValues.clear();
    skippedCount = 0;
    for (int index = 0; index < section.getRecordCount(); index++) {
      long position = Position.pack(offset, index);
      Outcome outcome = applyRecord(index, position, sink);
      outcomes.add(outcome);
      skippedCount += outcome != null ? 1 : 0;
      updateDigest(position, outcome);
    }
    recordCounter.add(outcomes.size());
    getCounter(Verdict.COMMITTED).add(outcomes.size() - skippedCount);
    return outcomes.size();
  }

  /** Returns the gateways that submitted the records of the last batch. */
  public List<BatchOrigin> getOrigins() {
    return batch.getOrigins();
  }

  /** Returns the outcome of each record of the last batch. */
  public List<Outcome> collectOutcomes() {
    List<Outcome> result = new ArrayList<>(outcomes.size());
    for (int index = 0; index < outcomes.size(); index++) {
      Outcome outcome = outcomes.get(index);
      result.add(
          outcome != null
              ? outcome
              : new Outcome(Verdict.COMMITTED, Position.pack(batchOffset, index), 0));
    }
    return result;
  }

  /** Returns null if the last batch is not split, all committed and none updated a counter. */
  public @Nullable EntryVerdicts collectVerdicts() {
    if (skippedCount == 0 && counterValues.isEmpty() && partOffsets.length == 0) {
      return null;
    }
    List<EntryVerdicts.SkippedRecord> skippedRecords = new ArrayList<>(skippedCount);
    for (int index = 0; index < outcomes.size(); index++) {
      Outcome outcome = outcomes.get(index);
      if (outcome != null) {
        skippedRecords.add(new EntryVerdicts.SkippedRecord(index, outcome));
      }
    }
    return new EntryVerdicts(
        batchOffset,
        skippedRecords,
        counterValues.toLongArray(),
        skippedCount == 0 ? partOffsets : NO_OFFSETS);
  }

  /** Returns the verdict that the next record would get. Only a conflict has a position. */
  public Outcome validateReads(long snapshot, ReadSet reads) {
    long[] hashes = reads.keyHashes();
    if (conflicts.isSnapshotTooOld(snapshot, hashes.length > 0, !reads.ranges().isEmpty())) {
      return new Outcome(Verdict.SNAPSHOT_TOO_OLD, 0, 0);
    }
    Outcome failure =
        conflicts.findConflict(
            snapshot, hashes, 0, hashes.length, reads.ranges(), EntryKind.FORMAT_VERSION);
    if (failure == null && times.hasExpired(reads.validity(), snapshot)) {
      return Outcome.ofExpiry(Position.getSnapshotAt(batchOffset));
    }
    return failure != null ? failure : new Outcome(Verdict.COMMITTED, 0, 0);
  }

  /** Returns the sort keys that the last {@link #validateReads} visited, at most. */
  public int getRangeStepCount() {
    return conflicts.getRangeStepCount();
  }

  /** Returns the current value of the counter with this {@linkplain Key#toCounterKey key}. */
  public long getCounterValue(Key key) {
    return counters.getValue(key);
  }

  /** Returns the named feeds after the last batch (rule 18). */
  public List<StoredFeed> listFeeds() {
    return counters.listFeeds();
  }

  /** Returns whether a restore has begun and not finished. */
  public boolean isFenced() {
    return fence.isSet();
  }

  /** Returns false if {@code fenceValue} is that of a restore which no longer holds the fence. */
  public boolean matchesFence(long fenceValue) {
    return fenceValue >= 0 || fenceValue == counters.getValue(RestoreFence.COUNTER_KEY);
  }

  /**
   * Returns a hash of all positions, outcomes and log times so far. It is the same on every shard.
   */
  public long getDigest() {
    return digest;
  }

  /** Returns the log time after the last batch. It is the same on every shard. */
  public LogTime getLogTime() {
    return times.getTime();
  }

  /** Returns the encoded history of log time, which a restore imports into the new log. */
  public byte[] exportTimeState() {
    return RecordCodec.encode(times.exportHistory());
  }

  /** Returns the total size of all batches so far. It is the same on every shard. */
  public long getLogBytes() {
    return logBytes;
  }

  /** Returns the size of the conflict, client and counter tables in a snapshot. */
  public long getRowBytes() {
    return listTables().stream().mapToLong(Generations::getExportBytes).sum()
        + counters.getExportBytes();
  }

  /** Returns the heap that the counters of all shards occupy. */
  public long getCounterMemoryBytes() {
    return counters.getMemoryBytes();
  }

  /** Returns whether parts await their record, so that no snapshot can be taken (rule 14). */
  public boolean hasParts() {
    return !parts.isEmpty();
  }

  /** Returns the current state, which later batches do not change (rule 11). */
  public ReplaySnapshot takeSnapshot() {
    if (hasParts()) {
      throw new IllegalStateException("a snapshot would omit partBytes=" + parts.getSizeBytes());
    }
    return new ReplaySnapshot(format, batchOffset, logBytes, digest, listTables(), counters, times);
  }

  /** Lets the tables reuse the memory of {@code snapshot}, whose export has ended. */
  public void releaseSnapshot(ReplaySnapshot snapshot) {
    snapshot.releaseTables(listTables());
  }

  /** Loads the next part of a snapshot. A new replayer must load all parts before any batch. */
  public void importPart(ByteBuffer part) {
    ReplaySnapshot.Summary summary = ReplaySnapshot.importPart(part, listTables(), counters, times);
    if (summary != null) {
      summary.checkFormat(format);
      batchOffset = summary.batchOffset();
      logBytes = summary.logBytes();
      digest = summary.digest();
    }
  }

  private List<Generations<?>> listTables() {
    List<Generations<?>> tables = new ArrayList<>(conflicts.getTables());
    tables.add(clients.getTable());
    return tables;
  }

  private void updateParts(long offset, byte[] entry) {
    switch (batch.getKind()) {
      case PAYLOAD_PART ->
          parts.addPart(
              batch.getPartReference(),
              new PartTable.Part(offset, entry),
              batch.getFullSizeBytes());
      case SPLIT_BATCH -> {
        List<PartTable.Part> found = parts.findParts(batch.getPartReference());
        if (found != null) {
          batch.decodeParts(found.stream().map(PartTable.Part::entry).toList());
          partOffsets = found.stream().mapToLong(PartTable.Part::offset).toArray();
        }
        parts.removeUpload(batch.getPartReference().uploadId());
      }
      case PART_DISCARD -> parts.clear();
      case TIME_RESET, TIME_IMPORT -> {}
      default -> throw new IllegalArgumentException("entryKind=" + batch.getKind());
    }
  }

  private void updateTime(long position, MutationSink sink) {
    LogTime previous = times.getTime();
    times.applyStamp(batch.getBarrierTime());
    if (batch.getKind() == EntryKind.TIME_RESET && matchesFence(batch.getFenceValue())) {
      times.applyReset(position, batch.getBarrierTime(), batch.getExpireWithinMillis());
    } else if (batch.getKind() == EntryKind.TIME_IMPORT
        && fence.isSet()
        && matchesFence(batch.getFenceValue())) {
      times.importHistory(batch.getTimeHistory());
    }
    publishTime(previous, position, sink);
  }

  /** Any first copy that names a pin ends it, whatever its verdict, except the pin's own record. */
  private void updatePin(RecordView record, boolean isCommitted, long position, MutationSink sink) {
    LogTime previous = times.getTime();
    if (!record.isPin()) {
      times.endPin(record.getValidity().pinId());
    } else if (isCommitted) {
      times.startPin(record.getValidity().pinId(), position, record.copyReads());
    }
    publishTime(previous, position, sink);
  }

  @SuppressWarnings("ReferenceEquality") // The table replaces the instance at each change.
  private void publishTime(LogTime previous, long position, MutationSink sink) {
    LogTime time = times.getTime();
    if (time != previous) {
      mixIntoDigest(time.millis());
      mixIntoDigest(time.getResetPosition() + time.pins().size());
      sink.setLogTime(position, time);
    }
  }

  /** Returns null if this copy of the record at {@code index} commits. */
  private @Nullable Outcome applyRecord(int index, long position, MutationSink sink) {
    RecordView record = section.getRecord(index);
    Outcome earlier = clients.findEarlierOutcome(record, index, position);
    if (earlier != null) {
      (earlier.verdict() == Verdict.UNKNOWN ? getCounter(Verdict.UNKNOWN) : duplicateCounter)
          .increment();
      return earlier;
    }
    if (!batch.hasMutations()) {
      // Rule 14: without a row in the client table, a later copy is decided as the first one.
      getCounter(Verdict.UNKNOWN).increment();
      return new Outcome(Verdict.UNKNOWN, position, 0);
    }
    Outcome abort = checkRecord(record, position);
    if (abort == null && record.hasCounterUpdates()) {
      abort = applyCounterUpdates(record, position, sink);
    }
    if (record.hasValidity()) {
      updatePin(record, abort == null, position, sink);
    }
    if (abort != null) {
      clients.insertRow(record, position, abort.verdict(), abort.position(), abort.causeHash());
      getCounter(abort.verdict()).increment();
      return abort;
    }
    conflicts.insertWrites(section, record, position);
    clients.insertRow(record, position, Verdict.COMMITTED, position, 0);
    batch.emitMutations(record, position, sink);
    return null;
  }

  private @Nullable Outcome checkRecord(RecordView record, long position) {
    if (record.isCancellation()) {
      return new Outcome(Verdict.CANCELLED, position, 0);
    }
    Outcome fenced = fence.checkRecord(record, position);
    if (fenced != null) {
      return fenced;
    }
    if (record.hasValidity()) {
      if (record.isPin()) {
        return null;
      }
      Outcome invalid = times.checkRecord(record.getValidity(), record.getSnapshot(), position);
      if (invalid != null) {
        return invalid;
      }
    }
    if (record.getSnapshot() >= position) {
      // No reader of this log can have served that snapshot, so the reads prove nothing.
      return new Outcome(Verdict.SNAPSHOT_TOO_OLD, position, 0);
    }
    if (conflicts.isSnapshotTooOld(
        record.getSnapshot(), record.hasKeyReads(), !record.getRanges().isEmpty())) {
      return new Outcome(Verdict.SNAPSHOT_TOO_OLD, position, 0);
    }
    Outcome failure = conflicts.findConflict(section, record, batch.getFormatVersion());
    return failure == null || failure.verdict() == Verdict.CONFLICT
        ? failure
        : new Outcome(failure.verdict(), position, 0);
  }

  /** Applies all of the record's counter updates and returns null, or applies none. */
  private @Nullable Outcome applyCounterUpdates(
      RecordView record, long position, MutationSink sink) {
    Map<Key, Long> newValues = new LinkedHashMap<>();
    long maxCounterCount =
        batch.getFormatVersion() == 1 ? format.maxCounterCount() : Long.MAX_VALUE;
    Key failedKey =
        counters.evaluateUpdates(record.getCounterUpdates(), maxCounterCount, newValues);
    if (failedKey != null) {
      return new Outcome(Verdict.OUT_OF_BOUNDS, position, failedKey.getHash());
    }
    Key refusedKey = record.isMemoryFull() ? counters.findNewCounter(newValues) : null;
    if (refusedKey != null) {
      return new Outcome(Verdict.MEMORY_FULL, position, refusedKey.getHash());
    }
    newValues.forEach((key, value) -> writeCounter(key, value, position, sink));
    return null;
  }

  private void writeCounter(Key key, long value, long position, MutationSink sink) {
    counters.setValue(key, value);
    fence.handleCounterWrite(key, value);
    counterValues.addLong(value);
    conflicts.insertWrite(key, position);
    if (buckets.contains(BucketRange.getBucket(key.getPartitionHash()))) {
      byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(value).array();
      sink.applyMutation(position, key, value == 0 ? null : bytes);
    }
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the log format.
  private void updateDigest(long position, @Nullable Outcome outcome) {
    mixIntoDigest(position);
    if (outcome != null) {
      mixIntoDigest(outcome.verdict().ordinal());
      mixIntoDigest(outcome.position());
    }
  }

  /** A bijection of the digest for each {@code value}, so a difference never disappears alone. */
  private void mixIntoDigest(long value) {
    digest = Long.rotateLeft((digest ^ value) * DIGEST_MULTIPLIER, Integer.SIZE - 1);
  }

  private Metrics.Counter getCounter(Verdict verdict) {
    return Objects.requireNonNull(verdictCounters.get(verdict));
  }
}
