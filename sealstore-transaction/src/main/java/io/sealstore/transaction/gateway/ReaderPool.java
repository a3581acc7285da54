package io.sealstore.transaction.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.ReaderMessage.PollReader;
import io.sealstore.protocol.message.ReaderMessage.ReaderProgress;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.transaction.gateway.RemoteReader.Health;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Polls all readers, and chooses which of them serve each shard and which send verdicts. */
final class ReaderPool {
  static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** With two sources, the pause or death of one delays no commit. */
  private static final int VERDICT_SOURCE_COUNT = 2;

  private final Environment environment;
  private final List<RemoteReader> readers = new ArrayList<>();
  private final Map<Peer, RemoteReader> readersByPeer = new HashMap<>();

  /** Constant during a batch of events, so that its requests share one packet per shard. */
  private final @Nullable RemoteReader[] chosenReaders;

  private long newestSnapshot;
  private long snapshotOnePollAgo;
  private long snapshotTwoPollsAgo;

  ReaderPool(NodeContext context) {
    this.environment = context.environment();
    this.chosenReaders = new RemoteReader[context.topology().shardCount()];
    for (Topology.Node node : context.topology().getNodes(Role.READER)) {
      var reader = new RemoteReader(environment.getPeer(node.id()), node.shard());
      readers.add(reader);
      readersByPeer.put(reader.peer, reader);
    }
    Collections.shuffle(readers, environment.getRandom());
    environment.addMessageHandler(ReaderProgress.class, this::handleReaderProgress);
    environment.addDisconnectHandler(this::handleDisconnect);
    environment.addFlushHandler(this::chooseReaders);
    environment.scheduleRepeatedly(POLL_INTERVAL_NANOS, this::pollReaders);
  }

  int getShardCount() {
    return chosenReaders.length;
  }

  /** Returns the newest snapshot that any reader has reported, or 0. */
  long getNewestSnapshot() {
    return newestSnapshot;
  }

  /** Returns the snapshot through which verdicts have arrived unless they were lost. */
  long getVerdictSnapshot() {
    long snapshot = 0;
    for (RemoteReader reader : readers) {
      snapshot = reader.sendsVerdicts ? Math.max(snapshot, reader.snapshot) : snapshot;
    }
    return snapshot;
  }

  @Nullable RemoteReader findReader(int shard) {
    return chosenReaders[shard];
  }

  /** Returns the shard whose reader is best for a request that any shard can serve. */
  int chooseAnyShard() {
    RemoteReader best = null;
    for (RemoteReader reader : chosenReaders) {
      best = reader != null && isPreferable(reader, best) ? reader : best;
    }
    return best == null ? 0 : best.shard;
  }

  /** Returns the serving readers, as of the last poll with the healthiest first. */
  Queue<RemoteReader> listServingReaders() {
    return new ArrayDeque<>(readers.stream().filter(reader -> reader.isServing).toList());
  }

  boolean hasReaderForEveryShard() {
    for (RemoteReader reader : chosenReaders) {
      if (reader == null || reader.getHealth() == Health.SILENT) {
        return false;
      }
    }
    return true;
  }

  /** Notes that {@code sender}, if it is a reader, is running and has applied {@code snapshot}. */
  void recordProgress(Peer sender, long snapshot) {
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
      reader.isServing = progress.isServing();
      reader.snapshot = progress.snapshot(); // A reader that restores moves backwards.
      recordProgress(sender, progress.snapshot());
    }
  }

  private void handleDisconnect(Peer peer) {
    RemoteReader reader = readersByPeer.get(peer);
    if (reader != null) {
      reader.isServing = false;
      chooseReaders();
    }
  }

  private void chooseReaders() {
    for (int shard = 0; shard < chosenReaders.length; shard++) {
      chosenReaders[shard] = null;
    }
    for (RemoteReader reader : readers) {
      if (reader.isServing && isPreferable(reader, chosenReaders[reader.shard])) {
        chosenReaders[reader.shard] = reader;
      }
    }
  }

  private static boolean isPreferable(RemoteReader reader, @Nullable RemoteReader other) {
    return other == null
        || reader.isHealthierThan(other)
        || (reader.getHealth() == other.getHealth() && reader.callCount < other.callCount);
  }

  private void pollReaders() {
    for (RemoteReader reader : readers) {
      reader.isLagging = reader.snapshot < snapshotTwoPollsAgo;
      reader.unansweredPollCount++;
    }
    snapshotTwoPollsAgo = snapshotOnePollAgo;
    snapshotOnePollAgo = newestSnapshot;
    // The sort is stable, so the sources change only when a healthier reader exists.
    readers.sort(Comparator.comparing(RemoteReader::getHealth));
    for (int index = 0; index < readers.size(); index++) {
      RemoteReader reader = readers.get(index);
      reader.sendsVerdicts = index < VERDICT_SOURCE_COUNT;
      reader.peer.send(new PollReader(environment.getSelf().incarnation(), reader.sendsVerdicts));
    }
    chooseReaders();
  }
}
