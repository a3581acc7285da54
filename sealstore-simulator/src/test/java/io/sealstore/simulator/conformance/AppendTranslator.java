package io.sealstore.simulator.conformance;

import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LogMessage.Bind;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.LogMessage.WriteMarkers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The steps of spec/log_append.pml. The model's one gateway makes the requests of all gateways. */
final class AppendTranslator {
  private record Request(long incarnation, long requestId) {}

  private record LogPosition(long epoch, long offset) {}

  private static final int NO_BATCH = -1;

  /** As in spec/log_state.pml. */
  private static final int EMPTY_ENTRY = 253;

  private final Trace trace;
  private final Driver driver;
  private final ModelNodes nodes;
  private final List<Request> batches = new ArrayList<>();
  private final Map<Member, Grant> lastGrants = new HashMap<>();
  private final Map<Long, Long> epochsByRequestId = new HashMap<>();
  private final Map<Long, Long> watermarks = new HashMap<>();
  private final Set<Long> endedEpochs = new HashSet<>();
  private final Set<LogPosition> markers = new HashSet<>();
  private final Map<LogPosition, Integer> boundBatches = new HashMap<>();
  private final Set<List<Object>> assembledEntries = new HashSet<>();
  private final Map<Request, Integer> stagedBatches = new HashMap<>();
  private final Set<Write> writes = new HashSet<>();
  private final Set<String> expectations = new HashSet<>();

  AppendTranslator(Trace trace, Driver driver, ModelNodes nodes) {
    this.nodes = nodes;
    this.trace = trace;
    this.driver = driver;
  }

  int getBatchCount() {
    return batches.size();
  }

  void translateEvent(Event event, long currentEpoch) {
    endRestartedSequencers(event.actor(), currentEpoch);
    switch (event.message()) {
      case Grant grant when !event.isSend() -> lastGrants.put(event.actor(), grant);
      case WatermarkRequest request -> epochsByRequestId.put(request.requestId(), request.epoch());
      default -> {
        if (event.isSend()) {
          translateSend(event);
        }
      }
    }
  }

  private void translateSend(Event event) {
    switch (event.message()) {
      case Grant grant when grant.offset() != Grant.NO_OFFSET -> translateGrant(grant);
      case Bind bind when !boundBatches.containsKey(new LogPosition(bind.epoch(), bind.offset())) ->
          translateBind(bind);
      case Write write
          when boundBatches.containsKey(new LogPosition(write.epoch(), write.offset())) ->
          translateMerge(nodes.getNumber(event.getNodeId()), write);
      case Write write when writes.add(write) -> translateWrite(event.actor(), write);
      case WriteMarkers write -> translateMarkers(write);
      case Release release -> translateRelease(release);
      case Watermark reply -> {
        long epoch = epochsByRequestId.get(reply.requestId());
        releaseOffsets(epoch, reply.watermark());
        driver.addExpectation(
            "sequencers[%d].watermark == %d".formatted(epoch - 1, reply.watermark() - 1));
      }
      default -> {}
    }
  }

  private void endRestartedSequencers(Member actor, long currentEpoch) {
    for (long epoch = 1; epoch <= currentEpoch; epoch++) {
      Member sequencer = trace.getLayout(epoch).sequencer();
      if (sequencer.nodeId().equals(actor.nodeId())
          && !sequencer.equals(actor)
          && endedEpochs.add(epoch)) {
        driver.addAction("restart_sequencer", epoch - 1);
      }
    }
  }

  private void translateGrant(Grant grant) {
    expectNextOffset(grant.epoch(), grant.offset());
    var request = new Request(grant.incarnation(), grant.requestId());
    if (!batches.contains(request)) {
      driver.addAction("send_GrantRequest", batches.size());
      batches.add(request);
    }
    driver.addAction("handle_GrantRequest", grant.epoch() - 1, batches.indexOf(request));
  }

  /** One batch of the model stands for all that were merged with it. */
  private void translateBind(Bind bind) {
    expectNextOffset(bind.epoch(), bind.offset());
    long epoch = bind.epoch() - 1;
    List<Request> requests =
        bind.parts().stream()
            .map(part -> new Request(part.incarnation(), part.requestId()))
            .toList();
    int batch =
        requests.stream()
            .mapToInt(request -> stagedBatches.computeIfAbsent(request, _ -> batches.size()))
            .min()
            .orElse(NO_BATCH);
    boundBatches.put(new LogPosition(bind.epoch(), bind.offset()), batch);
    if (batch == NO_BATCH) {
      driver.addAction("send_Bind", epoch, EMPTY_ENTRY);
      return;
    }
    if (batch == batches.size()) {
      long stripe = (bind.offset() - 1) % trace.getLayout(bind.epoch()).stripes().size();
      driver.addAction("send_BindRequest", batch, epoch, stripe);
      batches.add(requests.getFirst());
    }
    driver.addAction("handle_BindRequest", epoch, batch);
    driver.addAction("bind_queued_batch", epoch, batch);
  }

  /** A replica sends itself the entry that it has merged. */
  private void translateMerge(int node, Write write) {
    var position = new LogPosition(write.epoch(), write.offset());
    if (assembledEntries.add(List.of(node, position))) {
      int batch = boundBatches.get(position);
      if (batch != NO_BATCH) {
        driver.addAction("handle_Stage", node, batch);
      }
      driver.addAction("handle_Bind", node, write.epoch() - 1, write.offset() - 1);
    }
  }

  private void expectNextOffset(long epoch, long offset) {
    if (offset > LogTranslator.OFFSET_COUNT) {
      throw new OutsideModelException("offset=" + offset + " is granted");
    }
    driver.addExpectation("sequencers[%d].next_offset == %d".formatted(epoch - 1, offset - 1));
  }

  /** A gateway writes within its handler of a grant. An unknown request gets an unused batch. */
  private void translateWrite(Member gateway, Write write) {
    int batch =
        batches.indexOf(new Request(gateway.incarnation(), lastGrants.get(gateway).requestId()));
    driver.addAction(
        "handle_Grant", batch < 0 ? batches.size() : batch, write.epoch() - 1, write.offset() - 1);
  }

  private void translateMarkers(WriteMarkers write) {
    for (long offset : write.offsets()) {
      if (markers.add(new LogPosition(write.epoch(), offset))) {
        driver.addAction("send_WriteMarkers", write.epoch() - 1, offset - 1);
      }
    }
  }

  private void translateRelease(Release release) {
    releaseOffsets(release.epoch(), release.toOffset());
    for (long offset = release.fromOffset(); offset < release.toOffset(); offset++) {
      boolean isNoOp = Arrays.binarySearch(release.noOpOffsets(), offset) >= 0;
      String condition =
          "decided_entry[%1$d] %2$s NO_OP && decided_epoch[%1$d] == %3$d"
              .formatted(offset - 1, isNoOp ? "==" : "!=", release.epoch() - 1);
      if (expectations.add(condition)) {
        driver.addExpectation(condition);
      }
    }
  }

  private void releaseOffsets(long epoch, long toOffset) {
    long offset = watermarks.getOrDefault(epoch, trace.getLayout(epoch).startOffset());
    for (; offset < toOffset; offset++) {
      driver.addAction("send_Release", epoch - 1, offset - 1);
    }
    watermarks.put(epoch, offset);
  }
}
