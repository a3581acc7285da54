package io.sealstore.transaction.file;

import io.sealstore.log.disk.Directory;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.Entries;
import io.sealstore.transaction.replay.Replayer;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** The open files of one manifest. Later flushes, merges and deletions do not affect them. */
public final class SavedShard implements Closeable {
  private final Manifest manifest;
  private final OpenFiles files = new OpenFiles();
  private final List<BlockFile> runs;
  private final List<BlockFile> stateFiles;
  private final ByteArray payload = new ByteArray();
  private int stateFileIndex;
  private int nextBlock;

  SavedShard(Directory directory, Manifest manifest) throws IOException {
    this.manifest = manifest;
    try {
      this.runs = files.openFiles(directory, manifest.runs());
      this.stateFiles = files.openFiles(directory, manifest.listStateFiles());
    } catch (IOException e) {
      files.close();
      throw e;
    }
  }

  public Savepoint getSavepoint() {
    return manifest.savepoint();
  }

  /** Each reader may be used on a queue of its own. */
  public RangeReader createReader() {
    return new RangeReader(runs);
  }

  /** Imports about {@code maxBytes} of the tables and verdicts, and returns whether more remain. */
  public boolean importState(int maxBytes, Replayer replayer, Consumer<VerdictPage> history)
      throws IOException {
    for (int sizeBytes = 0; sizeBytes < maxBytes && stateFileIndex < stateFiles.size(); ) {
      BlockFile file = stateFiles.get(stateFileIndex);
      if (nextBlock == file.getBlockCount()) {
        stateFileIndex++;
        nextBlock = 0;
        continue;
      }
      file.readBlocks(nextBlock, nextBlock + 1, payload);
      nextBlock++;
      sizeBytes += payload.size;
      if (stateFileIndex == 0) {
        replayer.importPart(Entries.wrap(payload.bytes).limit(payload.size));
      } else {
        history.accept(
            RecordCodec.decode(VerdictPage.class, Arrays.copyOf(payload.bytes, payload.size)));
      }
    }
    return stateFileIndex < stateFiles.size();
  }

  @Override
  public void close() throws IOException {
    files.close();
  }
}
