package io.sealstore.tools.admin;

import io.sealstore.protocol.message.AdminMessage.AdminSuccess;
import io.sealstore.protocol.message.AdminMessage.AdvanceRequest;
import io.sealstore.protocol.message.AdminMessage.CheckpointReply;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.ImportTimeRequest;
import io.sealstore.protocol.message.AdminMessage.ResetTimeReply;
import io.sealstore.protocol.message.AdminMessage.ResetTimeRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/**
 * The steps of a restore that are no transactions. None of them has an effect once another restore
 * has replaced this one and has finished, however late its request arrives (rule 12).
 */
public record RestoreAdmin(ClusterAdmin admin, Duration timeout) {
  /**
   * Returns when the running epoch starts at or above {@code minStartOffset}.
   *
   * @param fenceCheck throws after a takeover. Each request names an epoch that preceded it, which
   *     the gap of a later takeover ends.
   */
  public void advanceOffsets(long minStartOffset, Runnable fenceCheck)
      throws IOException, InterruptedException {
    admin.waitForStatus(
        timeout,
        status -> {
          if (status.layout().startOffset() >= minStartOffset) {
            return Optional.empty();
          }
          long epoch = status.layout().epoch();
          fenceCheck.run();
          admin.sendToLayoutNodes(id -> new AdvanceRequest(id, minStartOffset, epoch));
          return Optional.of("no epoch starts at minStartOffset=" + minStartOffset);
        });
  }

  /** Checkpoints all shards, and trims the log. */
  public void trimLog(long fenceValue) throws IOException, InterruptedException {
    var run =
        new CheckpointRun(
            admin,
            nodeId ->
                admin
                    .getClient()
                    .sendRequest(
                        nodeId,
                        id -> new CheckpointRequest(id, fenceValue),
                        CheckpointReply.class,
                        timeout));
    var _ = run.runCheckpoint(timeout);
  }

  /** Continues the log time of a backup. */
  public void importTimeState(byte[] timeState, long fenceValue)
      throws IOException, InterruptedException {
    var readers = new LogTimeAdmin(admin, timeout);
    // An incomplete restore of another backup may have left a log time that is ahead.
    var _ =
        readers.sendToReader(
            id -> new ResetTimeRequest(id, /* expireWithinMillis= */ 0, fenceValue),
            ResetTimeReply.class);
    var _ =
        readers.sendToReader(
            id -> new ImportTimeRequest(id, timeState, fenceValue), AdminSuccess.class);
  }
}
