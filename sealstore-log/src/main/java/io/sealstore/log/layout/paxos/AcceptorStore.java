package io.sealstore.log.layout.paxos;

import static io.sealstore.log.Invariants.checkInvariant;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.log.disk.ReserveFiles;
import io.sealstore.log.disk.StateFile;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link AcceptorState} and the newest known layout on disk, one write at a time. On a
 * full disk a write waits for space, and so do the votes that depend on it.
 */
public final class AcceptorStore {
  private static final Logger LOG = LoggerFactory.getLogger(AcceptorStore.class);

  /** Holds the state of a usual cluster. One with thousands of no-ops needs more free space. */
  private static final int RESERVE_BYTES = 32 << 10;

  private static final String RESERVE_NAME = "layout" + ReserveFiles.RESERVE_SUFFIX;

  private final NodeContext context;
  private final Disk disk;
  private final StateFile<AcceptorState> file;

  /** At most one reply per sender, so that retransmissions to a slow disk do not accumulate. */
  private final Map<Peer, Message> repliesAfterCurrentWrite = new LinkedHashMap<>();

  private final Map<Peer, Message> repliesAfterNextWrite = new LinkedHashMap<>();
  private AcceptorState state = AcceptorState.EMPTY;
  private boolean isLoaded;
  private boolean isWriting;
  private boolean isDirty;

  public AcceptorStore(NodeContext context, Disk disk) {
    this.context = context;
    this.disk = disk;
    file = AcceptorState.createFile(DiskOwner.of(context));
    context.layouts().addListener(_ -> storeNewestLayout());
    Member self = context.environment().getSelf();
    disk.submit(
        Disk.Queue.LAYOUT,
        file::read,
        stored -> {
          AcceptorState storedState = stored.orElse(AcceptorState.EMPTY);
          checkLogId(storedState.layout());
          writeState(storedState.withStartRecord(self), this::finishLoading);
        });
  }

  /** Returns whether the file has been read and holds the start record of this incarnation. */
  public boolean isLoaded() {
    return isLoaded;
  }

  /** Returns the newest state, which may not be durable yet. */
  public AcceptorState getState() {
    return state;
  }

  void setState(AcceptorState newState) {
    long epochChange = newState.layout().epoch() - state.layout().epoch();
    checkInvariant(
        isLoaded
            && (epochChange > 0
                || (epochChange == 0
                    && newState.promisedBallot().compareTo(state.promisedBallot()) >= 0
                    && newState.acceptedBallot().compareTo(state.acceptedBallot()) >= 0)),
        "newState=%s takes back a layout or a vote of state=%s",
        newState,
        state);
    checkInvariant(
        newState.acceptedBallot().compareTo(newState.promisedBallot()) <= 0,
        "acceptedBallot=%s is above promisedBallot=%s",
        newState.acceptedBallot(),
        newState.promisedBallot());
    state = newState;
    isDirty = true;
    startWrite();
  }

  /** Sends {@code reply} once the present state is durable. */
  void sendAfterSync(Peer receiver, Message reply) {
    if (isDirty) {
      repliesAfterNextWrite.put(receiver, reply);
    } else if (isWriting) {
      repliesAfterCurrentWrite.put(receiver, reply);
    } else {
      receiver.send(reply);
    }
  }

  private void checkLogId(Layout storedLayout) {
    long logId = context.environment().getLogId();
    if (LogIds.areConflicting(storedLayout.logId(), logId)) {
      throw new IncompatibleDiskException(
          "file=layout has logId=%016x, but the data directory has logId=%016x"
              .formatted(storedLayout.logId(), logId));
    }
  }

  private void finishLoading(AcceptorState stored) {
    state = stored;
    isLoaded = true;
    context.health().storedEpoch = stored.layout().epoch();
    context.layouts().adoptLayout(stored.layout());
    storeNewestLayout();
    context
        .environment()
        .scheduleRepeatedly(StateFile.REWRITE_INTERVAL_NANOS, () -> setState(state));
  }

  private void storeNewestLayout() {
    Layout newest = context.layouts().getLayout();
    if (isLoaded && newest.epoch() > state.layout().epoch()) {
      setState(state.withLayout(newest));
    }
  }

  private void startWrite() {
    if (isWriting || !isDirty) {
      return;
    }
    isWriting = true;
    isDirty = false;
    repliesAfterCurrentWrite.putAll(repliesAfterNextWrite);
    repliesAfterNextWrite.clear();
    writeState(state, this::finishWrite);
  }

  private void writeState(AcceptorState snapshot, Consumer<AcceptorState> onDurable) {

    disk.submit(
        Disk.Queue.LAYOUT,
        directory -> tryWriteFile(directory, snapshot),
        isWritten -> {
          if (!isWritten && !context.health().isLayoutDiskFull) {
            LOG.error(
                "The disk is full. This layout server does not vote until it can write file=layout");
          }
          context.health().isLayoutDiskFull = !isWritten;
          if (isWritten) {
            onDurable.accept(snapshot);
          } else {
            context
                .environment()
                .schedule(Timing.RETRY_INTERVAL_NANOS, () -> writeState(snapshot, onDurable));
          }
        });
  }

  /** The write frees the previous file, so the reserve can be taken back for the next one. */
  private boolean tryWriteFile(Directory directory, AcceptorState snapshot) throws IOException {
    if (!file.tryWrite(directory, snapshot)) {
      return false;
    }
    var _ = ReserveFiles.tryAllocateFile(directory, RESERVE_NAME, RESERVE_BYTES);
    return true;
  }

  private void finishWrite(AcceptorState stored) {
    isWriting = false;
    context.health().storedEpoch = stored.layout().epoch();
    repliesAfterCurrentWrite.forEach(Peer::send);
    repliesAfterCurrentWrite.clear();
    startWrite();
  }
}
