# The generations of a continuous backup

Reports by independent testers (models) of backups and of the operator's tools.

| Name | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| backup-retention-deletes-generation-in-use | `restore` lost its files between two passes, and left its target blocked. | Readers took no lock. | They hold a shared lock on `retention.lock`, and a deletion is postponed meanwhile. | `BackupSeriesTest.deletesNoGenerationWhileAnotherProcessReads` |
| backup-generation-not-locked | `backup --to` a generation replaced the running backup's log file, which then wrote to an unlinked one. | The two commands locked different files. | `backup` also takes the lock of the enclosing series. | `BackupSeriesTest.refusesOrdinaryBackupIntoGenerationOfRunningOne` |
| operator-retention-full-disk | On a full disk, every start failed before it deleted anything. | Retention followed the first manifest, since only the writer knew the time of the last commit. | The manifest stores that time, and deletions precede the first write. That alone failed the reproduction, whose last commit was only in the cluster, so they also follow a failed write. | `BackupSeriesTest.appliesRetentionBeforeFirstWrite` |
| backup-generations-use-fourfold-space | The series took 4.2 times its log instead of 1.3. | A generation's limit was ten times its compressed checkpoints, which its initial log could exceed. | It also grows to 4.5 times its initial size. | `GenerationSizeTest` |
| backup-damaged-manifest-blocks-series | It blocked `restore` and the backup for the whole series. | Every operation read all manifests. | The backup starts a new generation, and `restore` uses the intact ones. Without `--position` or `--time` it still needs the newest, so that it never restores an old state silently. `verify-backup` still fails. | `BackupSeriesTest.restoresAndContinuesBesideDamagedManifest` |

Opening all files before the first pass would need no lock, but a series has a file for each run of the backup, and on NFS a deletion ends open handles too.
The readers' lock is not a byte range of `continuous.lock`, because a running backup of version 0.2.0 locks that whole file.
