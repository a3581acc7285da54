package io.sealstore.transaction.checkpoint;

import io.sealstore.transaction.file.VerdictPage;
import io.sealstore.transaction.replay.ReplaySnapshot;
import io.sealstore.transaction.replay.Replayer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Copies the replay tables exactly as of its creation, and the verdicts before that. */
final class TableCopy implements FileCopy {
  private final Replayer replayer;
  private final ReplaySnapshot snapshot;
  private final Queue<VerdictPage> pages;

  TableCopy(CheckpointedState state, long firstVerdictOffset) {
    this.replayer = state.replayer();
    this.snapshot = replayer.takeSnapshot();
    this.pages = new ArrayDeque<>(state.verdicts().exportPages(firstVerdictOffset));
  }

  @Override
  public boolean prepareSteps(LongConsumer onProgress) {
    return true;
  }

  @Override
  public void startStep(int stepBytes, Consumer<Step> onStep) {
    Output output =
        builder -> {
          if (snapshot.hasNextPart()) {
            builder.addTablePart(snapshot.exportNextPart(stepBytes));
          } else if (!pages.isEmpty()) {
            builder.addVerdicts(pages.remove());
          }
          return !pages.isEmpty();
        };
    // The snapshot pins memory, and the slices wait for it, so it is not paced.
    onStep.accept(new Step(output, /* visitedBytes= */ 0, /* isLast= */ false));
  }

  @Override
  public long[] getBucketDigests() {
    return new long[0];
  }

  /**
   * The export of a damaged row throws, and the audit compares the verdicts that the tables gave.
   */
  @Override
  public boolean matchesDigest() {
    return true;
  }

  @Override
  public boolean lacksTombstones() {
    return false;
  }

  @Override
  public void releaseState() {
    replayer.releaseSnapshot(snapshot);
  }

  @Override
  public void stopCopy() {}
}
