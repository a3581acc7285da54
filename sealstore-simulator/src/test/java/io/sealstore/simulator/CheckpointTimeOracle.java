package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.Layout;
import io.sealstore.simulator.oracle.TimeModel;
import io.sealstore.transaction.checkpoint.CheckpointEntries;
import io.sealstore.transaction.checkpoint.FileManifest;
import io.sealstore.transaction.file.BlockIndex;
import io.sealstore.transaction.file.CheckpointFile;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.format.TimeHistory;
import io.sealstore.transaction.replay.ReplaySnapshot.PinRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Compares the log time and the pins of every checkpoint with the {@link TimeModel}, since the
 * model of the conformance test has neither. It decodes the files without the readers' loader.
 */
final class CheckpointTimeOracle {
  private static final long TABLE_PART_KEY = 0;
  private static final byte TIME_PART = 3;
  private static final byte PIN_PART = 4;

  private final SimulatedCluster cluster;
  private final UploadedFiles uploads = new UploadedFiles();

  CheckpointTimeOracle(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.getNetwork().observeSends(sent -> uploads.observeMessage(sent.message()));
  }

  void checkCheckpoints() {
    long endOffset = cluster.getLogOracle().getEndOffset();
    for (long offset = Layout.FIRST_OFFSET; offset < endOffset; offset++) {
      byte[] entry = cluster.getLogOracle().getDecision(offset).entry();
      if (entry != null && EntryKind.of(entry) == EntryKind.FILE_MANIFEST) {
        FileManifest manifest = CheckpointEntries.decodeManifest(entry);
        if (manifest.header().buckets().equals(BucketRange.NONE)) {
          checkTables(manifest);
        }
      }
    }
  }

  private void checkTables(FileManifest manifest) {
    long timeMillis = 0;
    List<Long> pinIds = new ArrayList<>();
    for (byte[] part : listParts(manifest)) {
      byte[] body = Arrays.copyOfRange(part, 1, part.length);
      if (part[0] == TIME_PART) {
        timeMillis = RecordCodec.decode(TimeHistory.class, body).millis();
      } else if (part[0] == PIN_PART) {
        pinIds.add(RecordCodec.decode(PinRow.class, body).pin().id());
      }
    }
    TimeModel model = cluster.getVerdictOracle().getModel().getTime();
    long offset = manifest.header().startOffset();
    String description = "seed=" + cluster.getSimulation().getSeed() + " startOffset=" + offset;
    assertThat(timeMillis)
        .as(description)
        .isEqualTo(model.getMillis(Position.getSnapshotAt(offset)));
    assertThat(pinIds).as(description).isEqualTo(model.listPinIds(offset));
    cluster.getSimulation().countPath("oracle_checkpoint_pins", pinIds.size());
  }

  private List<byte[]> listParts(FileManifest manifest) {
    List<byte[]> parts = new ArrayList<>();
    for (CheckpointFile file : manifest.files()) {
      byte[] contents = uploads.getContents(file.stored());
      BlockIndex index =
          RecordCodec.decode(
              BlockIndex.class,
              decompressFrame(contents, contents.length - file.indexBytes(), contents.length));
      for (int block = 0; block < index.keys().length; block++) {
        if (index.keys()[block] == TABLE_PART_KEY) {
          long start = block == 0 ? 0 : index.endPositions()[block - 1];
          parts.add(decompressFrame(contents, start, index.endPositions()[block]));
        }
      }
    }
    return parts;
  }

  private static byte[] decompressFrame(byte[] contents, long start, long end) {
    byte[] frame = Arrays.copyOfRange(contents, (int) start, (int) end);
    return Zstd.decompress(frame, (int) Zstd.getFrameContentSize(frame));
  }
}
