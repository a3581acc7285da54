package io.sealstore.transaction.file;

import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.log.Entries;
import io.sealstore.transaction.replay.Replayer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Imports a file of replay tables and verdicts. It yields no records. */
public final class TableImport implements BlockScan {
  static final long TABLE_PART = 0;

  /** The type of a page of version 4. Each later version has the next one. */
  static final long VERDICT_PAGE = 1;

  private final BlockCursor cursor;
  private final Replayer replayer;
  private final Consumer<VerdictPage> history;
  private final ByteArray block = new ByteArray();

  public TableImport(
      CheckpointFile file, BlockIndex index, Replayer replayer, Consumer<VerdictPage> history) {
    this.cursor = new BlockCursor(file.stored(), index, 0, index.keys().length);
    this.replayer = replayer;
    this.history = history;
  }

  @Override
  public List<BlockCursor> listCursors() {
    return List.of(cursor);
  }

  @Override
  public RecordBuffer runStep(int unusedMaxBytes) {
    while (!cursor.isFinished() && !cursor.needsFrames()) {
      long type = cursor.readBlock(block);
      if (type == TABLE_PART) {
        replayer.importPart(Entries.wrap(block.bytes).limit(block.size));
      } else {
        history.accept(decodePage(type - VERDICT_PAGE + VersionRange.FIRST_VERSION));
      }
    }
    return new RecordBuffer();
  }

  @Override
  public boolean isFinished() {
    return cursor.isFinished();
  }

  private VerdictPage decodePage(long version) {
    if (version < VersionRange.FIRST_VERSION || version > VersionRange.SUPPORTED.highest()) {
      throw new MalformedDataException("a page of verdicts has the unknown version=" + version);
    }
    return RecordCodec.decode(
        VerdictPage.class, Arrays.copyOf(block.bytes, block.size), (int) version);
  }
}
