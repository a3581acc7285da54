package io.sealstore.protocol.log;

/**
 * What a cluster knows of the clusters that can be promoted by force (rule 19). It is empty below
 * cluster version 6.
 *
 * @param expectsHandover whether the peer of this standby may hand over, until this is the primary
 * @param isReleased whether a command has told this standby that its primary gives it up
 * @param previousStandby the one that this primary keeps until its new standby has caught up
 */
public record Succession(
    boolean expectsHandover, boolean isReleased, RemoteCluster previousStandby) {
  public static final Succession NONE = new Succession(false, false, RemoteCluster.NONE);

  public boolean hasPreviousStandby() {
    return previousStandby.logId() != LogIds.NONE;
  }
}
