package io.sealstore.simulator.fuzz;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.github.luben.zstd.Zstd;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.transaction.checkpoint.Anchors;
import io.sealstore.transaction.checkpoint.CheckpointSet;
import io.sealstore.transaction.file.BlockIndex;
import io.sealstore.transaction.file.CheckpointFile;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;
import java.io.ByteArrayOutputStream;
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
      } else {
        Block block = BLOCKS.get(index);
        anchor =
            Anchors.replaceFiles(
                ANCHOR,
                file ->
                    file.stored().equals(block.file())
                        ? replaceBlock(file, block, part, contentsByFile)
                        : file);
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

  /**
   * Returns the file with {@code plain} as the contents of {@code block}, which may be its index or
   * its filter.
   */
  private static CheckpointFile replaceBlock(
      CheckpointFile file, Block block, byte[] plain, Map<StoredFile, byte[]> contentsByFile) {
    byte[] contents = Samples.INSTANCE.uploads.getContents(file.stored());
    int indexPosition = contents.length - file.indexBytes();
    byte[] frame = Zstd.compress(plain);
    var output = new ByteArrayOutputStream();
    output.write(contents, 0, block.position());
    byte[] indexFrame = frame;
    if (block.position() < indexPosition) {
      int blockEnd = block.position() + block.frameBytes();
      output.writeBytes(frame);
      output.write(contents, blockEnd, indexPosition - blockEnd);
      BlockIndex index =
          BlockIndex.decodeIndex(
              file, Arrays.copyOfRange(contents, indexPosition, contents.length));
      long[] endPositions =
          Arrays.stream(index.endPositions())
              .map(end -> end < blockEnd ? end : end + frame.length - block.frameBytes())
              .toArray();
      indexFrame =
          Zstd.compress(
              RecordCodec.encode(
                  new BlockIndex(index.keys(), endPositions, index.bucketDigests())));
    }
    int indexBytes = indexFrame.length;
    if (block.position() > indexPosition) {
      output.write(contents, block.position(), Integer.BYTES);
      output.writeBytes(
          ByteBuffer.allocate(Integer.BYTES).order(LITTLE_ENDIAN).putInt(frame.length).array());
      indexBytes += output.size() - indexPosition;
    }
    output.writeBytes(indexFrame);
    StoredFile old = file.stored();
    var stored = new StoredFile(old.uploadOffset(), old.stripeIndex(), output.size(), old.hash());
    contentsByFile.put(stored, output.toByteArray());
    return new CheckpointFile(stored, file.buckets(), indexBytes, file.plainBytes());
  }

  private static List<Block> listBlocks(StoredFile file) {
    byte[] contents = Samples.INSTANCE.uploads.getContents(file);
    List<Block> blocks = new ArrayList<>();
    for (int position = 0; position < contents.length; position += blocks.getLast().frameBytes()) {
      int frameBytes = (int) Zstd.findFrameCompressedSize(contents, position);
      boolean isSkippable = Zstd.getFrameContentSize(contents, position) == 0;
      int framePosition = position + (isSkippable ? 2 * Integer.BYTES : 0);
      byte[] frame = Arrays.copyOfRange(contents, framePosition, position + frameBytes);
      byte[] plain = Zstd.decompress(frame, (int) Zstd.getFrameContentSize(frame));
      blocks.add(new Block(file, position, frameBytes, plain));
    }
    return blocks;
  }
}
