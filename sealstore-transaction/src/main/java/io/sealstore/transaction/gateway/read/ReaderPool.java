package io.sealstore.transaction.gateway.read;

import io.sealstore.Position;
import io.sealstore.log.NodeContext;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.ReaderMessage.PollReader;
import io.sealstore.protocol.message.ReaderMessage.ReaderProgress;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.transaction.gateway.read.RemoteReader.Health;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Polls the readers, and chooses which of them serve each shard and which send verdicts. The shards
 * are cut wherever the range of a reader starts or ends, so while the shard count changes, readers
 * with old and new ranges serve side by side. While several replicas load, they are also cut into
 * the parts that each one loads first.
 */
public final class ReaderPool {
  /** With two sources, the pause or crash of one delays no commit. */
  private static final int VERDICT_SOURCE_COUNT = 2;

  private final Environment environment;
  private final List<RemoteReader> readers = new ArrayList<>();
  private final Map<Peer, RemoteReader> readersByPeer = new HashMap<>();
  private final SnapshotHistory history = new SnapshotHistory();

  /** The readers that refuse puts, so that a commit need not check all readers. */
  private List<RemoteReader> fullReaders = List.of();

  private List<RemoteReader> slowingReaders = List.of();

  /** Constant during a batch of events, so that its requests share one packet per shard. */
  private @Nullable RemoteReader[] chosenReaders = new RemoteReader[1];

  private BucketRange[] shardRanges = {BucketRange.ALL};
  private final short[] shardsByBucket = new short[BucketRange.BUCKET_COUNT];

  private long turn;
  private long newestSnapshot;

  /** The log time at {@link #logTimeSnapshot}. A reset lowers it, so it is not a maximum. */
  private long logTimeMillis;

  private long logTimeSnapshot;
  private long pinAgeMillis;

  public ReaderPool(NodeContext context) {
    this.environment = context.environment();
    updateReaders(context);
    context.topologies().addListener(() -> updateReaders(context));
    environment.addMessageHandler(ReaderProgress.class, this::handleReaderProgress);
    environment.addDisconnectHandler(this::handleDisconnect);
    environment.addFlushHandler(FlushStage.READER_SELECTION, this::chooseReaders);
    environment.scheduleRepeatedly(Timing.TICK_NANOS, this::checkReaders);
  }

  /** The result is valid until the next event. */
  int getShard(int bucket) {
    return shardsByBucket[bucket];
  }

  BucketRange getBuckets(int shard) {
    return shardRanges[shard];
  }

  /** Returns the newest snapshot that any reader has reported, or 0. */
  public long getNewestSnapshot() {
    return newestSnapshot;
  }

  /** Returns the snapshot through which verdicts have arrived unless they were lost. */
  public long getVerdictSnapshot() {
    long snapshot = 0;
    for (RemoteReader reader : readers) {
      snapshot = reader.sendsVerdicts ? Math.max(snapshot, reader.snapshot) : snapshot;
    }
    return snapshot;
  }

  @Nullable RemoteReader findReader(int shard) {
    return chosenReaders[shard];
  }

  /** Returns the best reader that holds all of {@code buckets} and is not excluded. */
  @Nullable RemoteReader findReader(BucketRange buckets, List<RemoteReader> excludedReaders) {
    RemoteReader best = null;
    for (RemoteReader reader : readers) {
      if (reader.isServing
          && reader.buckets.contains(buckets)
          && !excludedReaders.contains(reader)
          && isPreferable(reader, best, buckets)) {
        best = reader;
      }
    }
    return best;
  }

  /** Returns the shard whose reader is best for a request that any shard can serve. */
  int chooseAnyShard() {
    int bestShard = 0;
    for (int shard = 1; shard < chosenReaders.length; shard++) {
      RemoteReader reader = chosenReaders[shard];
      if (reader != null && isPreferable(reader, chosenReaders[bestShard], BucketRange.ALL)) {
        bestShard = shard;
      }
    }
    return bestShard;
  }

  /**
   * Returns the readers that have served within {@code ageNanos}, as of the last poll with the
   * healthiest first.
   */
  public List<RemoteReader> listRecentReaders(long ageNanos) {
    return readers.stream()
        .filter(reader ->
            reader.isResponsive() || reader.unresponsiveTickCount < ageNanos / Timing.TICK_NANOS)
        .toList();
  }

  /** Returns a reader that has no memory for one of the puts among {@code mutations}, or null. */
  public @Nullable RemoteReader findFullReader(TransactionRecord record) {
    for (int index = 0; index < fullReaders.size(); index++) {
      RemoteReader reader = fullReaders.get(index);
      if (hasPutInto(reader.buckets, record.mutations())) {
        return reader;
      }
    }
    return null;
  }

  /** Returns the highest slowdown of a reader into whose buckets {@code record} puts. */
  public int getSlowdownPercent(TransactionRecord record) {
    int percent = 0;
    for (int index = 0; index < slowingReaders.size(); index++) {
      RemoteReader reader = slowingReaders.get(index);
      if (reader.slowdownPercent > percent && hasPutInto(reader.buckets, record.mutations())) {
        percent = reader.slowdownPercent;
      }
    }
    return percent;
  }

  List<RemoteReader> listReaders() {
    return List.copyOf(readers);
  }

  boolean hasFullReader() {
    return !fullReaders.isEmpty();
  }

  /** Returns whether log time is known to have reached {@code timeMillis} by {@code snapshot}. */
  public boolean hasReachedTime(long snapshot, long timeMillis) {
    return logTimeSnapshot <= snapshot && logTimeMillis >= timeMillis;
  }

  long getLogTimeMillis() {
    return logTimeMillis;
  }

  /** Returns the time through which all records have expired, pinned ones included. */
  long getExpiredMillis() {
    return logTimeMillis - pinAgeMillis;
  }

  /** Such a pin can keep a record that was written after its expiry time, and so is due later. */
  boolean hasPinBefore(long timeMillis) {
    return pinAgeMillis > 0 && getExpiredMillis() < timeMillis;
  }

  /** Returns the offset at which a reader had {@link #getLogTimeMillis}. */
  long getLogTimeOffset() {
    return Position.getOffset(logTimeSnapshot);
  }

  /** Returns the id of the reader behind {@code peer}, or an empty string. */
  public String getNodeId(Peer peer) {
    RemoteReader reader = readersByPeer.get(peer);
    return reader == null ? "" : reader.nodeId;
  }

  public boolean hasReaderForEveryShard() {
    for (RemoteReader reader : chosenReaders) {
      if (reader == null || !reader.isResponsive()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether {@code reader} has stalled while another shard works. Requests that waited for
   * it would fill the windows of their connections, so it must count as dead.
   */
  boolean blocksOtherShards(RemoteReader reader) {
    return !reader.isResponsive()
        && reader.unresponsiveTickCount * Timing.TICK_NANOS >= DetectionTiming.STALL_TIMEOUT_NANOS
        && Arrays.stream(chosenReaders).anyMatch(other -> other != null && other.isResponsive());
  }

  int getShardCount() {
    return shardRanges.length;
  }

  /** Returns a lower bound of the expiry times that the responsive readers have reported. */
  long getDueMillis() {
    long dueMillis = Validity.NEVER;
    for (RemoteReader reader : chosenReaders) {
      if (reader != null && reader.isResponsive()) {
        dueMillis = Math.min(dueMillis, reader.dueMillis);
      }
    }
    return dueMillis;
  }

  /**
   * Returns the groups of tables that may have an unpurged record that expires by {@code
   * timeMillis}.
   */
  public long findDueTableGroups(long timeMillis) {
    long groups = 0;
    for (RemoteReader reader : chosenReaders) {
      if (reader != null && reader.dueMillis <= timeMillis && reader.isResponsive()) {
        groups |= reader.expiringTableGroups;
      }
    }
    return groups;
  }

  /**
   * Returns a lower bound of all expiry times at {@code snapshot}, which is 0 without reports. A
   * later report does not count, because it omits the records that were purged meanwhile.
   */
  long getDueMillisAt(long snapshot) {
    for (RemoteReader reader : chosenReaders) {
      if (reader == null || !reader.isResponsive() || reader.dueSnapshot != snapshot) {
        return 0;
      }
    }
    return getDueMillis();
  }

  /** Notes that {@code sender}, if it is a reader, is running and has applied {@code snapshot}. */
  public void recordProgress(Peer sender, long snapshot) {
    RemoteReader reader = readersByPeer.get(sender);
    if (reader != null) {
      reader.unansweredPollCount = 0;
      reader.snapshot = Math.max(reader.snapshot, snapshot);
      newestSnapshot = Math.max(newestSnapshot, snapshot);
    }
  }

  private void handleReaderProgress(Peer sender, ReaderProgress progress) {
    RemoteReader reader = readersByPeer.get(sender);
    if (reader != null) {
      boolean wasServingWhileLoading = reader.isServingWhileLoading();
      reader.hasNewReport = true;
      reader.isServing = progress.isServing();
      reader.isMemoryFull = progress.isMemoryFull();
      reader.slowdownPercent = progress.slowdownPercent();
      reader.isLoading = progress.isLoading();
      reader.dueMillis = progress.dueMillis();
      reader.dueSnapshot = progress.snapshot();
      reader.expiringTableGroups = progress.expiringTableGroups();
      if (progress.isServing() && progress.snapshot() >= logTimeSnapshot) {
        logTimeSnapshot = progress.snapshot();
        logTimeMillis = progress.logTimeMillis();
        pinAgeMillis = progress.pinAgeMillis();
      }
      reader.snapshot = progress.snapshot(); // A reader that restores moves backwards.
      recordProgress(sender, progress.snapshot());
      updateFullReaders();
      if (!progress.buckets().equals(reader.buckets)
          || reader.isServingWhileLoading() != wasServingWhileLoading) {
        reader.buckets = progress.buckets();
        cutShards();
      }
    }
  }

  private void updateReaders(NodeContext context) {
    Topology topology = context.getTopology();
    List<Peer> peers = topology.getNodeIds(Role.READER).stream().map(environment::getPeer).toList();
    readersByPeer.keySet().retainAll(peers);
    readers.removeIf(reader -> !readersByPeer.containsKey(reader.peer));
    for (String nodeId : topology.getNodeIds(Role.READER)) {
      Peer peer = environment.getPeer(nodeId);
      if (!readersByPeer.containsKey(peer)) {
        var reader = new RemoteReader(nodeId, peer);
        readers.add(environment.getRandom().nextInt(readers.size() + 1), reader);
        readersByPeer.put(peer, reader);
      }
    }
    Set<String> localIds = context.listLocalNodeIds(Role.READER);
    readers.forEach(reader -> reader.isInOtherSite = !localIds.contains(reader.nodeId));
    readers.forEach(
        reader -> reader.firstLoadedBuckets = topology.getFirstLoadedBuckets(reader.nodeId));
    cutShards();
  }

  private void updateFullReaders() {
    fullReaders = readers.stream().filter(RemoteReader::refusesPuts).toList();
    slowingReaders = readers.stream().filter(RemoteReader::slowsPuts).toList();
  }

  private void cutShards() {
    List<BucketRange> ranges = new ArrayList<>(List.of(BucketRange.ALL));
    Map<BucketRange, RemoteReader> loadingReaders = new HashMap<>();
    for (RemoteReader reader : readers) {
      ranges.add(reader.buckets);
      RemoteReader replica =
          reader.isServingWhileLoading() ? loadingReaders.put(reader.buckets, reader) : null;
      if (replica != null) {
        ranges.addAll(List.of(reader.firstLoadedBuckets, replica.firstLoadedBuckets));
      }
    }
    int[] boundaries =
        ranges.stream()
            .flatMapToInt(range -> IntStream.of(range.from(), range.to()))
            .sorted()
            .distinct()
            .toArray();
    shardRanges = new BucketRange[boundaries.length - 1];
    for (int shard = 0; shard < shardRanges.length; shard++) {
      shardRanges[shard] = new BucketRange(boundaries[shard], boundaries[shard + 1]);
      Arrays.fill(shardsByBucket, boundaries[shard], boundaries[shard + 1], (short) shard);
    }
    chosenReaders = new RemoteReader[shardRanges.length];
    chooseReaders();
  }

  private void handleDisconnect(Peer peer) {
    RemoteReader reader = readersByPeer.get(peer);
    if (reader != null) {
      reader.isServing = false;
      reader.slowdownPercent = 0;
      cutShards();
    }
  }

  private void chooseReaders() {
    for (int shard = 0; shard < chosenReaders.length; shard++) {
      chosenReaders[shard] = null;
    }
    for (RemoteReader reader : readers) {
      if (!reader.isServing) {
        continue;
      }
      int lastShard = getShard(reader.buckets.to() - 1);
      for (int shard = getShard(reader.buckets.from()); shard <= lastShard; shard++) {
        if (isPreferable(reader, chosenReaders[shard], shardRanges[shard])) {
          chosenReaders[shard] = reader;
        }
      }
    }
  }

  private static boolean hasPutInto(BucketRange buckets, List<Mutation> mutations) {
    for (Mutation mutation : mutations) {
      if (!mutation.isDelete()
          && buckets.contains(BucketRange.getBucket(mutation.key().getPartitionHash()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isPreferable(
      RemoteReader reader, @Nullable RemoteReader other, BucketRange buckets) {
    if (other == null || reader.getHealth() != other.getHealth()) {
      return other == null || reader.isHealthierThan(other);
    }
    if (reader.getHealth() == Health.LOADING
        && reader.firstLoadedBuckets.contains(buckets)
            != other.firstLoadedBuckets.contains(buckets)) {
      return reader.firstLoadedBuckets.contains(buckets);
    }
    return reader.isInOtherSite == other.isInOtherSite
        ? reader.callCount < other.callCount
        : other.isInOtherSite;
  }

  private void checkReaders() {
    for (RemoteReader reader : readers) {
      reader.updateLag(history);
      reader.unresponsiveTickCount = reader.isResponsive() ? 0 : reader.unresponsiveTickCount + 1;
    }
    history.addSnapshot(newestSnapshot);
    // The sort is stable, so the sources change only when a healthier reader exists.
    readers.sort(
        Comparator.comparing(RemoteReader::getHealth)
            .thenComparing(reader -> reader.isInOtherSite));
    pollReaders();
    updateFullReaders();
    chooseReaders();
  }

  /**
   * Polling every reader each time would cost gateways times readers. So apart from new and suspect
   * readers and the verdict sources, they take turns: one of all, and one of the unhealthy ones.
   */
  private void pollReaders() {
    long unhealthyCount =
        readers.stream().filter(reader -> reader.getHealth() != Health.CURRENT).count();
    // Hundreds of readers that start together must not be found one by one.
    long turnCount = Math.min(unhealthyCount, Timing.REFRESH_INTERVAL_NANOS / Timing.TICK_NANOS);
    turn++;
    for (int index = 0; index < readers.size(); index++) {
      RemoteReader reader = readers.get(index);
      boolean isSource = index < VERDICT_SOURCE_COUNT;
      int reverseIndex = readers.size() - 1 - index;
      if (isSource
          || reader.sendsVerdicts
          || reader.needsPoll
          || reader.slowsPuts()
          || reader.isSuspect(history.getSnapshot(1))
          || index == turn % readers.size()
          || (reverseIndex < unhealthyCount && reverseIndex % turnCount == turn % turnCount)) {
        reader.needsPoll = false;
        reader.sendsVerdicts = isSource;
        reader.unansweredPollCount++;
        reader.peer.send(new PollReader(environment.getSelf().incarnation(), isSource));
      }
    }
  }
}
