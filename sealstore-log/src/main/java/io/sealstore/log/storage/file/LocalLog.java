package io.sealstore.log.storage.file;

import static io.sealstore.log.Invariants.checkInvariant;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.StateFile;
import io.sealstore.log.storage.file.StorageState.SealRecord;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entries, markers, seals and trim offset on one node's disk. It knows no messages. */
public final class LocalLog {
  private static final Logger LOG = LoggerFactory.getLogger(LocalLog.class);

  private final NodeContext context;
  private final Disk disk;
  private final EntryIndex index;
  private final StateStore state;
  private final FileCatalog catalog;
  private final SpaceMonitor space;
  private final LocalFiles files;
  private final LogWriter writer;
  private final LogEraser eraser;
  private final ProgressStore progress;
  private final ReadRetry readRetry;
  private final DamageHandler damageHandler;

  private LocalLog(
      NodeContext context,
      Disk disk,
      FileSettings settings,
      LogLoader.Result loaded,
      StateStore state,
      FileCatalog catalog,
      SpaceMonitor space,
      FileSpace fileSpace,
      ProgressStore progress,
      LogWriter writer) {
    this.context = context;
    this.disk = disk;
    this.index = loaded.index();
    this.readRetry = new ReadRetry(context, disk, settings, index, loaded.damagedFiles());
    this.progress = progress;
    this.state = state;
    this.catalog = catalog;
    this.space = space;
    this.writer = writer;
    this.eraser = new LogEraser(index, catalog, space, writer);
    this.damageHandler = new DamageHandler(context, disk, index, readRetry);
    Metrics metrics = context.environment().getMetrics();
    this.files = new LocalFiles(metrics, disk, settings, fileSpace, space, loaded.storedFiles());
    metrics.setGauge(
        "storage_log_bytes", "Size of the records in untrimmed log files", this::getStoredBytes);
    metrics.setGauge("storage_backlog_bytes", "Bytes that await an fsync", space::getBacklogBytes);
    metrics.setGauge("storage_trim_offset", "Lower offsets are trimmed", index::getTrimOffset);
    metrics.setGauge("storage_disk_full", "1 if out of space", () -> space.isDiskFull() ? 1 : 0);
    context.environment().scheduleRepeatedly(StateFile.REWRITE_INTERVAL_NANOS, this::rewriteState);
    context
        .environment()
        .scheduleRepeatedly(Timing.REFRESH_INTERVAL_NANOS, this::finishPartlyTrimmedFile);
    catalog.retireTrimmedFiles();
    publishHealth();
  }

  /** Recovers the data directory in the background and passes the result to {@code onOpen}. */
  public static void open(
      NodeContext context, Disk disk, FileSettings settings, Consumer<LocalLog> onOpen) {
    DiskOwner owner = DiskOwner.of(context);
    int stripeCount = context.getTopology().stripeCount();
    var acceptsReadErrors = new AtomicBoolean();
    long startNanos = context.environment().getNanoTime();
    disk.submit(
        Disk.Queue.STORAGE_STATE,
        directory -> new LogLoader(directory, owner, stripeCount).loadLog(acceptsReadErrors),
        loaded -> {
          LOG.info(
              "Finished phase=disk after elapsedMillis={} with scannedFileCount={}",
              NANOSECONDS.toMillis(context.environment().getNanoTime() - startNanos),
              loaded.scannedFileCount());
          start(context, disk, settings, loaded, onOpen);
        });
  }

  private static void start(
      NodeContext context,
      Disk disk,
      FileSettings settings,
      LogLoader.Result loaded,
      Consumer<LocalLog> onOpen) {
    Metrics metrics = context.environment().getMetrics();
    metrics
        .getCounter("storage_scanned_files", "Log files read whole at start-up")
        .add(loaded.scannedFileCount());
    metrics
        .getCounter("storage_lost_files", "Log files found deleted or truncated at start-up")
        .add(loaded.lostFileCount());
    metrics
        .getCounter("storage_lost_records", "Records found damaged at start-up")
        .add(loaded.damagedFiles().stream().mapToInt(FileDamage::lostRecordCount).sum());
    EntryIndex index = loaded.index();
    var state =
        new StateStore(
            disk, DiskOwner.of(context), context.environment()::getLogId, loaded.state());
    var pool = new FilePool(settings);
    var catalog = new FileCatalog(context, disk, state, pool);
    long storedFileBytes =
        loaded.storedFiles().stream()
            .mapToLong(file -> new PagedFile(file, settings.blockBytes()).getDiskBytes())
            .sum();
    var fileSpace = new FileSpace(disk, pool, catalog, storedFileBytes);
    var space = new SpaceMonitor(context, disk, settings, catalog, fileSpace, pool);
    var allocator =
        new FileAllocator(
            context, disk, settings, state, catalog, space, pool, loaded.nextFileNumber());
    Runnable startWriter =
        () -> {
          var progress = new ProgressStore(context, disk);
          var writer =
              new LogWriter(
                  context.environment(),
                  disk,
                  settings,
                  index,
                  allocator,
                  catalog,
                  progress,
                  space);
          onOpen.accept(
              new LocalLog(
                  context, disk, settings, loaded, state, catalog, space, fileSpace, progress,
                  writer));
        };
    space.start(() -> allocator.start(startWriter));
  }

  public EntryIndex getIndex() {
    return index;
  }

  public LocalFiles getFiles() {
    return files;
  }

  public LogEraser getEraser() {
    return eraser;
  }

  public StorageState getDurableState() {
    return state.getDurableState();
  }

  /** Returns a position that no entry exceeds which start-up found damaged. */
  public Position getLostEntryBound() {
    return readRetry.getLostEntryBound();
  }

  /**
   * Returns the incarnations that have a start record of {@code epoch}. Without its marker, a
   * discarded entry would pass for a kept one, so a disk that lacks one counts as old.
   */
  public long[] getStartIncarnations(long epoch) {
    return readRetry.mayLackMarker(epoch)
        ? new long[0]
        : getDurableState().getStartIncarnations(epoch);
  }

  /** {@code source} returns the end of the released positions, which is stored now and then. */
  public void setReleasedEndSource(Supplier<Position> source) {
    progress.setReleasedEndSource(source);
  }

  /** Returns true from the call of {@link #sealEpoch} on, before the seal is durable. */
  public boolean isSealed(long epoch) {
    return epoch <= state.getLatestState().sealedEpoch();
  }

  /** Returns whether the entry is neither trimmed, durable nor waiting for an fsync. */
  public boolean needsEntry(long epoch, long offset) {
    return offset >= index.getTrimOffset() && index.lacksEntry(epoch, offset);
  }

  /** Returns the size of the records in the untrimmed log files. */
  public long getStoredBytes() {
    return catalog.getStoredBytes();
  }

  public long getBacklogBytes() {
    return space.getBacklogBytes();
  }

  public boolean hasSpace(int sizeBytes, boolean mayUseReserve) {
    return space.hasSpace(sizeBytes, mayUseReserve);
  }

  public boolean hasSpaceForRecovery(int sizeBytes) {
    return space.hasSpaceForRecovery(sizeBytes);
  }

  public boolean hasSpaceForCopy(int sizeBytes) {
    return space.hasSpaceForCopy(sizeBytes);
  }

  /** Writes a marker, or an entry for which {@link #needsEntry} holds, with the next group. */
  public void appendRecord(LogRecord record) {
    checkInvariant(
        record.isCopy() || !isSealed(record.epoch()),
        "offset=%s is accepted in sealed epoch=%s",
        record.offset(),
        record.epoch());
    if (!record.isMarker()) {
      checkInvariant(
          index.lacksEntry(record.epoch(), record.offset()),
          "offset=%s of epoch=%s is written twice",
          record.offset(),
          record.epoch());
      index.markPending(record.epoch(), record.offset());
    }
    space.recordAppend(RecordFormat.getRecordSize(record.entry().length));
    writer.appendRecord(record);
  }

  /** Finishes the open log file, so that a trim can delete it. Retry if this returns false. */
  public boolean tryFinishFile() {
    return space.hasSpace(LogFile.HEADER_BYTES, /* mayUseReserve= */ true)
        && writer.tryFinishFile();
  }

  /** Passes each group of records to {@code listener} when it is durable. */
  public void addGroupListener(Consumer<List<LogRecord>> listener) {
    writer.addListener(listener);
  }

  /** Runs {@code callback} once every record that was appended so far is durable. */
  public void runWhenDurable(Runnable callback) {
    writer.runWhenDurable(callback);
  }

  /** Seals {@code epoch}, and runs {@code onDurable} after the seal and all records before it. */
  public void sealEpoch(long epoch, Runnable onDurable) {
    var record = new SealRecord(epoch, context.environment().getSelf().incarnation());
    state.updateState(
        old -> old.withSeal(record).withReleasedEnd(progress.getReleasedEnd()),
        () -> {
          publishHealth();
          writer.runWhenDurable(onDurable);
        });
  }

  /**
   * Keeps the highest trim offset and anchor. Nothing is discarded before they are durable. {@code
   * onDurable} is dropped if an earlier call is still storing the anchor.
   */
  public void trimBelow(
      long trimOffset, long anchorOffset, byte[] anchor, Witness witness, Runnable onDurable) {

    StorageState latest = state.getLatestState();
    if (trimOffset > latest.trimOffset() || anchorOffset > latest.anchorOffset()) {
      state.updateState(
          old ->
              old.withTrim(trimOffset, anchorOffset, anchor)
                  .withWitness(mayStoreWitness() ? witness : Witness.NONE),
          () -> {
            applyTrim();
            onDurable.run();
          });
    } else if (anchorOffset <= state.getDurableState().anchorOffset()) {
      onDurable.run();
    }
  }

  /** Stores {@code witness}, unless the disk is full or has one of its epoch. */
  public void storeFirstWitness(long epochStartOffset, Supplier<Witness> witness) {
    if (mayStoreWitness()
        && !space.isDiskFull()
        && state.getLatestState().witness().offset() < epochStartOffset) {
      Witness issued = witness.get();
      state.updateState(old -> old.withWitness(issued), () -> {});
    }
  }

  /** Reports that {@link EntryReader} found the record at {@code location} damaged. */
  public void handleDamage(EntryLocation location) {
    damageHandler.handleDamage(location);
  }

  /**
   * Runs {@code onPresent} once the files exist that a start needs to trust the end of the log. No
   * read would miss them. The loss of an unfinished log file ends the incarnation.
   */
  public void checkRequiredFiles(Runnable onPresent) {
    List<String> earlierNames = listUnfinishedNames();
    disk.submit(
        Disk.Queue.BACKGROUND,
        directory -> Set.copyOf(directory.listFiles()),
        names -> {
          // The writer may have created or retired a file during the task.
          List<String> missingNames =
              earlierNames.stream()
                  .filter(name -> !names.contains(name))
                  .filter(listUnfinishedNames()::contains)
                  .toList();
          if (!missingNames.isEmpty()) {
            throw new DamagedEntryException("files=" + missingNames + " were deleted while in use");
          }
          if (names.containsAll(ProgressFile.NAMES)) {
            onPresent.run();
          } else {
            progress.replaceMissingFiles(onPresent);
          }
        });
  }

  /** Passes the offset of each damaged entry that was dropped to {@code listener}. */
  public void addDamageListener(LongConsumer listener) {
    damageHandler.addListener(listener);
  }

  /** Writes and syncs the state file without a change, unless the disk is full. */
  public void rewriteState() {
    if (!space.isDiskFull()) {
      state.updateState(old -> old.withFiles(old.files()), () -> {});
    }
  }

  private boolean mayStoreWitness() {
    return context.layouts().getLayout().clusterVersion() >= StorageState.WITNESS_VERSION;
  }

  private List<String> listUnfinishedNames() {
    return state.getLatestState().files().unfinishedFiles().stream().map(LogFile::getName).toList();
  }

  private void applyTrim() {
    index.trimBelow(state.getDurableState().trimOffset());
    catalog.retireTrimmedFiles();
    finishPartlyTrimmedFile();
    publishHealth();
  }

  /** Lets the next trim erase deleted values, however slowly the log grows. */
  private void finishPartlyTrimmedFile() {
    if (writer.hasTrimmedRecord()) {
      var _ = tryFinishFile();
    }
  }

  private void publishHealth() {
    context.health().sealedEpoch = state.getDurableState().sealedEpoch();
    context.health().trimOffset = index.getTrimOffset();
  }
}
