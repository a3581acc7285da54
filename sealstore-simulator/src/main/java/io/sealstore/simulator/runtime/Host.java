package io.sealstore.simulator.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A machine on the simulated network, which runs at most one process at a time. */
public final class Host {
  final SimulatedNetwork network;

  /** Has one element for each partition that cuts the link, because partitions overlap. */
  final List<Host> unreachableHosts = new ArrayList<>();

  @Nullable SimulatedProcess process;
  boolean isPoweredOn = true;
  boolean isPortBlocked;
  long congestionNanos;
  long extraMessageCostNanos;
  long wallClockErrorMillis;
  String site = "";
  boolean isClient;

  private final String id;
  private double clockRate = 1;

  Host(SimulatedNetwork network, String id) {
    this.network = network;
    this.id = id;
  }

  public String getId() {
    return id;
  }

  public @Nullable SimulatedProcess findProcess() {
    return process;
  }

  /** Sets the speed of the clocks of later processes, relative to simulated time. */
  public void setClockRate(double rate) {
    clockRate = rate;
  }

  public Duration getWallClockError() {
    return Duration.ofMillis(wallClockErrorMillis);
  }

  /** Sets by how much the wall clock of this host is ahead of the true time. */
  public void setWallClockError(Duration error) {
    wallClockErrorMillis = error.toMillis();
  }

  /** Puts this host into the site {@code name}; see {@link SimulatedNetwork#setSiteRoundTrip}. */
  public void setSite(String name) {
    site = name;
  }

  /** Makes gateways treat the connections of this host as those of a client. */
  public void markAsClient() {
    isClient = true;
  }

  /** Delays each packet from or to this host by up to {@code delayNanos} more. */
  public void setCongestion(long delayNanos) {
    congestionNanos = delayNanos;
  }

  /** Adds {@code cost} to that of {@link SimulatedNetwork#setMessageCost} on this host. */
  public void setExtraMessageCost(Duration cost) {
    extraMessageCostNanos = cost.toNanos();
  }

  /**
   * Stalls the packets to this host's port, as a firewall does. Its own connections still work.
   *
   * @return the action that opens the port again
   */
  public Runnable blockPort() {
    isPortBlocked = true;
    return () -> {
      isPortBlocked = false;
      network.resumeDelivery();
    };
  }

  /** Starts an incarnation, which passes an exception from an event to {@code onFailure}. */
  public SimulatedProcess startProcess(Consumer<Throwable> onFailure) {
    if (process != null) {
      throw new IllegalStateException("host=" + id + " already runs a process");
    }
    isPoweredOn = true;
    var started = new SimulatedProcess(this, clockRate, onFailure);
    process = started;
    network.resumeDelivery();
    return started;
  }

  /** Ends the process, if any. The kernel closes its connections and refuses new ones. */
  public void killProcess() {
    if (process != null) {
      process.terminate();
      process = null;
      network.resumeDelivery();
    }
  }

  /** Ends the process, if any. Other hosts get no answer until the next {@link #startProcess}. */
  public void powerOff() {
    isPoweredOn = false;
    killProcess();
  }
}
