# eviction-waits-for-purges

Found by independent testers (models), three times: `upgrade-restart-after-holds-expire-never-serves`, `files-restart-keeps-expired-partitions` and `backup-restore-fails-after-holds-expire`.
`expiry-causes-memory-full` is the same mistake in a running reader.

**How it showed.** A cluster with data beyond memory was stopped until its holds had expired. Its readers then used up to 827% of their limit, outgrew their machines and stopped, at every restart.
Its backup failed to restore with `MEMORY_FULL`.

**Cause.** `EvictionSweep` kept every partition with an expired record until its purge. But a reader sends no purge while it loads, behind a restore's fence, or in a standby. So the load waited for memory that only its own end could free.
`Evictor` also loaded due partitions whether or not anything could purge them, and without regard to their size.

**Fix.** A due partition is evicted like any other, with its due time. It stays only while the reader sends purges, and at the highest pressure only within an eighth of the limit.
Due partitions are loaded again only while the reader sends purges, and only into memory below the limit, counting the loads in flight. If purged partitions fill that memory, a checkpoint starts at once.
A record that a reset of log time has ended is due at the present log time, because its expiry time lies ahead. No format changes, so a stuck cluster serves as soon as it runs this build.

**Options.** "Keep due partitions while the memory is below the limit" needs no count. But a load puts its bucket first in the hand's way, so a partition that crosses the limit would be evicted before each purge.
Loads up to 112.5% of the limit, as before, slow the commits down for the sake of purges.

**Tests.** `EvictionScenarioTest.restartsAfterHoldsOfAllPartitionsHaveExpired` and `acceptsPutsWhileHoldsOfAllPartitionsExpire`, `EvictionModelTest`, and the mutants `evict-nothing-that-is-due` and `evict-ignores-earlier-time-reset`.
The three reproductions pass, and the restarted readers used 102% of their limit.

**Cost.** After such a stop each partition with an expired record is loaded twice. It caused [full-reader-never-purges](full-reader-never-purges.md).
