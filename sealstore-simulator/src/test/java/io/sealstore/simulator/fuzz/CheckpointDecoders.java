package io.sealstore.simulator.fuzz;

import com.github.luben.zstd.Zstd;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.transaction.checkpoint.CheckpointSet;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The target for anchors and files. The first byte of an input selects the anchor or one block of a
 * real checkpoint of two shards, and the rest replaces it. A block is replaced before compression,
 * because its checksum would reject every mutation.
 */
final class CheckpointDecoders {
  private static final int MAX_BLOCK_COUNT = 40;
  private static final int SKIPPABLE_FRAME_MAGIC = 0x184D2A50;

  private record Block(StoredFile file, int position, int frameBytes, byte[] plain) {}

  private static final byte[] ANCHOR =
      Samples.INSTANCE.getMessages(Trim.class).stream()
          .max(Comparator.comparingLong(Trim::anchorOffset))
          .orElseThrow()
          .anchor();
  private static final List<StoredFile> FILES = new CheckpointSet(ANCHOR).listFiles();
  private static final List<Block> BLOCKS =
      Samples.selectElements(
          FILES.stream().flatMap(file -> listBlocks(file).stream()).toList(), MAX_BLOCK_COUNT);

  private CheckpointDecoders() {}

  static List<byte[]> listInputs() {
    return IntStream.rangeClosed(0, BLOCKS.size())
        .mapToObj(index -> {
          byte[] part = index < BLOCKS.size() ? BLOCKS.get(index).plain() : ANCHOR;
          return ByteBuffer.allocate(1 + part.length).put((byte) index).put(part).array();
        })
        .toList();
  }

  static void restoreCheckpoint(byte[] input) {
    Map<StoredFile, byte[]> contentsByFile = new HashMap<>();
    FILES.forEach(file -> contentsByFile.put(file, Samples.INSTANCE.uploads.getContents(file)));
    byte[] anchor = ANCHOR;
    if (input.length > 0) {
      int index = Math.floorMod(input[0], BLOCKS.size() + 1);
      byte[] part = Arrays.copyOfRange(input, 1, input.length);
      if (index == BLOCKS.size()) {
        anchor = part;
      } else if (!Arrays.equals(part, BLOCKS.get(index).plain())) {
        contentsByFile.put(BLOCKS.get(index).file(), replaceBlock(BLOCKS.get(index), part));
      }
    }
    Replayer replayer = EntryDecoders.createReplayer();
    try (var store = new RecordStore(EntryDecoders.SETTINGS.store())) {
      new CheckpointSet(anchor)
          .loadBuckets(
              BucketRange.ALL,
              (_, offset, _, _) -> {
                throw new MalformedDataException("offset=" + offset + " has no entry");
              },
              (file, position, sizeBytes) ->
                  readRange(contentsByFile.getOrDefault(file, new byte[0]), position, sizeBytes),
              replayer,
              store);
      // The next checkpoint must be able to write whatever was accepted.
      EntryDecoders.exportTables(replayer);
    }
  }

  /** Storage nodes and backups return whole ranges of the files that they have. */
  private static byte[] readRange(byte[] contents, long position, int sizeBytes) {
    if (position < 0 || sizeBytes < 0 || position > contents.length - sizeBytes) {
      throw new MalformedDataException("position=" + position + " is not in the file");
    }
    return Arrays.copyOfRange(contents, (int) position, (int) position + sizeBytes);
  }

  /** A higher level makes the frame smaller, and a skippable frame fills the rest. */
  private static byte[] replaceBlock(Block block, byte[] plain) {
    byte[] frame = Zstd.compress(plain, /* level= */ 9);
    int paddingBytes = block.frameBytes() - frame.length - 2 * Integer.BYTES;
    if (paddingBytes < 0) {
      throw new MalformedDataException("frameBytes=" + frame.length + " does not fit");
    }
    byte[] contents = Samples.INSTANCE.uploads.getContents(block.file()).clone();
    Entries.wrap(contents)
        .position(block.position())
        .put(frame)
        .putInt(SKIPPABLE_FRAME_MAGIC)
        .putInt(paddingBytes);
    return contents;
  }

  private static List<Block> listBlocks(StoredFile file) {
    byte[] contents = Samples.INSTANCE.uploads.getContents(file);
    List<Block> blocks = new ArrayList<>();
    for (int position = 0; position < contents.length; position += blocks.getLast().frameBytes()) {
      int frameBytes = (int) Zstd.findFrameCompressedSize(contents, position);
      byte[] frame = Arrays.copyOfRange(contents, position, position + frameBytes);
      byte[] plain = Zstd.decompress(frame, (int) Zstd.getFrameContentSize(frame));
      blocks.add(new Block(file, position, frameBytes, plain));
    }
    return blocks;
  }
}
