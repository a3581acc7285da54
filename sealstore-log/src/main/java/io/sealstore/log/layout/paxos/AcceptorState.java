package io.sealstore.log.layout.paxos;

import io.sealstore.log.RoleLease;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.Envelope;
import io.sealstore.log.disk.StateFile;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.log.Ballot;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogHistory;
import io.sealstore.protocol.log.LogHistory.Timeline;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.log.Succession;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The contents of a layout server's file. The votes belong to the Paxos instance of {@code layout}.
 *
 * @param startRecords the most recent incarnations that have run on this disk (rule 4)
 */
public record AcceptorState(
    long[] startRecords,
    Layout layout,
    Ballot promisedBallot,
    Ballot acceptedBallot,
    Layout acceptedLayout) {
  private static final int FORMAT_VERSION = 3;
  public static final AcceptorState EMPTY =
      new AcceptorState(new long[0], Layout.NONE, Ballot.NONE, Ballot.NONE, Layout.NONE);

  private static final int MAX_UNNAMED_START_RECORDS = 64;

  /** The file of format version 1. */
  public record Version1(
      long[] startRecords,
      LayoutVersion1 layout,
      Ballot promisedBallot,
      Ballot acceptedBallot,
      LayoutVersion1 acceptedLayout) {
    AcceptorState upgradeState() {
      return new AcceptorState(
          startRecords,
          layout.upgradeLayout(),
          promisedBallot,
          acceptedBallot,
          acceptedLayout.upgradeLayout());
    }
  }

  /** A {@link Layout} in format version 1, which has no log id. */
  public record LayoutVersion1(
      long epoch,
      int tolerance,
      long startOffset,
      long trimOffset,
      Member sequencer,
      Group layoutServers,
      List<Group> stripes,
      List<Segment> sealedSegments) {
    Layout upgradeLayout() {
      return new Layout(
          epoch,
          tolerance,
          startOffset,
          trimOffset,
          sequencer,
          layoutServers,
          stripes,
          sealedSegments,
          epoch > 0 ? LogIds.LEGACY : LogIds.NONE);
    }
  }

  /** The file of format version 2. */
  public record Version2(
      long[] startRecords,
      LayoutVersion2 layout,
      Ballot promisedBallot,
      Ballot acceptedBallot,
      LayoutVersion2 acceptedLayout) {
    AcceptorState upgradeState() {
      return new AcceptorState(
          startRecords,
          layout.upgradeLayout(),
          promisedBallot,
          acceptedBallot,
          acceptedLayout.upgradeLayout());
    }
  }

  /** A {@link Layout} in format version 2, in which an empty segment ends each timeline. */
  public record LayoutVersion2(
      long epoch,
      int tolerance,
      long startOffset,
      long trimOffset,
      Member sequencer,
      Group layoutServers,
      List<Group> stripes,
      List<Segment> sealedSegments,
      long logId) {
    Layout upgradeLayout() {
      LogHistory history = LogHistory.EMPTY;
      for (Segment segment : sealedSegments) {
        if (segment.isEmpty()) {
          history = history.withTimeline(new Timeline(segment.epoch() + 1, 0, segment.endOffset()));
        }
      }
      return new Layout(
          epoch,
          tolerance,
          startOffset,
          trimOffset,
          sequencer,
          layoutServers,
          stripes,
          sealedSegments.stream().filter(segment -> !segment.isEmpty()).toList(),
          logId,
          history,
          VersionRange.FIRST_VERSION);
    }
  }

  public static StateFile<AcceptorState> createFile(DiskOwner owner) {
    return new StateFile<>(
            "layout",
            new Envelope<>(AcceptorState.class, FORMAT_VERSION, owner)
                .withEarlierVersion(1, Version1.class, Version1::upgradeState)
                .withEarlierVersion(2, Version2.class, Version2::upgradeState)
                .withClusterVersion(
                    Replication.FIRST_VERSION, AcceptorState.class, AcceptorState::hasReplication)
                .withClusterVersion(
                    RoleLease.FIRST_VERSION, AcceptorState.class, AcceptorState::hasSuccession))
        .withSecondCopy();
  }

  private boolean hasSuccession() {
    return !layout.getReplication().succession().equals(Succession.NONE)
        || !acceptedLayout.getReplication().succession().equals(Succession.NONE);
  }

  private boolean hasReplication() {
    return !layout.getReplication().isStandalone()
        || !acceptedLayout.getReplication().isStandalone();
  }

  AcceptorState withStartRecord(Member self) {
    LongStream.Builder records = LongStream.builder();
    for (int index = 0; index < startRecords.length; index++) {
      // However often the node restarts, it keeps the record that the layout asks for.
      if (index > startRecords.length - MAX_UNNAMED_START_RECORDS
          || layout.layoutServers().isNamed(new Member(self.nodeId(), startRecords[index]))) {
        records.add(startRecords[index]);
      }
    }
    return new AcceptorState(
        records.add(self.incarnation()).build().toArray(),
        layout,
        promisedBallot,
        acceptedBallot,
        acceptedLayout);
  }

  /** Returns whether the incarnation that {@code layout} names has run on this disk. */
  boolean hasStartRecord(String nodeId) {
    return LongStream.of(startRecords)
        .anyMatch(incarnation -> layout.layoutServers().isNamed(new Member(nodeId, incarnation)));
  }

  public AcceptorState withLayout(Layout decided) {
    return new AcceptorState(startRecords, decided, Ballot.NONE, Ballot.NONE, Layout.NONE);
  }

  AcceptorState withPromise(Ballot ballot) {
    return new AcceptorState(startRecords, layout, ballot, acceptedBallot, acceptedLayout);
  }

  AcceptorState withAcceptedLayout(Ballot ballot, Layout proposal) {
    return new AcceptorState(startRecords, layout, ballot, ballot, proposal);
  }
}
