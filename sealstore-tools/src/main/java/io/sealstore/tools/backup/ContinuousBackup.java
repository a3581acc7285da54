package io.sealstore.tools.backup;

import static java.util.Objects.requireNonNull;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.SealstoreException;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.backup.LogConnection.TrimmedException;
import io.sealstore.tools.backup.LogConnection.UnavailableException;
import io.sealstore.tools.bulk.Progress;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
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

  /**
   * A generation grows to this multiple of its checkpoints, which bounds the time of a restore. It
   * starts with up to a third of that.
   */
  private static final int GROWTH_FACTOR = 10;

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
  }

  private final Supplier<ClientConfig> configLoader;
  private final BackupSeries series;
  private final Settings settings;
  private final Progress progress;
  private boolean hasReachedCluster;
  private boolean needsGeneration;

  /** {@code configLoader} is called after each outage, which a change of the nodes can cause. */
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
      while (true) {
        try (var session = new Session(configLoader.get())) {
          session.followLog();
        } catch (TrimmedException e) {
          needsGeneration = true;
          progress.printLine(
              "A trim has overtaken the backup, which continues from a newer checkpoint: "
                  + e.getMessage());
        } catch (UnavailableException e) {
          if (!hasReachedCluster) {
            throw e;
          }
          progress.printLine("Waiting for the cluster: " + e.getMessage());
          Thread.sleep(SYNC_INTERVAL);
        }
      }
    }
  }

  /** The connections and writers between two failures. */
  private final class Session implements Closeable {
    private final ClientConfig config;
    private final SealstoreClient client;
    private final ClusterAdmin admin;
    private @Nullable BackupWriter current;
    private @Nullable BackupWriter successor;
    private long nextReportNanos = System.nanoTime();

    Session(ClientConfig config) {
      this.config = config;
      this.client = SealstoreClient.connect(config);
      this.admin = new ClusterAdmin(config);
    }

    void followLog() throws IOException, InterruptedException {
      LogEnd end = fetchEnd();
      hasReachedCluster = true;
      BackupDirectory newest = needsGeneration ? null : series.findNewestGeneration();
      current = startWriter(newest == null ? series.createGeneration() : newest, end);
      while (true) {
        LogEnd previousEnd = end;
        end = fetchEnd();
        BackupWriter writer = requireNonNull(current);
        BackupManifest manifest = writer.commitThrough(end);
        needsGeneration = false;
        if (successor != null) {
          checkSuccessor(successor, previousEnd, end);
        } else if (isTooLong(manifest) && writer.hasNewerCheckpoints()) {
          successor = startWriter(series.createGeneration(), end);
        }
        if (System.nanoTime() - nextReportNanos >= 0) {
          nextReportNanos = System.nanoTime() + REPORT_INTERVAL.toNanos();
          progress.printLine("directory=" + writer.getDirectory() + " has " + manifest.getRange());
        }
        // The history before the last commit stays, however long the cluster is idle.
        long nowMillis = Math.min(end.timeMillis(), writer.getLastCommitTimeMillis());
        series.deleteGenerationsBefore(nowMillis - settings.retention().toMillis());
        Thread.sleep(SYNC_INTERVAL);
      }
    }

    @Override
    public void close() throws IOException {
      try (client;
          admin;
          var _ = current;
          var _ = successor) {
        current = null;
        successor = null;
      }
    }

    /** Lets {@code writer} take over if it has caught up, and discards it if it never can. */
    private void checkSuccessor(BackupWriter writer, LogEnd previousEnd, LogEnd end)
        throws IOException, InterruptedException {
      try {
        if (writer.hasCopied(previousEnd)) {
          var _ = writer.commitThrough(end);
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

    private BackupWriter startWriter(BackupDirectory directory, LogEnd end)
        throws IOException, InterruptedException {
      return BackupWriter.startWriter(config, directory, progress, end);
    }

    private boolean isTooLong(BackupManifest manifest) {
      return manifest.getSizeBytes()
          > Math.max(settings.minGenerationBytes(), GROWTH_FACTOR * manifest.checkpointBytes());
    }

    private LogEnd fetchEnd() throws UnavailableException, InterruptedException {
      try {
        return LogEnd.fetchEnd(client, admin, config.cluster().toTopology());
      } catch (IOException | SealstoreException e) {
        throw new UnavailableException(String.valueOf(e.getMessage()), e);
      }
    }
  }
}
