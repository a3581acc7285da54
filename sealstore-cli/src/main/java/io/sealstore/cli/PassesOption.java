package io.sealstore.cli;

import io.sealstore.tools.backup.BackupReplay;
import picocli.CommandLine.Option;

/** The {@code --passes} option of the commands that replay a backup. */
final class PassesOption {
  @Option(
      names = "--passes",
      paramLabel = "N",
      description =
          "Replay the backup in N passes, each with 1/N of the records in memory (default: the"
              + " number of shards of the source cluster).")
  int passCount;

  BackupReplay.Settings getSettings() {
    return new BackupReplay.Settings(passCount);
  }
}
