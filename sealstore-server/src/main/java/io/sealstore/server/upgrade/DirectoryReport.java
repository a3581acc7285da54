package io.sealstore.server.upgrade;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.paxos.AcceptorState;
import io.sealstore.log.storage.file.EntryFingerprints;
import io.sealstore.log.storage.file.StoredState;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.server.identity.OwnerFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * All that shows to which log a data directory belongs. It can be copied to other hosts.
 *
 * @param logId as in {@link OwnerFile.Reading}
 */
public record DirectoryReport(
    DiskOwner owner,
    long logId,
    AcceptorState acceptor,
    StoredState storage,
    EntryFingerprints entries) {
  /** Changes nothing. The node must be stopped. */
  public static DirectoryReport readDirectory(Directory directory, DiskOwner owner)
      throws IOException {
    return new DirectoryReport(
        owner,
        new OwnerFile(owner).read(directory).logId(),
        AcceptorState.createFile(owner).read(directory).orElse(AcceptorState.EMPTY),
        StoredState.createFile(owner).read(directory).orElse(StoredState.EMPTY),
        EntryFingerprints.readDirectory(directory, owner));
  }

  public boolean needsAdoption() {
    return logId == LogIds.LEGACY;
  }

  /**
   * Returns whether no node has run on the directory since {@code earlier}, as far as it can affect
   * an adoption. It compares only values that an adoption keeps.
   */
  public boolean isUnchangedSince(DirectoryReport earlier) {
    return Arrays.equals(acceptor.startRecords(), earlier.acceptor.startRecords())
        && storage.state().sealRecords().equals(earlier.storage.state().sealRecords())
        && entries.highestOffset() == earlier.entries.highestOffset();
  }

  boolean hasLogId() {
    return logId != LogIds.NONE && !needsAdoption();
  }

  String getNodeId() {
    return owner.nodeId();
  }

  long getHighestEpoch() {
    return Math.max(
        acceptor.layout().epoch(), Math.max(storage.state().sealedEpoch(), entries.highestEpoch()));
  }

  /** Returns an offset that the log of the directory has reached. */
  long getEndOffset() {
    return Math.max(
        acceptor.layout().startOffset(),
        Math.max(storage.state().trimOffset(), entries.highestOffset() + 1));
  }

  /** Incarnations are random, so no other log has a layout with these members. */
  boolean storesLayout(Layout layout) {
    return acceptor.layout().epoch() == layout.epoch()
        && Membership.of(acceptor.layout()).equals(Membership.of(layout));
  }

  /** Returns whether {@code layout} names an incarnation that has run on the directory. */
  boolean isNamedBy(Layout layout) {
    return Membership.of(layout).getMembers().stream()
        .anyMatch(member -> hasRun(member.incarnation()));
  }

  private boolean hasRun(long incarnation) {
    return LongStream.of(acceptor.startRecords()).anyMatch(stored -> stored == incarnation)
        || storage.state().sealRecords().stream()
            .anyMatch(record -> record.incarnation() == incarnation);
  }
}
