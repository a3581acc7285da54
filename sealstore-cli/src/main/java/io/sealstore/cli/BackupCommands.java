package io.sealstore.cli;

import io.sealstore.Position;
import io.sealstore.tools.backup.Backup;
import io.sealstore.tools.backup.BackupDirectory;
import io.sealstore.tools.backup.BackupManifest;
import io.sealstore.tools.backup.BackupReplay;
import io.sealstore.tools.backup.Restore;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore backup}, {@code verify-backup} and {@code restore}. */
final class BackupCommands {
  private BackupCommands() {}

  /** The JSON form of a backup. */
  record BackupReport(
      String clusterId, long firstPosition, long lastPosition, long sizeBytes, boolean verified) {}

  /** The options of the commands that replay a backup. */
  abstract static class ReplayCommand implements Callable<Integer> {
    final Progress progress = new Progress();
    @Mixin OutputOption output;

    @Mixin PassesOption passes;

    final void printBackup(BackupManifest manifest, boolean isVerified) {
      var report =
          new BackupReport(
              manifest.clusterId(),
              manifest.getFirstPosition(),
              manifest.getLastPosition(),
              manifest.getSizeBytes(),
              isVerified);
      output.printResult(
          report,
          "The backup covers positions %d to %d in %,d bytes, and is %s."
              .formatted(
                  report.firstPosition(),
                  report.lastPosition(),
                  report.sizeBytes(),
                  isVerified ? "verified" : "not verified"));
    }
  }

  @Command(name = "backup", description = "Back up a running cluster, or extend its backup.")
  static final class Create extends ReplayCommand {
    @Mixin ConfigOption config;

    @Option(names = "--to", required = true, paramLabel = "DIR", description = "Backup directory.")
    Path directory;

    @Option(names = "--no-verify", description = "Do not replay the backup to compare its digests.")
    boolean isUnverified;

    @Override
    public Integer call() throws IOException, InterruptedException {
      var backup =
          new Backup(
              config.loadClientConfig(Access.ADMIN), new BackupDirectory(directory), progress);
      printBackup(backup.runBackup(isUnverified ? null : passes.getSettings()), !isUnverified);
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
      var backup = new BackupDirectory(directory);
      BackupManifest manifest = backup.readManifest();
      new BackupReplay(backup, manifest, passes.getSettings(), progress).verifyBackup();
      printBackup(manifest, true);
      return ExitCode.OK;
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

    @Option(
        names = "--position",
        paramLabel = "P",
        converter = PositionConverter.class,
        description = "Last commit to include, as a number or OFFSET:INDEX (default: the latest).")
    @Nullable Position position;

    @Override
    public Integer call() throws IOException, InterruptedException {
      Restore.Result result =
          new Restore(config.loadClientConfig(Access.ADMIN), progress)
              .runRestore(new BackupDirectory(directory), position, passes.getSettings());
      output.printResult(
          result,
          "Restored and verified %,d records as of position %d."
              .formatted(result.recordCount(), result.restoredPosition()));
      return ExitCode.OK;
    }
  }
}
