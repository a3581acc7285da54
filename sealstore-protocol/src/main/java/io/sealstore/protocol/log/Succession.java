package io.sealstore.protocol.log;

/**
 * What a cluster knows of the clusters that can be promoted by force (rule 19). It is empty below
 * cluster version 6.
 *
 * @param expectsHandover whether the peer of this standby may hand over, until this is the primary
 * @param releaseEpoch an epoch of its primary that needs no confirmation from this standby, or 0
 * @param previousStandby the one that this primary keeps until its new standby has caught up
 */
public record Succession(
    boolean expectsHandover, long releaseEpoch, RemoteCluster previousStandby) {
  public static final Succession NONE = new Succession(false, 0, RemoteCluster.NONE);

  public boolean hasPreviousStandby() {
    return previousStandby.logId() != LogIds.NONE;
  }

  /** Returns whether the primary of this standby would not notice its forced promotion. */
  public boolean isReleased() {
    return releaseEpoch > 0;
  }
}
