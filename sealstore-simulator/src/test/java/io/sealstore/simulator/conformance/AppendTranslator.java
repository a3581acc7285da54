package io.sealstore.simulator.conformance;

import io.sealstore.protocol.log.Member;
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

  private final Trace trace;
  private final Driver driver;
  private final List<Request> batches = new ArrayList<>();
  private final Map<Member, Grant> lastGrants = new HashMap<>();
  private final Map<Long, Long> epochsByRequestId = new HashMap<>();
  private final Map<Long, Long> watermarks = new HashMap<>();
  private final Set<Long> endedEpochs = new HashSet<>();
  private final Set<LogPosition> markers = new HashSet<>();
  private final Set<Write> writes = new HashSet<>();
  private final Set<String> expectations = new HashSet<>();

  AppendTranslator(Trace trace, Driver driver) {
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
    if (grant.offset() > LogTranslator.OFFSET_COUNT) {
      throw new OutsideModelException("offset=" + grant.offset() + " is granted");
    }
    var request = new Request(grant.incarnation(), grant.requestId());
    if (!batches.contains(request)) {
      driver.addAction("send_GrantRequest", batches.size());
      batches.add(request);
    }
    driver.addExpectation(
        "sequencers[%d].next_offset == %d".formatted(grant.epoch() - 1, grant.offset() - 1));
    driver.addAction("handle_GrantRequest", grant.epoch() - 1, batches.indexOf(request));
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
