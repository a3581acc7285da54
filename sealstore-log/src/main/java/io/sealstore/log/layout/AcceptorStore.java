package io.sealstore.log.layout;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.StateFile;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Peer;
import java.util.LinkedHashMap;
import java.util.Map;

/** Keeps the {@link AcceptorState} and the newest known layout on disk, one write at a time. */
final class AcceptorStore {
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

  AcceptorStore(NodeContext context, Disk disk) {
    this.context = context;
    this.disk = disk;
    file =
        new StateFile<>(
            "layout", AcceptorState.class, AcceptorState.FORMAT_VERSION, DiskOwner.of(context));
    context.layouts().addListener(_ -> storeNewestLayout());
    Member self = context.environment().getSelf();
    disk.submit(
        Disk.Queue.LAYOUT,
        directory -> {
          AcceptorState stored =
              file.read(directory).orElse(AcceptorState.EMPTY).withStartRecord(self);
          file.write(directory, stored);
          return stored;
        },
        this::finishLoading);
  }

  /** Returns whether the file has been read and holds the start record of this incarnation. */
  boolean isLoaded() {
    return isLoaded;
  }

  /** Returns the newest state, which may not be durable yet. */
  AcceptorState getState() {
    return state;
  }

  void setState(AcceptorState newState) {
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

  private void finishLoading(AcceptorState stored) {
    state = stored;
    isLoaded = true;
    context.health().storedEpoch = stored.layout().epoch();
    context.layouts().adoptLayout(stored.layout());
    storeNewestLayout();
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
    AcceptorState snapshot = state;
    disk.submit(
        Disk.Queue.LAYOUT,
        directory -> {
          file.write(directory, snapshot);
          return snapshot;
        },
        this::finishWrite);
  }

  private void finishWrite(AcceptorState stored) {
    isWriting = false;
    context.health().storedEpoch = stored.layout().epoch();
    repliesAfterCurrentWrite.forEach(Peer::send);
    repliesAfterCurrentWrite.clear();
    startWrite();
  }
}
