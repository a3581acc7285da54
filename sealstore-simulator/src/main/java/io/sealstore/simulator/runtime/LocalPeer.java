package io.sealstore.simulator.runtime;

import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Peer;

/** A process's connection to itself, which never loses or reorders a message. */
final class LocalPeer implements Peer {
  private final SimulatedProcess process;

  LocalPeer(SimulatedProcess process) {
    this.process = process;
  }

  @Override
  public void send(Message message) {
    SimulatedNetwork network = process.host.network;
    var transmission = new Transmission(process.getEnvironment(), process.host.getId(), message);
    network.reportSend(transmission);
    process.scheduleEvent(0, () -> network.deliverMessage(process, this, transmission));
  }

  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  public void disconnect() {
    process.scheduleEvent(0, () -> process.getEnvironment().deliverDisconnect(this));
  }
}
