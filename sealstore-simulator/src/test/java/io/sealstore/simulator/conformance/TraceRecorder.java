package io.sealstore.simulator.conformance;

import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.SimulatedNode;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.oracle.LogOracle;
import io.sealstore.simulator.runtime.Transmission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Records a {@link Trace} through the simulated network's observers. */
final class TraceRecorder {
  private final SimulatedCluster cluster;
  private final List<Event> events = new ArrayList<>();
  private final IdentityHashMap<Transmission, Integer> transmissionIds = new IdentityHashMap<>();
  private final Map<String, List<SimulatedDirectory>> disksByNodeId = new HashMap<>();
  private Trace.@Nullable Backup backup;

  TraceRecorder(SimulatedCluster cluster) {
    this.cluster = cluster;
    for (SimulatedNode node : cluster.getNodes()) {
      disksByNodeId.put(node.getId(), new ArrayList<>(List.of(node.getDirectory())));
    }
    cluster.getNetwork().observeSends(sent -> recordEvent(true, sent.senderId(), sent));
    cluster.getNetwork().observeDeliveries(sent -> recordEvent(false, sent.receiverId(), sent));
  }

  Trace createTrace() {
    LogOracle log = cluster.getLogOracle();
    return new Trace(
        List.copyOf(events),
        LongStream.rangeClosed(1, log.getLayout().epoch()).mapToObj(log::getLayout).toList(),
        LongStream.range(Layout.FIRST_OFFSET, log.getEndOffset())
            .mapToObj(log::getDecision)
            .toList(),
        backup);
  }

  /** Returns a copy of the disk of {@code node}. A trace can have one. */
  SimulatedDirectory takeBackup(SimulatedNode node) {
    List<SimulatedDirectory> disks = disksByNodeId.get(node.getId());
    backup = new Trace.Backup(events.size(), node.getId(), disks.size());
    disks.add(node.getDirectory().createCopy());
    return disks.getLast();
  }

  private void recordEvent(boolean isSend, String hostId, Transmission transmission) {
    List<SimulatedDirectory> disks = disksByNodeId.get(hostId);
    if (disks == null) {
      return;
    }
    SimulatedNode node = cluster.getNode(hostId);
    if (!disks.contains(node.getDirectory())) {
      disks.add(node.getDirectory());
    }
    Member actor = isSend ? transmission.sender() : node.findMember();
    int id = transmissionIds.computeIfAbsent(transmission, _ -> events.size());
    events.add(
        new Event(isSend, actor, disks.indexOf(node.getDirectory()), id, transmission.message()));
  }
}
