package io.sealstore.simulator.conformance;

import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.CopyEntry;
import io.sealstore.protocol.message.LayoutMessage.Seal;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.Acknowledge;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.simulator.conformance.Trace.Occurrence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The steps of spec/log_storage.pml, and the comparison of a seal reply with the model's disk. */
final class ReplicaTranslator {
  private record StoredRecord(int node, long epoch, long offset, boolean isMarker) {}

  private final Trace trace;
  private final Driver driver;
  private final ModelNodes nodes;
  private final Set<StoredRecord> storedRecords = new HashSet<>();
  private final Set<StoredRecord> deliveredWrites = new HashSet<>();
  private final Set<StoredRecord> deliveredCopies = new HashSet<>();
  private final Set<List<Long>> endedServices = new HashSet<>();
  private final Map<Integer, Long> trimOffsets = new HashMap<>();
  private List<StoredRecord> backupRecords = List.of();

  ReplicaTranslator(Trace trace, Driver driver, ModelNodes nodes) {
    this.trace = trace;
    this.driver = driver;
    this.nodes = nodes;
  }

  void observeDelivery(Event event) {
    switch (event.message()) {
      case Write write -> deliveredWrites.add(createEntry(event, write.epoch(), write.offset()));
      case CopyEntry copy -> deliveredCopies.add(createEntry(event, copy.epoch(), copy.offset()));
      default -> {}
    }
  }

  void translateAcknowledge(int node, Acknowledge reply) {
    driver.addExpectation("IS_SERVING(%d, %d)".formatted(node, reply.epoch() - 1));
    for (long offset : reply.entryOffsets()) {
      storeRecord(new StoredRecord(node, reply.epoch(), offset, false));
    }
    for (long offset : reply.markerOffsets()) {
      storeRecord(new StoredRecord(node, reply.epoch(), offset, true));
    }
  }

  /**
   * A seal or a restart ends a node's service in {@code epoch}. Records that became durable without
   * an acknowledgement appear first in its next seal reply, and are stored now.
   */
  void storeUnacknowledgedRecords(int index, Event event, long epoch) {
    int node = nodes.getNumber(event.getNodeId());
    boolean wasServing = endedServices.add(List.of((long) node, epoch));
    Set<Long> requestIds =
        trace.findSends(Seal.class, seal -> seal.epoch() == epoch).stream()
            .map(sent -> sent.message().requestId())
            .collect(Collectors.toSet());
    trace.findSends(Sealed.class, reply -> requestIds.contains(reply.requestId())).stream()
        .filter(sent -> sent.index() >= index && sent.event().getNodeId().equals(event.getNodeId()))
        .filter(sent -> sent.event().diskNumber() == event.diskNumber())
        .map(Occurrence::message)
        .findFirst()
        .ifPresent(reply ->
            listRecords(node, epoch, reply).stream()
                .filter(record -> !storedRecords.contains(record))
                .forEach(
                    wasServing ? this::storeUnacknowledgedRecord : this::storeRepairAfterSeal));
  }

  /** Stores the reported copies that no {@code Copied} has confirmed, repairs included. */
  void storeUnconfirmedCopies(int node, long epoch, Sealed reply) {
    for (StoredRecord record : listRecords(node, epoch, reply)) {
      if (record.isMarker() || storedRecords.contains(record)) {
        continue;
      }
      if (deliveredCopies.contains(record)) {
        storeCopy(node, epoch, record.offset());
      } else {
        repairEntry(record);
      }
    }
  }

  void storeCopy(int node, long epoch, long offset) {
    storedRecords.add(new StoredRecord(node, epoch, offset, false));
    driver.addAction("handle_CopyEntry", node, epoch - 1, offset - 1);
  }

  /** A trim has no reply, so it is a step when a seal reply first shows it. */
  void trimRecords(int node, long trimOffset) {
    if (trimOffset > trimOffsets.getOrDefault(node, Layout.FIRST_OFFSET)) {
      trimOffsets.put(node, trimOffset);
      driver.addAction("handle_Trim", node, trimOffset - 1);
    }
  }

  void takeBackup(int node) {
    backupRecords = storedRecords.stream().filter(record -> record.node() == node).toList();
    driver.addAction("take_backup", node);
  }

  /** A new disk is empty, unless it is the trace's backup. */
  void replaceDisk(int node, Event event) {
    trimOffsets.remove(node);
    storedRecords.removeIf(record -> record.node() == node);
    deliveredWrites.removeIf(record -> record.node() == node);
    deliveredCopies.removeIf(record -> record.node() == node);
    Trace.Backup backup = trace.backup();
    if (backup != null
        && backup.nodeId().equals(event.getNodeId())
        && backup.diskNumber() == event.diskNumber()) {
      storedRecords.addAll(backupRecords);
      driver.addAction("restart_with_backup", node);
    } else {
      driver.addAction("restart_with_empty_disk", node);
    }
  }

  void expectReport(int node, Layout layout, Sealed reply) {
    long epoch = layout.epoch() - 1;
    driver.addAction("collect_report", node, epoch);
    driver.addExpectation(
        "reported_entries == %d && reported_markers == %d"
            .formatted(createSet(listEntryOffsets(reply)), createSet(reply.markerOffsets())));
    for (var stripe : layout.stripes()) {
      for (Member named : stripe.members()) {
        if (named.nodeId().equals(reply.replica().nodeId())) {
          driver.addExpectation(
              "HAS_START_RECORD(%d, %d) == %b".formatted(node, epoch, reply.hasStartRecord(named)));
        }
      }
    }
  }

  private void storeUnacknowledgedRecord(StoredRecord record) {
    if (record.isMarker() || deliveredWrites.contains(record)) {
      storeRecord(record);
    } else if (!deliveredCopies.contains(record)) {
      repairEntry(record);
    }
  }

  /** A sealed member goes on repairing, and only a later incarnation may report the result. */
  private void storeRepairAfterSeal(StoredRecord record) {
    if (!record.isMarker()
        && trace
            .findSends(
                CopyEntry.class,
                copy -> copy.epoch() == record.epoch() && copy.offset() == record.offset())
            .isEmpty()) {
      repairEntry(record);
    }
  }

  /** Without a source, the node is given as its own, which the model rejects. */
  private void repairEntry(StoredRecord record) {
    int source =
        IntStream.range(0, nodes.getCount())
            .filter(node ->
                storedRecords.contains(
                    new StoredRecord(node, record.epoch(), record.offset(), false)))
            .findFirst()
            .orElse(record.node());
    storedRecords.add(record);
    driver.addAction("repair_entry", record.node(), source, record.offset() - 1);
  }

  private void storeRecord(StoredRecord record) {
    if (!storedRecords.add(record)) {
      return;
    }
    String action = record.isMarker() ? "handle_WriteMarkers" : "handle_Write";
    driver.addAction(action, record.node(), record.epoch() - 1, record.offset() - 1);
    if (!record.isMarker()) {
      driver.addAction("complete_fsync", record.node());
    }
  }

  private StoredRecord createEntry(Event event, long epoch, long offset) {
    return new StoredRecord(nodes.getNumber(event.getNodeId()), epoch, offset, false);
  }

  private static List<StoredRecord> listRecords(int node, long epoch, Sealed reply) {
    List<StoredRecord> records = new ArrayList<>();
    for (long offset : listEntryOffsets(reply)) {
      records.add(new StoredRecord(node, epoch, offset, false));
    }
    for (long offset : reply.markerOffsets()) {
      records.add(new StoredRecord(node, epoch, offset, true));
    }
    return records;
  }

  private static long[] listEntryOffsets(Sealed reply) {
    LongStream.Builder offsets = LongStream.builder();
    long[] runs = reply.entryRuns();
    for (int index = 0; index < runs.length; index += 3) {
      for (long step = 0; step < runs[index + 2]; step++) {
        offsets.add(runs[index] + step * runs[index + 1]);
      }
    }
    return offsets.build().toArray();
  }

  private static long createSet(long[] offsets) {
    return Arrays.stream(offsets).map(offset -> 1L << (offset - 1)).sum();
  }
}
