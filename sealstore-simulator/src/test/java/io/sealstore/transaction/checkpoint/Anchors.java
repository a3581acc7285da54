package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.AnchorContents;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.file.CheckpointFile;
import java.util.List;
import java.util.function.UnaryOperator;

/** Rewrites anchors for the fuzzer. */
public final class Anchors {
  private Anchors() {}

  /** Returns {@code anchor} with each file replaced by the result of {@code replacer}. */
  public static byte[] replaceFiles(byte[] anchor, UnaryOperator<CheckpointFile> replacer) {
    AnchorContents contents = RecordCodec.decode(AnchorContents.class, anchor);
    return RecordCodec.encode(
        new AnchorContents(
            contents.version(),
            replaceFiles(contents.tables(), replacer),
            replaceFiles(contents.slices(), replacer)));
  }

  private static List<Checkpoint> replaceFiles(
      List<Checkpoint> checkpoints, UnaryOperator<CheckpointFile> replacer) {
    return checkpoints.stream()
        .map(checkpoint -> {
          FileManifest old = checkpoint.manifest();
          List<CheckpointFile> files = old.files().stream().map(replacer).toList();
          var manifest = new FileManifest(old.header(), old.generation(), old.isFull(), files);
          return new Checkpoint(manifest, checkpoint.epoch(), checkpoint.offset());
        })
        .toList();
  }
}
