package io.sealstore.transaction.standby;

import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.sequencer.CopyTarget;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogHistory.Timeline;
import io.sealstore.protocol.log.MirrorHealth;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.log.ReplicationChange;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.message.AdminMessage.ReplicationRequest;
import io.sealstore.protocol.message.AdminMessage.TrimLease;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.FileStored;
import io.sealstore.protocol.message.FileMessage.ReadUpload;
import io.sealstore.protocol.message.LogMessage.Anchor;
import io.sealstore.protocol.message.LogMessage.AnchorRequest;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.format.EntryKind;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Copies the primary's log into one epoch of a standby, offset for offset (rule 19). Whatever is
 * not an entry or a no-op needs the next epoch: a new timeline, a gap, a skip after a trim, a
 * promotion.
 */
final class Mirror {
  private static final String RECREATE_REMEDY =
      "Create this cluster anew with 'bootstrap --for-standby', and run 'sealstore standby start'.";

  private static final long HANDOVER_TIMEOUT_NANOS = Timing.SETTLING_TIME_NANOS;

  private final Environment environment;
  private final Layout layout;
  private final Replication replication;
  private final CopyTarget target;
  private final LagMeter lag;
  private final EntryWriter writer;
  private final ManifestFiles files;
  private final OnDemandTimer flushTimer;

  private PrimaryLink link;
  private long linkStartNanos;
  private long handoverNanos;

  /** Whether a reader has loaded a checkpoint above the last skip, and replayed the log from it. */
  private boolean hasCheckpoint;

  private boolean hasOldCheckpoint;
  private @Nullable ReplicationChange change;

  Mirror(NodeContext context, CopyTarget target, LagMeter lag) {
    this.environment = context.environment();
    this.layout = context.layouts().getLayout();
    this.replication = layout.getReplication();
    this.target = target;
    this.lag = lag;
    this.writer = new EntryWriter(environment, layout, target);
    this.files = new ManifestFiles(environment, layout);
    this.flushTimer = new OnDemandTimer(environment, () -> {});
    this.hasCheckpoint = replication.skipOffset() == 0;
    this.handoverNanos = environment.getNanoTime();
    this.link = openLink();
  }

  void close() {
    link.getConnection().close();
  }

  /** Runs in each flush. */
  void copyItems() {
    if (change != null || !mayCopy()) {
      return;
    }
    lag.recordWatermark(target.getWatermark());
    if (isSuccessor()
        && target.getWatermark() >= link.getLayout().getReplication().termStartOffset()) {
      if (hasCheckpoint) {
        requestChange(ReplicationChange.of(layout, replication.toNextTerm()));
      }
      return;
    }
    List<Timeline> timelines = link.getLayout().history().timelines();
    if (!timelines.isEmpty() && !timelines.getLast().equals(replication.peerTimeline())) {
      requestChange(
          ReplicationChange.of(layout, replication.withPeerTimeline(timelines.getLast())));
      return;
    }
    PrimaryLink.Item item = link.peekItem();
    while (item != null && !item.isGap() && tryWrite(item.entry())) {
      link.removeItem();
      item = link.peekItem();
    }
    link.prefetchFiles();
    if (item != null && item.isGap() && target.getWatermark() == target.getNextOffset()) {
      requestChange(new ReplicationChange(layout.epoch(), replication, item.endOffset()));
    }
  }

  /** Runs periodically, and repeats whatever may have been lost. */
  void retryRequests() {
    writer.resendOverdueWrites();
    if (change != null) {
      requestChange(change);
      return;
    }
    // The former primary has the whole log, and writes no checkpoint to which this one could skip.
    if (!isSuccessor()) {
      handoverNanos = environment.getNanoTime();
    } else if (environment.getNanoTime() - handoverNanos >= HANDOVER_TIMEOUT_NANOS) {
      requestChange(ReplicationChange.of(layout, replication.toDeclinedTerm()));
    }
    if (isLinkBroken()) {
      close();
      link = openLink();
    }
    files.offerFiles();
    Group stripe = layout.stripes().getFirst();
    String replicaId =
        stripe.getNodeIds().get(environment.getRandom().nextInt(stripe.members().size()));
    environment.getPeer(replicaId).send(new AnchorRequest(environment.createRequestId()));
    if (!hasCheckpoint) {
      // No reader trims before it has a checkpoint, whose files may need the space.
      var trim = new Trim(replication.skipOffset(), 0, new byte[0]);
      layout.stripes().forEach(group -> environment.sendToGroup(group, trim));
    }
    if (mayCopy() && link.getLayout().isPrimary()) {
      skipIfOvertaken();
    }
  }

  void handleAnchor(Anchor anchor) {
    hasCheckpoint |= anchor.replayedOffset() + 1 >= replication.skipOffset();
    files.addAnchor(anchor);
  }

  void handleFileStored(FileStored stored) {
    files.recordCopy(stored);
  }

  void handleReadUpload(Peer sender, ReadUpload read) {
    if (FileMessage.isValidRange(read.file(), read.position(), read.sizeBytes())) {
      link.getFiles()
          .readRange(
              read.file(),
              read.position(),
              read.sizeBytes(),
              bytes -> sender.send(new FileData(read.requestId(), bytes)));
    }
  }

  MirrorHealth createHealth() {
    return lag.createHealth(findProblem().stream().toList());
  }

  private PrimaryLink openLink() {
    linkStartNanos = environment.getNanoTime();
    return new PrimaryLink(
        environment,
        replication.peer(),
        target.getNextOffset(),
        lag,
        this::createLease,
        () -> flushTimer.arm(0));
  }

  /** After a rollback of the primary, the link may also hold a later epoch than the running one. */
  private boolean isLinkBroken() {
    long ageNanos = environment.getNanoTime() - linkStartNanos;
    return link.getConnection().isOpen()
        ? Math.min(ageNanos, lag.getSilenceNanos()) >= Timing.SETTLING_TIME_NANOS
        : ageNanos >= Timing.REFRESH_INTERVAL_NANOS;
  }

  /** A standby that is stuck must not keep the primary from trimming. */
  private Optional<TrimLease> createLease() {
    return mayCopy() && lag.getStallNanos() < Timing.SETTLING_TIME_NANOS
        ? Optional.of(
            new TrimLease(layout.logId(), target.getWatermark(), TrimLease.RESTART_MILLIS))
        : Optional.empty();
  }

  private boolean isSuccessor() {
    return replication.isSuccessorOf(link.getLayout().getReplication(), layout.logId());
  }

  private boolean mayCopy() {
    Layout primary = link.getLayout();
    return link.getConnection().isOpen()
        && replication.mayFollow(primary.getReplication(), layout.logId())
        && primary.clusterVersion() <= layout.clusterVersion()
        && !hasPrimaryLostEntries();
  }

  /** Rule 16, with the last copied offset as the witness. */
  private boolean hasPrimaryLostEntries() {
    var witness =
        new Witness(
            replication.peer().logId(),
            replication.peerTimeline(),
            target.getNextOffset() - 1,
            0,
            0);
    return link.getLayout().history().lacksOffset(witness);
  }

  /**
   * Entries in memory, or a replica that has missed the trim, can still avoid a skip. A named feed
   * keeps the log, but not the replaced files that its manifests name.
   */
  private void skipIfOvertaken() {
    boolean isTrimmed = link.getTrimOffset() > target.getWatermark();
    if (lag.getStallNanos() >= (isTrimmed ? Timing.MAX_LAG_NANOS : Timing.SETTLING_TIME_NANOS)
        && (isTrimmed || !files.listMissingFiles().isEmpty())
        && lag.getSilenceNanos() < Timing.MAX_LAG_NANOS) {
      link.pollCheckpoints()
          .filter(found -> isTrimmed || !found.listFiles().containsAll(files.listMissingFiles()))
          .ifPresent(found -> requestSkip(found.getNewestReplayOffset()));
    }
  }

  private boolean tryWrite(byte @Nullable [] entry) {
    long offset = target.getNextOffset();
    EntryKind kind = entry == null ? null : EntryKind.of(entry);
    if (entry == null || kind != EntryKind.FILE_MANIFEST) {
      // Such a checkpoint names its chunks by the primary's epochs.
      hasOldCheckpoint = kind != null && kind.isManifest();
      return !hasOldCheckpoint && writer.tryWrite(entry);
    }
    boolean isWritten = files.tryStoreFiles(offset, entry) && writer.tryWrite(entry);
    if (isWritten) {
      files.recordWrittenManifest(offset, entry);
    }
    return isWritten;
  }

  private void requestSkip(long offset) {
    hasOldCheckpoint = offset == 0;
    if (offset > target.getNextOffset()) {
      requestChange(ReplicationChange.of(layout, replication.withSkipOffset(offset)));
    }
  }

  private void requestChange(ReplicationChange newChange) {
    change = newChange;
    environment.sendToGroup(
        layout.layoutServers(), new ReplicationRequest(environment.createRequestId(), newChange));
  }

  private Optional<Problem> findProblem() {
    Layout primary = link.getLayout();
    String name = "clusterId=" + replication.peer().clusterId();
    if (replication.succession().isReleased()) {
      return Optional.of(
          new Problem(
              "The primary, " + name + ", has another standby or none.",
              "This cluster cannot be promoted. Stop it, or run 'sealstore standby start' for it again."));
    }
    if (!primary.isBootstrapped()
        || !link.getConnection().isOpen()
        || lag.getSilenceNanos() >= Timing.LOSS_TIMEOUT_NANOS) {
      return Optional.of(
          new Problem(
              "The standby gets no answer from its primary, "
                  + name
                  + link.getConnection().findFailure().map(failure -> ": " + failure).orElse("")
                  + ".",
              "Check the primary, and the network and credentials between the clusters. After a change of its nodes, run 'sealstore standby start' again. If it is lost, run 'sealstore standby promote --force'."));
    }
    if (primary.getReplication().peer().logId() != layout.logId()) {
      return Optional.of(
          new Problem(
              "The primary, " + name + ", has " + primary.getReplication().describeStandby() + ".",
              "Do not promote this cluster. Stop it, or run 'sealstore standby start' for it again."));
    }
    if (primary.getReplication().isSuccessorOf(replication, primary.logId())) {
      return Optional.of(
          new Problem(
              "The switchover to " + name + " is incomplete, so no cluster is the primary.",
              "See the status of that cluster, which promotes itself once it has copied this log, and otherwise hands back after 10 s. If it is lost, promote this one with --force."));
    }
    if (!replication.mayFollow(primary.getReplication(), layout.logId())) {
      return Optional.of(
          new Problem(
              "The standby cannot follow %s, which has mode=%s in term=%d, while this cluster has term=%d."
                  .formatted(
                      name,
                      primary.getReplication().mode(),
                      primary.getReplication().term(),
                      replication.term()),
              RECREATE_REMEDY));
    }
    if (hasPrimaryLostEntries()) {
      return Optional.of(
          new Problem(
              "The primary, " + name + ", has lost commits that this standby holds.",
              "Stop the primary and run 'sealstore standby promote --force', or else create this cluster anew."));
    }
    return findCopyProblem(primary);
  }

  private Optional<Problem> findCopyProblem(Layout primary) {
    if (primary.clusterVersion() > layout.clusterVersion()) {
      return Optional.of(
          new Problem(
              "The primary has the later clusterVersion=" + primary.clusterVersion() + ".",
              "Upgrade the standby, and finalize it."));
    }
    if (hasOldCheckpoint) {
      return Optional.of(
          new Problem(
              "The primary's log has a checkpoint of a version before 4.",
              "Run 'sealstore checkpoint' on the primary."));
    }
    if (!hasCheckpoint) {
      return Optional.of(
          new Problem(
              "The standby copies a checkpoint of the primary, and cannot be promoted before that is complete.",
              "Wait."));
    }
    return lag.isBehind()
        ? Optional.of(
            new Problem(
                "The standby has not caught up with its primary.",
                "Wait. If the lag keeps growing, check the bandwidth between the clusters, and the standby's disks."))
        : Optional.empty();
  }
}
