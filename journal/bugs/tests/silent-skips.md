# silent-skips, checks-outside-ci

Found by a review of the project's records (by a model).

**How it showed.** `FullDiskTest` and `InodesTest` are skipped without mount rights, an eviction test on tmpfs, and a TLS test without epoll, and CI passed all the same. The write-error,
device-damage and power-loss checks, the Java mutants and the full tier of models ran only when somebody remembered them.

**Fix.** `scripts/test` prints every skipped test with its reason, and with `CI=true` fails if there is one. `DeviceFaultTest` runs the three device checks, each with both
mount options, so they fall under the same rule. With `CI=true` the script also runs `model-check --full` and `mutation-check`.

**What it found.** The first whole run of the Java mutants took under 4 minutes on 32 CPUs, and 2 of 120 mutants survived. `9-key-deletion-selects-more` now has a test that catches it.
`8-full-memory-refuses-deletes` survived both 200 seeds and `FullMemoryScenarioTest`, because the gateway exempts a transaction with only deletes apart from the mutated line. `movesRecordFromFullShardToAnotherInOneTransaction` now catches it.

**What did not work.** Surefire's count of skipped tests is of no use, because JUnit Pioneer reports an expected failure as a skip. Looking for its extension anywhere in the
stack trace is wrong too: an expected failure whose assumption fails has it there as well. Only the first frame tells the two apart. A condition in each `assumeTrue` would
have missed `@Disabled` and every later test.

**Test.** With `java.io.tmpdir` on a tmpfs, `FileDiskTest` skips its eviction test, and `scripts/list-skipped-tests` names it and exits with 1.

Two more survived a later run. `10-deletion-at-old-snapshot` had depended on one of the 200 seeds, and `15-stale-layout-blocks-admission` on a test whose stale layout a later rule no longer confirmed.
Both now have a directed test, as has `13-reader-uses-own-clock`, which only the 96th seed caught.
