package io.sealstore.tools.backup;

import static java.util.Objects.requireNonNull;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.SealstoreException;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.message.AdminMessage.TrimLease;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.backup.BackupSeries.Generation;
import io.sealstore.tools.backup.LogConnection.TrimmedException;
import io.sealstore.tools.backup.LogConnection.UnavailableException;
import io.sealstore.tools.bulk.Progress;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the log into a {@link BackupSeries}. A new generation starts from the cluster's latest
 * checkpoints when the current one's log has grown long, and takes over once it has caught up. One
 * also starts if a trim has overtaken the current one.
 */
public final class ContinuousBackup {
  private static final Duration SYNC_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REPORT_INTERVAL = Duration.ofMinutes(1);

  /** A generation grows to this multiple of its checkpoints, which bounds the time of a restore. */
  private static final int GROWTH_FACTOR = 10;

  /**
   * It also grows to this multiple of its initial size, which its predecessor holds too. That
   * bounds the series at 1.3 times the log, however well the checkpoints compress.
   */
  private static final double MIN_GROWTH_FACTOR = 4.5;

  /**
   * What a continuous backup keeps.
   *
   * @param retention how far back times stay restorable
   * @param minGenerationBytes no smaller generation is replaced for its size
   */
  public record Settings(Duration retention, long minGenerationBytes) {
    public Settings {
      if (retention.isNegative()) {
        throw new IllegalArgumentException("retention=" + retention + " is negative");
      }
    }

    public static Settings ofRetention(Duration retention) {
      return new Settings(retention, /* minGenerationBytes= */ 1L << 30);
    }

    /** The initial size of a generation without checkpoints says nothing of its successor's. */
    long computeMaxGenerationBytes(long checkpointBytes, long initialBytes) {
      long grownBytes = checkpointBytes == 0 ? 0 : (long) (MIN_GROWTH_FACTOR * initialBytes);
      return Math.max(minGenerationBytes, Math.max(grownBytes, GROWTH_FACTOR * checkpointBytes));
    }
  }

  private final Supplier<ClientConfig> configLoader;
  private final BackupSeries series;
  private final Settings settings;
  private final Progress progress;
  private final Retention.HostClock hostClock = new Retention.HostClock();
  private boolean hasReachedCluster;
  private boolean needsGeneration;
  private @Nullable String configFailure;

  /** {@code configLoader} is called every second, so the backup follows changes of the nodes. */
  public ContinuousBackup(
      Supplier<ClientConfig> configLoader,
      BackupSeries series,
      Settings settings,
      Progress progress) {
    this.configLoader = configLoader;
    this.series = series;
    this.settings = settings;
    this.progress = progress;
  }

  /** Runs until the thread is interrupted or the directory fails. It waits out every outage. */
  public void runBackup() throws IOException, InterruptedException {
    try (var _ = series.lockDirectory()) {
      ClientConfig config = configLoader.get();
      while (true) {
        config = reloadConfig(config);
        try (var session = new Session(config)) {
          session.followLog();
        } catch (TrimmedException e) {
          needsGeneration = true;
          progress.printLine(
              "A trim has overtaken the backup, which continues from a newer checkpoint: "
                  + e.getMessage());
        } catch (UnavailableException e) {
          if (isStandby(config)) {
            waitUntilPromoted(config);
            continue;
          }
          if (!hasReachedCluster) {
            throw e;
          }
          progress.printLine("Waiting for the cluster: " + e.getMessage());
          Thread.sleep(SYNC_INTERVAL);
        }
      }
    }
  }

  /** It holds no lease meanwhile, which would fill the standby's disks. */
  private void waitUntilPromoted(ClientConfig config) throws IOException, InterruptedException {
    hasReachedCluster = true;
    progress.printLine("Waiting until the cluster is the primary.");
    while (isStandby(config)) {
      Thread.sleep(SYNC_INTERVAL);
    }
  }

  /** Throws at the standby of another log, whose promotion the series could not follow. */
  private boolean isStandby(ClientConfig config) throws IOException {
    Layout layout;
    try (var admin = new ClusterAdmin(config)) {
      layout = admin.fetchLayout();
    } catch (IOException _) {
      return false;
    }
    Generation newest = layout.isPrimary() ? null : series.findNewestGeneration();
    if (newest != null && newest.manifest().logId() != layout.logId()) {
      throw newest.directory().createForeignLogException(newest.manifest().clusterId());
    }
    return !layout.isPrimary();
  }

  /** A file that is being edited must not end the backup. */
  private ClientConfig reloadConfig(ClientConfig previous) {
    try {
      ClientConfig config = configLoader.get();
      configFailure = null;
      return config;
    } catch (IllegalArgumentException | UncheckedIOException e) {
      if (!Objects.equals(e.getMessage(), configFailure)) {
        configFailure = e.getMessage();
        progress.printLine("Ignoring the change of the cluster file: " + configFailure);
      }
      return previous;
    }
  }

  /** The history before the last commit stays, however long the cluster is idle. */
  private void deleteObsoleteGenerations(long clusterTimeMillis, LogSummary summary)
      throws IOException {
    long nowMillis = Math.min(clusterTimeMillis, summary.lastCommitTimeMillis());
    series.deleteObsoleteGenerations(hostClock.createRetention(nowMillis, settings.retention()));
  }

  /** The connections and writers between two failures or changes of the cluster file. */
  private final class Session implements Closeable {
    private final ClientConfig config;
    private final SealstoreClient client;
    private final ClusterAdmin admin;
    private final LeaseRenewer resumeLease;
    private @Nullable BackupWriter current;
    private @Nullable BackupWriter successor;
    private long nextReportNanos = System.nanoTime();

    Session(ClientConfig config) {
      this.config = config;
      this.client = SealstoreClient.connect(config);
      this.admin = new ClusterAdmin(config);
      this.resumeLease = new LeaseRenewer(config);
    }

    void followLog() throws IOException, InterruptedException {
      Generation newest = series.findNewestGeneration();
      BackupDirectory continuedDirectory = null;
      if (newest != null) {
        // An earlier process has reached it, so a failure is an outage and not a wrong address.
        hasReachedCluster = true;
        if (!needsGeneration && series.isLast(newest)) {
          Optional<IOException> failure = newest.findFileSizeFailure();
          if (failure.isPresent()) {
            progress.printLine(
                "Starting a new generation, because the last is damaged: " + failure.get());
          } else {
            continuedDirectory = newest.directory();
            keepLogAfter(newest.manifest());
          }
        }
      }
      LogEnd end = fetchEnd(newest == null ? Witness.NONE : newest.manifest().witness());
      hasReachedCluster = true;
      // The deletions follow the checks, and precede the first write because the disk may be full.
      if (newest != null) {
        end.checkLog(newest.directory(), newest.manifest(), config.cluster().clusterId());
        BackupWriter.checkLastEntry(config, newest.directory(), newest.manifest());
        deleteObsoleteGenerations(newest.manifest().lastTimeMillis(), newest.manifest().summary());
      }
      series.deleteIncompleteGenerations();
      current =
          startWriter(
              continuedDirectory == null ? series.createGeneration() : continuedDirectory,
              newest == null ? null : newest.directory(),
              end);
      do {
        LogEnd previousEnd = end;
        end = fetchEnd(previousEnd.witness());
        BackupWriter writer = requireNonNull(current);
        BackupManifest manifest;
        try {
          manifest = writer.commitThrough(end);
        } finally {
          // A commit that a full disk did not take can make a generation obsolete too.
          deleteObsoleteGenerations(end.timeMillis(), writer.getSummary());
        }
        series.markNewestGeneration(writer.getDirectory());
        needsGeneration = false;
        keepLogAfter(manifest);
        if (successor != null) {
          checkSuccessor(successor, previousEnd, end);
        } else if (isTooLong(manifest) && writer.hasNewerCheckpoints()) {
          successor = startWriter(series.createGeneration(), writer.getDirectory(), end);
        }
        if (System.nanoTime() - nextReportNanos >= 0) {
          nextReportNanos = System.nanoTime() + REPORT_INTERVAL.toNanos();
          progress.printLine(
              "directory="
                  + writer.getDirectory()
                  + (manifest.endsInRestore()
                      ? " ends in an incomplete restore"
                      : " has " + manifest.getRange()));
        }
        Thread.sleep(SYNC_INTERVAL);
      } while (reloadConfig(config).cluster().equals(config.cluster()));
    }

    @Override
    public void close() throws IOException {
      try (client;
          admin;
          resumeLease;
          var _ = current;
          var _ = successor) {
        current = null;
        successor = null;
      }
    }

    /**
     * The lease lasts for long enough to restart the process, which reads the last offset again.
     */
    private void keepLogAfter(BackupManifest manifest) {
      resumeLease.setLogId(manifest.logId());
      resumeLease.setLease(
          new TrimLease(manifest.backupId(), manifest.getLastOffset(), TrimLease.RESTART_MILLIS));
    }

    /** Lets {@code writer} take over if it has caught up, and discards it if it never can. */
    private void checkSuccessor(BackupWriter writer, LogEnd previousEnd, LogEnd end)
        throws IOException, InterruptedException {
      try {
        if (writer.hasCopied(previousEnd)) {
          var _ = writer.commitThrough(end);
          series.markNewestGeneration(writer.getDirectory());
          requireNonNull(current).close();
          current = writer;
          successor = null;
        }
      } catch (TrimmedException e) {
        progress.printLine("A trim has overtaken the next generation: " + e.getMessage());
        writer.close();
        successor = null;
      }
    }

    private BackupWriter startWriter(
        BackupDirectory directory, @Nullable BackupDirectory base, LogEnd end)
        throws IOException, InterruptedException {
      return BackupWriter.startWriter(config, directory, base, progress, end);
    }

    private boolean isTooLong(BackupManifest manifest) {
      return manifest.getSizeBytes()
          > settings.computeMaxGenerationBytes(
              manifest.computeCheckpointBytes(), manifest.initialBytes());
    }

    private LogEnd fetchEnd(Witness previousWitness) throws IOException, InterruptedException {
      try {
        return LogEnd.fetchEnd(client, admin, previousWitness);
      } catch (LogEnd.LostCommitsException e) {
        throw e;
      } catch (IOException | SealstoreException e) {
        throw new UnavailableException(String.valueOf(e.getMessage()), e);
      }
    }
  }
}
