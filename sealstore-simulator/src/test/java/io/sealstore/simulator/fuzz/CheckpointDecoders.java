package io.sealstore.simulator.fuzz;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.simulator.oracle.LogOracle.Decision;
import io.sealstore.transaction.checkpoint.CheckpointSet;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The target for anchors, manifests and chunks. The first byte of an input selects one part of a
 * real checkpoint of two shards, and the rest replaces that part.
 */
final class CheckpointDecoders {
  private static final byte[] ANCHOR = Samples.INSTANCE.getMessages(Trim.class).getLast().anchor();
  private static final List<Decision> ENTRIES = listEntries();

  private CheckpointDecoders() {}

  static List<byte[]> listInputs() {
    List<byte[]> parts = listParts();
    return IntStream.range(0, parts.size())
        .mapToObj(index ->
            ByteBuffer.allocate(1 + parts.get(index).length)
                .put((byte) index)
                .put(parts.get(index))
                .array())
        .toList();
  }

  static void restoreCheckpoint(byte[] input) {
    List<byte[]> parts = listParts();
    if (input.length > 0) {
      parts.set(Math.floorMod(input[0], parts.size()), Arrays.copyOfRange(input, 1, input.length));
    }
    Replayer replayer = EntryDecoders.createReplayer();
    try (var store = new RecordStore(EntryDecoders.SETTINGS.store())) {
      new CheckpointSet(parts.getLast())
          .loadBuckets(
              BucketRange.ALL,
              (_, offset, tags, consumer) ->
                  consumer.accept(Entries.selectFragments(findEntry(parts, offset), tags)),
              (file, _, _) -> {
                throw new MalformedDataException("file=" + file + " does not exist");
              },
              replayer,
              store);
      // The next checkpoint must be able to write whatever was accepted.
      EntryDecoders.exportTables(replayer);
    }
  }

  /** Storage nodes and backups hold only well-formed entries. */
  private static byte[] findEntry(List<byte[]> parts, long offset) {
    return IntStream.range(0, ENTRIES.size())
        .filter(index -> ENTRIES.get(index).offset() == offset)
        .mapToObj(parts::get)
        .filter(Entries::isWellFormed)
        .findFirst()
        .orElseThrow(() -> new MalformedDataException("offset=" + offset + " has no entry"));
  }

  private static List<byte[]> listParts() {
    List<byte[]> parts = new ArrayList<>(ENTRIES.stream().map(Decision::entry).toList());
    parts.add(ANCHOR);
    return parts;
  }

  private static List<Decision> listEntries() {
    var checkpoints = new CheckpointSet(ANCHOR);
    return Samples.INSTANCE.decisions.stream()
        .filter(decision -> decision.entry() != null)
        .filter(decision -> checkpoints.containsEntry(decision.offset(), decision.entry()))
        .toList();
  }
}
