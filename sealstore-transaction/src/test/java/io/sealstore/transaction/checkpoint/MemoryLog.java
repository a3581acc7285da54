package io.sealstore.transaction.checkpoint;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LogMessage.Anchor;
import io.sealstore.protocol.message.LogMessage.AnchorRequest;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import io.sealstore.protocol.message.LogMessage.Filled;
import io.sealstore.protocol.message.LogMessage.Grant;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.LogMessage.SubscribeReleases;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The sequencer and the only storage node of one epoch, with injectable faults. */
final class MemoryLog {
  private static final long EPOCH = 1;
  private static final long HOLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(5);
  private static final byte[] NO_BYTES = {};

  /** Every n-th write is lost, which leaves a hole. */
  int lostWriteInterval = Integer.MAX_VALUE;

  boolean returnsAnchors = true;
  private boolean ignoresTrims;

  final MemoryFiles files;

  private final Environment environment;
  private final NavigableMap<Long, byte[]> entries = new TreeMap<>();
  private final NavigableSet<Long> noOpOffsets = new TreeSet<>();
  private final Set<Peer> subscribers = new LinkedHashSet<>();
  private Trim anchor = new Trim(Layout.FIRST_OFFSET, 0, NO_BYTES);
  private long trimOffset = Layout.FIRST_OFFSET;
  private long nextOffset = Layout.FIRST_OFFSET;
  private long watermark = Layout.FIRST_OFFSET;
  private long writeCount;

  MemoryLog(Environment environment) {
    this.environment = environment;
    this.files = new MemoryFiles(environment, EPOCH);
    environment.addMessageHandler(GrantRequest.class, this::handleGrantRequest);
    environment.addMessageHandler(Write.class, (_, write) -> handleWrite(write));
    environment.addMessageHandler(
        ConfirmRequest.class,
        (sender, request) ->
            sender.send(
                new Confirm(
                    request.requestId(), environment.getSelf(), environment.getWallClockMillis())));
    environment.addMessageHandler(ReadEntries.class, this::handleRead);
    environment.addMessageHandler(Trim.class, (_, trim) -> handleTrim(trim));
    environment.addMessageHandler(AnchorRequest.class, this::handleAnchorRequest);
    environment.addMessageHandler(
        SubscribeReleases.class,
        (sender, request) -> {
          subscribers.add(sender);
          sender.send(createRelease(request.fromOffset()));
        });
  }

  Layout getLayout() {
    var group = new Group(List.of(environment.getSelf()));
    return new Layout(EPOCH, 0, 1, 1, environment.getSelf(), group, List.of(group), List.of());
  }

  long getNextOffset() {
    return nextOffset;
  }

  long getTrimOffset() {
    return trimOffset;
  }

  long getStoredBytes() {
    return entries.values().stream().mapToLong(entry -> entry.length).sum();
  }

  void appendEntry(byte[] entry) {
    entries.put(nextOffset++, entry);
    releasePrefix();
  }

  private void handleGrantRequest(Peer sender, GrantRequest request) {
    long offset = nextOffset++;
    sender.send(new Grant(EPOCH, request.incarnation(), request.requestId(), offset, NO_BYTES));
    environment.schedule(
        HOLE_TIMEOUT_NANOS,
        () -> {
          if (offset >= watermark && !entries.containsKey(offset)) {
            noOpOffsets.add(offset);
            sender.send(new Filled(EPOCH, offset));
            releasePrefix();
          }
        });
  }

  private void handleWrite(Write write) {
    if (++writeCount % lostWriteInterval != 0) {
      entries.put(write.offset(), write.entry());
      releasePrefix();
    }
  }

  private void handleRead(Peer sender, ReadEntries request) {
    List<byte[]> result = new ArrayList<>();
    for (long offset : request.offsets()) {
      byte[] entry = entries.get(offset);
      result.add(entry == null ? NO_BYTES : Entries.selectFragments(entry, request.tags()));
    }
    sender.send(new StoredEntries(request.requestId(), trimOffset, result));
  }

  byte[] getAnchor() {
    return anchor.anchor();
  }

  /** Makes {@code contents} the last anchor. */
  void replaceAnchor(byte[] contents) {
    anchor = new Trim(trimOffset, anchor.anchorOffset(), contents);
    ignoresTrims = true;
  }

  void handleTrim(Trim trim) {
    if (ignoresTrims) {
      return;
    }
    trimOffset = Math.max(trimOffset, trim.trimOffset());
    entries.headMap(trimOffset).clear();
    files.handleTrim(trim);
    anchor = trim.anchorOffset() > anchor.anchorOffset() ? trim : anchor;
  }

  private void handleAnchorRequest(Peer sender, AnchorRequest request) {
    sender.send(
        returnsAnchors
            ? new Anchor(request.requestId(), trimOffset, anchor.anchorOffset(), anchor.anchor())
            : new Anchor(request.requestId(), trimOffset, 0, NO_BYTES));
  }

  private void releasePrefix() {
    long fromOffset = watermark;
    while (entries.containsKey(watermark) || noOpOffsets.contains(watermark)) {
      watermark++;
    }
    subscribers.forEach(subscriber -> subscriber.send(createRelease(fromOffset)));
  }

  private Release createRelease(long fromOffset) {
    long[] noOps =
        noOpOffsets.subSet(fromOffset, watermark).stream().mapToLong(Long::longValue).toArray();
    return new Release(EPOCH, fromOffset, watermark, noOps, trimOffset);
  }
}
