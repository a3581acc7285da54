package io.sealstore.protocol.log;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.codec.Since;

/**
 * What the roles of one node report in a heartbeat. The fields of roles that it lacks are unset.
 *
 * @param isDiskStalled layout server or storage: whether its disk hangs
 * @param wallClockMillis the clock of the node when it sent the heartbeat, or 0
 * @param gateway gateway: whether its requests complete, and how fast
 * @param isStopping whether the process is about to exit
 * @param isSequencerSilent reader or storage: whether its polls for releases get no answer
 * @param drainedIncarnation the last incarnation of the node that an operator has drained, or 0
 * @param isDiskBusy layout server or storage: whether a write has been running since before the
 *     previous heartbeat
 * @param topologyHash of the node's cluster file without the addresses
 * @param addressHash of the addresses in that file
 * @param highestVersion the highest cluster version that the node supports
 * @param isLogResponsive whether the node's read barriers, appends and polls for releases succeed
 */
public record Health(
    LayoutHealth layout,
    SequencerHealth sequencer,
    StorageHealth storage,
    ReaderHealth reader,
    boolean isDiskStalled,
    long wallClockMillis,
    GatewayState gateway,
    boolean isStopping,
    boolean isSequencerSilent,
    long drainedIncarnation,
    boolean isDiskBusy,
    int topologyHash,
    int addressHash,
    int highestVersion,
    @Since(value = 5, isIgnorable = true) boolean isLogResponsive) {
  /** The health of a node that has sent no heartbeat. */
  public static final Health UNKNOWN =
      new Health(
          LayoutHealth.UNKNOWN,
          SequencerHealth.UNKNOWN,
          StorageHealth.UNKNOWN,
          ReaderHealth.UNKNOWN,
          false,
          0,
          GatewayState.INITIAL,
          false,
          false,
          0,
          false,
          0,
          0,
          0,
          false);

  /** Returns false if the disk keeps the node from voting or sealing in {@code role}. */
  public boolean canWriteState(Role role) {
    return switch (role) {
      case LAYOUT -> !isDiskStalled && !layout.isLayoutDiskFull();
      case STORAGE -> !isDiskStalled;
      case SEQUENCER, READER, GATEWAY -> true;
    };
  }

  /** Returns this health with another judgment of the replica and of the reader. */
  public Health withProgress(long newRepairedEpoch, boolean isNowServing) {
    return new Health(
        layout,
        sequencer,
        storage.withRepairedEpoch(newRepairedEpoch),
        reader.withServing(isNowServing),
        isDiskStalled,
        wallClockMillis,
        gateway,
        isStopping,
        isSequencerSilent,
        drainedIncarnation,
        isDiskBusy,
        topologyHash,
        addressHash,
        highestVersion,
        isLogResponsive);
  }
}
