package io.sealstore.server.identity;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.StateFile;
import io.sealstore.log.disk.StateFile.UnreadableFileException;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.storage.file.EntryLocation;
import io.sealstore.log.storage.file.StoredState;
import io.sealstore.log.storage.file.UnopenedStorage;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.LayoutQuery;
import io.sealstore.protocol.message.LayoutMessage.LayoutReport;
import io.sealstore.protocol.message.LayoutMessage.Seal;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LayoutMessage.StartRecordQuery;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a data directory that holds a log, but no log id, may join the log of this
 * cluster (rule 15). It is of version 0.2.0 or earlier, or has lost every copy of its id.
 *
 * <p>It belongs to the log if its stored layout is confirmed, if the log names one of its
 * incarnations, or if a replica has one of its entries. Otherwise it joins without its trim offset,
 * once the log has passed all of its epochs and no replica contradicts any of its entries.
 */
final class DirectoryAdmission {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryAdmission.class);

  private final NodeContext context;
  private final Environment environment;
  private final Disk disk;
  private final Runnable onAdmitted;
  private final StoredLayoutCheck layoutCheck;

  /** Null once the directory is admitted. */
  private @Nullable UnownedContents contents;

  /** Null until the samples for the newest layout have been read. */
  private @Nullable EntryComparison comparison;

  /** The earliest entry of {@link #comparison}, or null if none was left to compare. */
  private @Nullable EntryLocation firstSample;

  DirectoryAdmission(
      NodeContext context, Disk disk, UnownedContents contents, Runnable onAdmitted) {
    this.context = context;
    this.environment = context.environment();
    this.disk = disk;
    this.contents = contents;
    this.onAdmitted = onAdmitted;
    this.layoutCheck = new StoredLayoutCheck(context, contents);
  }

  void startChecks() {
    context.health().awaitsAdmission = true;
    addHandler(LayoutQuery.class, layoutCheck::handleQuery);
    UnreadableFileException stateError = Objects.requireNonNull(contents).storage().getStateError();
    if (stateError == null) {
      addHandler(StartRecordQuery.class, layoutCheck::handleReplicaQuery);
    } else {
      // A report would tell the StateFileRepair of another node that this state is loaded.
      pollStateFile(stateError);
    }
    addHandler(LayoutReport.class, (_, report) -> layoutCheck.handleReport(report));
    addHandler(
        StoredEntries.class,
        (_, reply) -> {
          if (comparison != null) {
            comparison.handleReply(reply);
          }
        });
    addHandler(Seal.class, this::refuseBootstrap);
    // A bootstrap would otherwise wait for this node without a reason, instead of refusing it.
    context.health().isStorageReady =
        context.getTopology().getNode(environment.getSelf().nodeId()).hasRole(Role.STORAGE);
    context.layouts().addListener(this::handleLayout);
    environment.schedule(Timing.SETTLING_TIME_NANOS, this::logDelay);
    sendRequests();
  }

  private <M extends Message> void addHandler(Class<M> type, BiConsumer<Peer, M> handler) {
    environment.addMessageHandler(
        type,
        (sender, message) -> {
          if (contents != null) {
            handler.accept(sender, message);
            checkEvidence();
          }
        });
  }

  private void sendRequests() {
    if (contents != null) {
      layoutCheck.sendQueries();
      if (comparison != null) {
        comparison.sendReads();
      }
      environment.schedule(Timing.RETRY_INTERVAL_NANOS, this::sendRequests);
    }
  }

  /**
   * Ends the incarnation with {@code error} if that ends before the admission, so that the next one
   * has the state as evidence.
   */
  private void pollStateFile(UnreadableFileException error) {
    if (contents == null) {
      return;
    }
    StateFile<StoredState> file = StoredState.createFile(DiskOwner.of(context));
    disk.submit(
        Disk.Queue.STORAGE_STATE,
        directory -> {
          try {
            var _ = file.read(directory);
            return true;
          } catch (UnreadableFileException _) {
            return false;
          }
        },
        hasErrorEnded -> {
          if (contents == null) {
            return;
          }
          if (hasErrorEnded) {
            throw new UncheckedIOException(error);
          }
          LOG.error(
              "Waiting for the file, or for other proof of the directory's log: {}",
              error.getMessage());
          environment.schedule(Timing.LOSS_TIMEOUT_NANOS, () -> pollStateFile(error));
        });
  }

  private void refuseBootstrap(Peer sender, Seal seal) {
    if (contents != null && seal.epoch() == Layout.NONE.epoch()) {
      long[] none = {};
      long highestEpoch = Math.max(1, contents.getHighestEpoch());
      sender.send(
          new Sealed(
              seal.requestId(),
              environment.getSelf(),
              none,
              highestEpoch,
              Layout.FIRST_OFFSET,
              0,
              none,
              none,
              0));
    }
  }

  private void handleLayout(Layout layout) {
    if (contents == null) {
      return;
    }
    context.health().isStorageReady = false;
    comparison = null;
    if (contents.isNamedBy(layout)) {
      checkEvidence();
      return;
    }
    startComparison(layout, /* end= */ null);
  }

  private void startComparison(Layout layout, @Nullable EntryLocation end) {
    comparison = null;
    UnopenedStorage storage = Objects.requireNonNull(contents).storage();
    List<EntryLocation> samples = storage.selectSamples(layout, end);
    long sampleEpoch = samples.isEmpty() ? layout.epoch() : samples.getFirst().epoch();
    disk.submit(
        Disk.Queue.READ,
        directory -> storage.readEntries(directory, samples),
        entries -> {
          if (contents != null && layout.epoch() == context.layouts().getLayout().epoch()) {
            List<String> replicaIds =
                Membership.of(layout).getReplicas().stream().map(Member::nodeId).toList();
            comparison = new EntryComparison(environment, replicaIds, sampleEpoch, entries);
            firstSample = samples.isEmpty() ? null : samples.getFirst();
            comparison.sendReads();
            checkEvidence();
          }
        });
  }

  private void checkEvidence() {
    UnownedContents checked = Objects.requireNonNull(contents);
    Layout layout = context.layouts().getLayout();
    if (layoutCheck.isConfirmed()
        || checked.isNamedBy(layout)
        || (comparison != null && comparison.hasEqualEntry())) {
      endChecks();
      onAdmitted.run();
    } else if (checked.getHighestEpoch() < layout.epoch()
        && comparison != null
        && comparison.isComplete()) {
      if (firstSample != null && firstSample.offset() > comparison.getTrimOffset()) {
        // Equal empty entries say nothing about earlier ones, which the log would take for its own.
        startComparison(layout, firstSample);
        return;
      }
      if (checked.storage().hasReadError()) {
        return;
      }
      // It has no start record of this epoch or a later one, so it counts as an old disk anyway.
      endChecks();
      DiskOwner owner = DiskOwner.of(context);
      disk.submit(
          Disk.Queue.READ,
          directory -> {
            checked.discardLogState(directory, owner, layout);
            return checked;
          },
          _ -> onAdmitted.run());
    }
  }

  private void endChecks() {
    context.health().awaitsAdmission = false;
    contents = null;
    comparison = null;
    context.health().isStorageReady = false;
  }

  private void logDelay() {
    if (contents != null) {
      LOG.warn(
          "The data directory has highestEpoch={}, hasReadError={} and no log id, and stays unused until other nodes confirm that it belongs to"
              + " their log. If it is from before the cluster was created anew, start the node with an empty one. After a read error, restart it",
          contents.getHighestEpoch(),
          contents.storage().hasReadError());
    }
  }
}
