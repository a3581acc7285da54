package io.sealstore.server.identity;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.ReserveFile;
import io.sealstore.log.disk.StateFile.UnreadableFileException;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.paxos.AcceptorState;
import io.sealstore.log.storage.file.StorageState;
import io.sealstore.log.storage.file.UnopenedStorage;
import io.sealstore.protocol.log.Layout;
import java.io.IOException;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The state of both roles in a data directory that stores no log id. */
record UnownedContents(AcceptorState acceptor, UnopenedStorage storage) {
  /** Blocks, and changes nothing. */
  static UnownedContents read(
      Directory directory, DiskOwner owner, @Nullable UnreadableFileException storageStateError)
      throws IOException {
    return new UnownedContents(
        AcceptorState.createFile(owner).read(directory).orElse(AcceptorState.EMPTY),
        new UnopenedStorage(directory, owner, storageStateError));
  }

  /** Returns false if the directory is empty, or has only taken part in a bootstrap. */
  boolean holdsLog() {
    return getHighestEpoch() > 0 || storage.getState().trimOffset() > Layout.FIRST_OFFSET;
  }

  long getHighestEpoch() {
    return Math.max(acceptor.layout().epoch(), storage.getHighestEpoch());
  }

  /** Returns whether {@code layout} names an incarnation that has run on this directory. */
  boolean isNamedBy(Layout layout) {
    return Membership.of(layout).getMembers().stream()
        .anyMatch(member -> hasRun(member.incarnation()));
  }

  /**
   * Replaces what other nodes would adopt from it: the trim offset, and the layout by {@code
   * layout}. Blocks.
   */
  void discardLogState(Directory directory, DiskOwner owner, Layout layout) throws IOException {
    // The disk can be full. The roles allocate their reserves again.
    ReserveFile.releaseAll(directory);
    storage.discardTrim(directory);
    if (acceptor.layout().isBootstrapped()) {
      AcceptorState.createFile(owner).write(directory, acceptor.withLayout(layout));
    }
  }

  private boolean hasRun(long incarnation) {
    return LongStream.concat(
            LongStream.of(acceptor.startRecords()),
            storage.getState().sealRecords().stream()
                .mapToLong(StorageState.SealRecord::incarnation))
        .anyMatch(stored -> stored == incarnation);
  }
}
