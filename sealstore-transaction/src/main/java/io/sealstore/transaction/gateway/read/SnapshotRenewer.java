package io.sealstore.transaction.gateway.read;

import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.message.ReaderMessage.RenewSnapshot;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;

/**
 * Renews the snapshots of table scans at all readers, because any of them may serve a later page. A
 * reader keeps every snapshot above a renewed one, so the lowest of an interval stands for all.
 */
final class SnapshotRenewer {
  private final ReaderPool readers;
  private final OnDemandTimer timer;
  private long lowestSnapshot = Long.MAX_VALUE;

  SnapshotRenewer(Environment environment, ReaderPool readers) {
    this.readers = readers;
    this.timer = new OnDemandTimer(environment, this::sendRenewals);
  }

  void renewSnapshot(long snapshot) {
    lowestSnapshot = Math.min(lowestSnapshot, snapshot);
    timer.arm(Timing.POLL_INTERVAL_NANOS);
  }

  private void sendRenewals() {
    var renewal = new RenewSnapshot(lowestSnapshot);
    lowestSnapshot = Long.MAX_VALUE;
    readers.listReaders().forEach(reader -> reader.peer.send(renewal));
  }
}
