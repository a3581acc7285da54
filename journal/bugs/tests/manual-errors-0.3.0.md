# manual-errors-0.3.0

**Found by** two independent testers (models), of the operator's tools and of the clients, who compared the manual with `2405f8d8`. They ran most cases on real processes, and read the code for the others.
**Cause.** Fixes changed one page and not another, or a sentence was never exact. Only the manual's examples and links have tests.

## Upgrade steps

- **A running continuous backup was not mentioned.** One of 0.2.0 neither exits nor holds the trim, so the next checkpoint left a permanent gap. It is now restarted before the nodes.
- No way back was described, and the disk check for an upgrade from 0.1.0 was missing.
- The check of failure domains applies if any layout or storage node lacks one, and to the files of tools and applications.
- Also missing: `reload` after the removal of lost spares, unchanged roles, `status --wait`, the modes of 0.1.0's backups, the validity of existing certificates, the gateway's new readiness
  condition, the alert rules, `reload`'s refusal for a former replica, and keys with a dash.

The new steps were run once from 0.2.0, at tolerance 0. The continuous backup kept one range across a checkpoint, and 0.2.0 restored the backup of step 2.

## Plain errors of the text

| Page | It said | True |
|---|---|---|
| cli.md, changelog | Code 3 is an unknown outcome, also after a signal, or any incomplete `import` | Four commands give it other meanings. A signal gives 128 + N, and an invalid line 1. |
| operations.md | A node that stays unready holds a former log, so empty it | After a read error, it needs only a restart. |
| operations.md | To grow, add a reader per added shard | That needs two readers in each old shard. |
| operations.md | The reserves are multiples of a checkpoint | 64 and 48 MiB are added. |
| backup.md | The result has `firstTime` and `lastTime` | Its `ranges` have them, except for commits of 0.1.0. |
| security.md, backup.md, configuration.md | Certificates are valid from 1970, and files are private | Not always those that an earlier version created. |
| formats.md | No trim delay after a request; one log file per run; a `backup.lock` in each backup; 5 s for a handshake | Backups delay that trim too. A continuous one has more files and its own lock. TLS has 15 s. |
| python.md | Everything is "as in Java" | A transaction reads no counter or expiry time, a repeat's function can run to its end, and a limit gives `NotAppliedError`. The effects are those of Java. |

## Omissions

The limits of timeouts, key names, `get_all` and `reservationId`; the syntax of ids; `stale` in a commit; the limit of an `UnchangedRange` query; stored results without writes; a duplicate's id;
`EventSource` after a 503, and the causes of a `failure` event; HTTP clients and file owners during a rotation; two commands that need `admin`; the source of the addresses in `status`; the backup host's cluster file; `lost+found`; the `layout` file; the heap of the warm-up.

## Broken promises

These sentences stand, and the code is at fault: [invalid-argument-exits-with-1](../operations/invalid-argument-exits-with-1.md), [replacement-character-refused](../clients/replacement-character-refused.md),
[repeated-declare-lost-fails](../operations/repeated-declare-lost-fails.md), [backup-range-ends-in-incomplete-restore](../backup/backup-range-ends-in-incomplete-restore.md),
[python-deletion-waits-for-silent-gateway](../requests/python-deletion-waits-for-silent-gateway.md), [python-malformed-id-stays-unknown](../requests/python-malformed-id-stays-unknown.md) and
[expiry-starves-long-high-priority-attempt](../time/expiry-starves-long-high-priority-attempt.md). reservation-holder-waits-for-blocked-expiry and python-commit-in-turn-waits-for-blocked-expiry have their own files too.

## Figures without a version

Many figures named no build, and two tables had a column "Now" that was measured before 0.2.0. They now name the commit if the journal has it. Otherwise they name the version
that was in development when `git log -S` first finds them. None was measured again.

| Figure | First recorded in | In development |
|---|---|---|
| TLS connections; the feed's rates; a small HTTP request; the rate of `check` | `411a3ea2`; `8a02c648`; `79cc97c2`; `377349a7` | 0.1.0 |
| Contention shapes; warm-up; restore; deletions | `25f687ac`; `04cb92bc`; `5d0ffda1`; `623ae899` | 0.2.0 |
| Runs on 186 and 126 cores, and faults under load; memory per item | `8d98a5ba`; `93828b71` and `5d0ffda1` | 0.2.0 |
| Slow gateways; the test kit's start; a large HTTP value and the simulator's speed; all cut links | `ea90e1d7`; `b9045530`; `22e1376f`; `5e99572a` | 0.2.0 |
| `long-attempts`, simulated | `53daf322` | 0.3.0 |
