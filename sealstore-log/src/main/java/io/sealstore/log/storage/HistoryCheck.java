package io.sealstore.log.storage;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.log.storage.file.LocalLog;
import io.sealstore.log.storage.file.Position;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogHistory.Timeline;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.runtime.Environment;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Ends a node whose disk proves that a recovery has dropped released offsets, which takes more than
 * f bad disks. Rejoining would hide the loss, and a trim would delete the last copies.
 */
final class HistoryCheck {
  private static final String CAUSE_AND_REMEDY =
      "Other disks were rolled back or have ignored an fsync. Keep this data directory, and start the node with an empty one";

  private HistoryCheck() {}

  static void watchLayouts(NodeContext context, LocalLog log) {
    Position releasedEnd = log.getDurableState().releasedEnd();
    Consumer<Layout> check =
        layout -> {
          checkLayout(layout, releasedEnd);
          checkWitness(layout, log.getDurableState().witness());
        };
    check.accept(context.layouts().getLayout());
    context.layouts().addListener(check);
  }

  /** One witness per epoch suffices, because the released end covers the rest of that epoch. */
  static void storeWitnesses(Environment environment, LocalLog log, ReleaseTracker releases) {
    environment.addMessageHandler(
        Release.class,
        (_, _) -> {
          Layout layout = releases.getLayout();
          if (releases.getEndOffset() > layout.startOffset()) {
            log.storeFirstWitness(
                layout.startOffset(),
                () -> layout.history().issueWitness(layout.logId(), layout.startOffset()));
          }
        });
  }

  /** Unlike an epoch number, a witness does not repeat after a rollback. */
  private static void checkWitness(Layout layout, Witness witness) {
    if (layout.provesLoss(witness)) {
      throw new IncompatibleDiskException(
          "acknowledged commits are lost: this disk has seen the release of offset=%s, which the log of epoch=%s lacks. %s"
              .formatted(witness.offset(), layout.epoch(), CAUSE_AND_REMEDY));
    }
  }

  /** {@code releasedEnd} is the lowest position that the disk does not know to be released. */
  private static void checkLayout(Layout layout, Position releasedEnd) {
    // Without the trimmed segments, this is an upper bound of the epoch's end.
    LongStream segmentBounds =
        layout.sealedSegments().stream()
            .filter(segment -> segment.epoch() >= releasedEnd.epoch() && !segment.isGap())
            .mapToLong(segment ->
                segment.epoch() == releasedEnd.epoch()
                    ? segment.endOffset()
                    : segment.startOffset());
    LongStream timelineBounds =
        layout.history().timelines().stream()
            .filter(timeline -> timeline.firstEpoch() > releasedEnd.epoch())
            .mapToLong(Timeline::startOffset);
    long endOffset =
        LongStream.concat(segmentBounds, timelineBounds).reduce(layout.startOffset(), Math::min);
    if (releasedEnd.epoch() < layout.epoch() && endOffset < releasedEnd.offset()) {
      throw new IncompatibleDiskException(
          "acknowledged commits are lost: by this disk, epoch=%s has released the offsets below %s, but the cluster ended it at offset=%s. %s"
              .formatted(releasedEnd.epoch(), releasedEnd.offset(), endOffset, CAUSE_AND_REMEDY));
    }
  }
}
