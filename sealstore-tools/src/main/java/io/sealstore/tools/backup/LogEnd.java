package io.sealstore.tools.backup;

import io.sealstore.Position;
import io.sealstore.client.SealstoreClient;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.SharedHistory.LostRange;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.message.AdminMessage.WitnessReply;
import io.sealstore.tools.admin.ClusterAdmin;
import java.io.IOException;
import java.util.List;

/**
 * A position that includes every commit that was acknowledged until {@code timeMillis}. That is the
 * cluster's time, like commit times, so the clock of this host affects no restore.
 *
 * @param witness covers the position (rule 16)
 * @param isInRestore whether the position may lie within an incomplete restore
 * @param lostRanges empty while the cluster can still roll back to a release that cannot read them
 */
record LogEnd(
    long timeMillis,
    ClusterDigests digests,
    long logId,
    Witness witness,
    boolean isInRestore,
    List<LostRange> lostRanges) {
  /** The log lacks commits that an earlier end had. */
  static final class LostCommitsException extends IOException {
    private static final long serialVersionUID = 1;

    LostCommitsException(Witness witness) {
      super(
          "the cluster has lost commits: this backup has witnessed position=%d, which its log lacks; keep the backup for a restore, and run 'sealstore status'"
              .formatted(Position.getSnapshotAt(witness.offset())));
    }
  }

  /** {@code previousWitness} is that of the end that the result will follow in a backup. */
  static LogEnd fetchEnd(SealstoreClient client, ClusterAdmin admin, Witness previousWitness)
      throws IOException, InterruptedException {
    // After a loss, the gateways refuse the client. The second exchange detects one during this
    // call.
    var _ = exchangeWitness(admin, previousWitness);
    long timeMillis = admin.fetchTimeMillis();
    int shardCount = admin.getConfig().shards();
    boolean wasInRestore = RestoreProbe.detectRestore(client.getAsyncClient(), shardCount);
    // A release to which the cluster can still roll back must be able to read the manifest.
    boolean needsRecordDigest =
        admin.fetchLayout().clusterVersion() < ClusterDigests.OPTIONAL_RECORD_DIGEST_VERSION;
    ClusterDigests digests =
        ClusterDigests.fetchDigests(admin, client.fetchLatestPosition(), needsRecordDigest);
    boolean isInRestore =
        wasInRestore || RestoreProbe.detectRestore(client.getAsyncClient(), shardCount);
    Witness witness = exchangeWitness(admin, previousWitness);
    // The id is read last, so it reveals a cluster that was created anew during this call.
    Layout layout = admin.fetchLayout();
    if (layout.logId() == LogIds.NONE) {
      throw new IOException("no layout server that answers knows a log");
    }
    List<LostRange> lostRanges =
        layout.clusterVersion() < BackupManifest.LOST_RANGES_VERSION
            ? List.of()
            : layout.getReplication().history().lostRanges();
    return new LogEnd(timeMillis, digests, layout.logId(), witness, isInRestore, lostRanges);
  }

  private static Witness exchangeWitness(ClusterAdmin admin, Witness witness) throws IOException {
    WitnessReply reply = admin.exchangeWitness(witness);
    if (reply.isLost()) {
      throw new LostCommitsException(witness);
    }
    return reply.witness();
  }

  /** Throws unless the backup in {@code directory} is one of this log. */
  void checkLog(BackupDirectory directory, BackupManifest manifest, String clusterId)
      throws IOException {
    if (!manifest.clusterId().equals(clusterId)
        || manifest.logId() != logId
        || manifest.getLastPosition() > getPosition()) {
      throw directory.createForeignLogException(manifest.clusterId());
    }
  }

  long getPosition() {
    return Position.getSnapshotAt(digests.offset());
  }
}
