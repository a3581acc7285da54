package io.sealstore.log.layout;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Copied;
import io.sealstore.protocol.message.LayoutMessage.CopyEntry;
import io.sealstore.protocol.message.LayoutMessage.Seal;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The durable state of a storage node, with just enough behavior to answer a controller. */
final class FakeStorage {
  /** The entries of epoch 1 by offset. */
  final TreeMap<Long, byte[]> entries = new TreeMap<>();

  boolean acceptsCopies = true;

  private final Map<Long, List<Long>> sealingIncarnations = new HashMap<>();
  private long sealedEpoch = -1;

  void attachProcess(NodeContext context, Disk disk) {
    Environment environment = context.environment();
    Member self = environment.getSelf();
    context.health().isStorageReady = true;
    context.health().durableEndOffset = Long.MAX_VALUE;
    // Stands for the sequencer's answers to polls.
    environment.scheduleRepeatedly(
        Timing.POLL_INTERVAL_NANOS,
        () -> environment.getPeer(self.nodeId()).send(new Release(0, 0, 0, new long[0], 0)));
    context.health().sealedEpoch = sealedEpoch;
    context.layouts().addListener(layout -> context.health().repairedEpoch = layout.epoch());
    environment.addMessageHandler(
        Seal.class,
        (sender, seal) ->
            disk.submit(Disk.Queue.LOG, _ -> recordSeal(context, seal), sender::send));
    environment.addMessageHandler(
        ReadEntries.class,
        (sender, read) ->
            sender.send(
                new StoredEntries(
                    read.requestId(),
                    Layout.FIRST_OFFSET,
                    Arrays.stream(read.offsets())
                        .limit(100)
                        .mapToObj(offset -> entries.getOrDefault(offset, new byte[0]))
                        .toList())));
    environment.addMessageHandler(
        CopyEntry.class,
        (sender, copy) -> {
          if (acceptsCopies) {
            disk.submit(
                Disk.Queue.LOG,
                _ -> {
                  entries.put(copy.offset(), copy.entry());
                  return new Copied(copy.requestId(), copy.offset(), self);
                },
                sender::send);
          }
        });
  }

  private Sealed recordSeal(NodeContext context, Seal seal) {
    Member self = context.environment().getSelf();
    sealedEpoch = Math.max(sealedEpoch, seal.epoch());
    context.health().sealedEpoch = sealedEpoch;
    sealingIncarnations
        .computeIfAbsent(seal.epoch(), _ -> new ArrayList<>())
        .add(self.incarnation());
    long[] startRecords =
        sealingIncarnations.getOrDefault(seal.epoch() - 1, List.of()).stream()
            .mapToLong(Long::longValue)
            .toArray();
    long[] runs =
        entries.keySet().stream()
            .filter(_ -> seal.epoch() == 1)
            .flatMapToLong(offset -> LongStream.of(offset, 1, 1))
            .toArray();
    return new Sealed(
        seal.requestId(),
        self,
        startRecords,
        sealedEpoch,
        Layout.FIRST_OFFSET,
        0,
        runs,
        new long[0],
        0);
  }
}
