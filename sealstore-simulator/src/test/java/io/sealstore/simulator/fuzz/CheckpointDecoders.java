package io.sealstore.simulator.fuzz;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.transaction.checkpoint.CheckpointSet;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The target for anchors and files. The first byte of an input selects one part of a real
 * checkpoint of two shards, and the rest replaces that part.
 */
final class CheckpointDecoders {
  private static final byte[] ANCHOR = Samples.INSTANCE.getMessages(Trim.class).getLast().anchor();
  private static final List<StoredFile> FILES = new CheckpointSet(ANCHOR).listFiles();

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
              (_, offset, _, _) -> {
                throw new MalformedDataException("offset=" + offset + " has no entry");
              },
              (file, position, sizeBytes) -> readRange(parts, file, position, sizeBytes),
              replayer,
              store);
      // The next checkpoint must be able to write whatever was accepted.
      EntryDecoders.exportTables(replayer);
    }
  }

  /** Storage nodes and backups return whole ranges of the files that they have. */
  private static byte[] readRange(
      List<byte[]> parts, StoredFile file, long position, int sizeBytes) {
    if (!FILES.contains(file)
        || position < 0
        || sizeBytes < 0
        || position > file.sizeBytes() - sizeBytes) {
      throw new MalformedDataException("position=" + position + " is not in file=" + file);
    }
    byte[] contents = Arrays.copyOf(parts.get(FILES.indexOf(file)), (int) file.sizeBytes());
    return Arrays.copyOfRange(contents, (int) position, (int) position + sizeBytes);
  }

  private static List<byte[]> listParts() {
    List<byte[]> parts =
        new ArrayList<>(FILES.stream().map(Samples.INSTANCE.uploads::getContents).toList());
    parts.add(ANCHOR);
    return parts;
  }
}
