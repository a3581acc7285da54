package io.sealstore.cli;

import io.sealstore.Position;
import io.sealstore.tools.backup.Backup;
import io.sealstore.tools.backup.BackupDirectory;
import io.sealstore.tools.backup.BackupManifest;
import io.sealstore.tools.backup.BackupRange;
import io.sealstore.tools.backup.BackupReplay;
import io.sealstore.tools.backup.BackupSeries;
import io.sealstore.tools.backup.BackupSeries.Generation;
import io.sealstore.tools.backup.ContinuousBackup;
import io.sealstore.tools.backup.Restore;
import io.sealstore.tools.backup.RestorePoint;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore backup}, {@code verify-backup} and {@code restore}. */
final class BackupCommands {
  private BackupCommands() {}

  /** The JSON form of a backup. It has several {@code ranges} if a part of the log is missing. */
  record BackupReport(
      String clusterId,
      long firstPosition,
      long lastPosition,
      List<BackupRange> ranges,
      long sizeBytes,
      boolean verified) {}

  /** The options of the commands that replay a backup. */
  abstract static class ReplayCommand implements Callable<Integer> {
    final Progress progress = new Progress();
    @Mixin OutputOption output;

    @Mixin PassesOption passes;

    final void printBackup(List<Generation> generations, boolean isVerified) {
      List<BackupRange> ranges = BackupSeries.mergeRanges(generations);
      var report =
          new BackupReport(
              generations.getLast().manifest().clusterId(),
              ranges.isEmpty() ? 0 : ranges.getFirst().firstPosition(),
              ranges.isEmpty() ? 0 : ranges.getLast().lastPosition(),
              ranges,
              generations.stream()
                  .mapToLong(generation -> generation.manifest().getSizeBytes())
                  .sum(),
              isVerified);
      output.printResult(
          report,
          "The backup has %,d bytes, and is %s. It covers:%s"
              .formatted(
                  report.sizeBytes(),
                  isVerified ? "verified" : "not verified",
                  ranges.isEmpty()
                      ? " nothing, because it ends in an incomplete restore"
                      : ranges.stream()
                          .map(range -> "\n  " + range)
                          .collect(Collectors.joining())));
    }
  }

  /** The options of a continuous backup. */
  static final class ContinuousOptions {
    @Option(
        names = "--continuous",
        required = true,
        description = "Keep following the log until the process is stopped.")
    boolean isContinuous;

    @Option(
        names = "--retention",
        paramLabel = "HOURS",
        defaultValue = "168",
        description =
            "How far back a continuous backup can be restored (default: ${DEFAULT-VALUE}).")
    int retentionHours;
  }

  /** The last commit that a restore includes. */
  static final class PointOptions {
    @Option(
        names = "--position",
        paramLabel = "P",
        converter = PositionConverter.class,
        description = "Last commit to include, as a number or OFFSET:INDEX (default: the latest).")
    @Nullable Position position;

    @Option(
        names = "--time",
        paramLabel = "TIME",
        description = "Include the commits until this time, such as 2027-03-01T12:00:00+01:00.")
    @Nullable OffsetDateTime time;

    RestorePoint findPoint(BackupSeries series) throws IOException {
      List<Generation> generations =
          series.readIntactGenerations(/* needsNewest= */ position == null && time == null);
      if (position != null) {
        return RestorePoint.findPosition(generations, position.value());
      }
      return time == null
          ? RestorePoint.findLatest(generations)
          : RestorePoint.findTime(generations, time.toInstant());
    }
  }

  @Command(name = "backup", description = "Back up a running cluster, or extend its backup.")
  static final class Create extends ReplayCommand {
    @Mixin ConfigOption config;

    @Option(names = "--to", required = true, paramLabel = "DIR", description = "Backup directory.")
    Path directory;

    @Option(
        names = "--base",
        paramLabel = "DIR",
        description = "An earlier backup. Its files are copied from there, not from the cluster.")
    @Nullable Path baseDirectory;

    @Option(names = "--no-verify", description = "Do not replay the backup to compare its digests.")
    boolean isUnverified;

    @ArgGroup(exclusive = false)
    @Nullable ContinuousOptions continuous;

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (continuous != null) {
        if (baseDirectory != null) {
          throw new IllegalArgumentException("--base cannot be combined with --continuous");
        }
        var settings =
            ContinuousBackup.Settings.ofRetention(Duration.ofHours(continuous.retentionHours));
        new ContinuousBackup(
                () -> config.loadClientConfig(Access.ADMIN),
                new BackupSeries(directory),
                settings,
                progress)
            .runBackup();
      } else {
        var target = new BackupDirectory(directory);
        BackupDirectory base =
            baseDirectory == null
                ? null
                : new BackupSeries(baseDirectory)
                    .readIntactGenerations(/* needsNewest= */ false)
                    .getLast()
                    .directory();
        var backup = new Backup(config.loadClientConfig(Access.ADMIN), target, base, progress);
        BackupManifest manifest = backup.runBackup(isUnverified ? null : passes.getSettings());
        printBackup(List.of(new Generation(target, manifest)), !isUnverified);
      }
      return ExitCode.OK;
    }
  }

  @Command(name = "verify-backup", description = "Replay a backup and check it. Needs no cluster.")
  static final class Verify extends ReplayCommand {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "DIR",
        description = "Backup directory.")
    Path directory;

    @Override
    public Integer call() throws IOException, InterruptedException {
      var series = new BackupSeries(directory);
      try (var _ = series.preventDeletion()) {
        printBackup(verifyGenerations(series), true);
      }
      return ExitCode.OK;
    }

    /** Throws the first failure only after it has replayed all readable generations. */
    private List<Generation> verifyGenerations(BackupSeries series)
        throws IOException, InterruptedException {
      List<IOException> failures = new ArrayList<>();
      List<Generation> generations;
      try {
        generations = series.readGenerations();
      } catch (IOException e) {
        failures.add(e);
        generations = series.readIntactGenerations(/* needsNewest= */ false);
      }
      List<Generation> verifiedGenerations = new ArrayList<>();
      for (Generation generation : generations) {
        try {
          new BackupReplay(
                  generation.directory(), generation.manifest(), passes.getSettings(), progress)
              .verifyBackup();
          verifiedGenerations.add(generation);
        } catch (IOException e) {
          if (!failures.isEmpty()) {
            progress.printLine("directory=" + generation.directory() + " is not verified: " + e);
          }
          failures.add(e);
        }
      }
      if (failures.isEmpty()) {
        return verifiedGenerations;
      }
      for (BackupRange range : BackupSeries.mergeRanges(verifiedGenerations)) {
        progress.printLine("The verified generations cover " + range);
      }
      throw failures.getFirst();
    }
  }

  @Command(name = "restore", description = "Restore a backup into an empty cluster.")
  static final class Load extends ReplayCommand {
    @Mixin ConfigOption config;

    @Option(
        names = "--from",
        required = true,
        paramLabel = "DIR",
        description = "Backup directory.")
    Path directory;

    @ArgGroup PointOptions pointOptions = new PointOptions();

    @Option(
        names = "--ignore-later-damage",
        description = "Restore although damage after the point may hide revocations of access.")
    boolean ignoresLaterDamage;

    @Override
    public Integer call() throws IOException, InterruptedException {
      var series = new BackupSeries(directory);
      Restore.Result result;
      try (var _ = series.preventDeletion()) {
        var restore =
            new Restore(config.loadClientConfig(Access.ADMIN), progress, ignoresLaterDamage);
        RestorePoint point = pointOptions.findPoint(series);
        Optional<IOException> manifestFailure = series.findNewestManifestFailure();
        if (manifestFailure.isPresent()) {
          restore.handleLaterDamage(manifestFailure.get());
        }
        result = restore.runRestore(point, passes.getSettings());
      }
      output.printResult(
          result,
          "Restored and verified %,d records as of position %d."
              .formatted(result.recordCount(), result.restoredPosition()));
      return ExitCode.OK;
    }
  }
}
