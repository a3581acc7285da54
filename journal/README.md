# Journal

Each file says what the problem was, which options were tried, with their numbers, and what failed.
The files are not kept up to date: [the manual](../README.md#documentation) describes today's product.

## Decisions

### The log

- [Numbering the log across epochs](decisions/positions.md)
- [The append path](decisions/append-path.md)
- [When the sequencer fills a hole](decisions/hole-filling.md)
- [The packets at the sequencer's machine](decisions/sequencer-packets.md)
- [Reconfiguration](decisions/reconfiguration.md)
- [Recovering without a member that does not return](decisions/lost-members.md): **superseded** in part: [the recovery after a clean stop was removed](bugs/storage/clean-stop-volume-snapshot.md)
- [The read barrier, and when to skip it](decisions/read-barrier.md)
- [Witnesses of a joint rollback](decisions/witnesses.md)
- [Directories without a log id are adopted offline](decisions/offline-adoption.md)
- [The offset at which a new log starts](decisions/initial-offset.md)

### Storage

- [Making the log's fsync cheap](decisions/storage-fsync.md)
- [From a write's arrival to its durability](decisions/storage-write-path.md)
- [Where a replica's CPU goes](decisions/storage-cpu.md)
- [Log files that recover quickly and never lie](decisions/storage-recovery.md)
- [Telling damage from a torn write](decisions/storage-damage.md)
- [Upgrades from 0.1.0, 0.2.0 and 0.3.0](decisions/upgrades-before-0.3.0.md)
- [What `fullyReplicated` proves](decisions/verification.md)
- [Storage nodes keep the checkpoint files](decisions/file-service.md)
- [A replica owns its reserve](decisions/preallocated-capacity.md)
- [Bounded disks, and checkpoints that do not disturb commits](decisions/disk-space.md): **superseded** in part by [A replica owns its reserve](decisions/preallocated-capacity.md) and [Checkpoints are incremental files](decisions/checkpoint-files.md)

### Transactions

- [The conflict table](decisions/conflict-table.md)
- [Conflicts of scans](decisions/scan-conflicts.md)
- [The number of counters](decisions/counters.md)
- [Snapshots that only age ends](decisions/old-snapshots.md)
- [Large commits](decisions/large-commits.md)
- [One-round-trip transactions](decisions/one-round-trip.md)
- [Reads beside the barrier](decisions/read-path.md)
- [A record is encoded once](decisions/record-bytes.md)
- [What the client may conclude about a commit](decisions/client-outcomes.md)
- [The log decides the outcome of a request](decisions/request-identity.md)
- [The record that closes a key has an id of the gateway](decisions/ids-of-closures.md)
- [A call with a lifetime key has a start position](decisions/start-of-a-call.md)

### Time and expiry

- [Log time: replay decides expiry](decisions/log-time.md)
- [Log time in gateways and in the client](decisions/log-time-in-gateways.md)
- [Expiry in the record store](decisions/expiry-in-the-store.md)
- [Resetting log time after the clocks were ahead](decisions/reset-of-log-time.md)
- [A window for the clock readings of a round](decisions/window-of-clock-readings.md)
- [What expiring holds and idempotent payments cost](decisions/cost-of-expiry.md)
- [Time and expiry](decisions/expiry.md): **superseded** by [Log time: replay decides expiry](decisions/log-time.md)

### Readers and checkpoints

- [Reader state: an off-heap multi-version store](decisions/reader-state.md)
- [A reader's threads](decisions/reader-threads.md)
- [A reader's CPU time for each commit](decisions/reader-cpu.md)
- [Which replica serves a read](decisions/reader-selection.md)
- [A reader's start under peak load](decisions/reader-start.md)
- [What a restarted reader loads first](decisions/restore-order.md)
- [Lookups, scans and the loop of a loading reader](decisions/file-loading.md)
- [Readers evict whole partitions](decisions/eviction.md)
- [The order of eviction](decisions/eviction-order.md)
- [Each use of loading has a share of a reader's memory](decisions/reader-memory-shares.md)
- [Checkpoints are incremental files](decisions/checkpoint-files.md)
- [One deadline for every checkpoint](decisions/checkpoint-pace.md)
- [The log that a restart replays](decisions/replay-distance.md)
- [Checkpoints, trim and restore](decisions/checkpoints.md): **superseded** in part by [Checkpoints are incremental files](decisions/checkpoint-files.md)
- [Rolling checkpoints](decisions/rolling-checkpoints.md): **superseded** by [Checkpoints are incremental files](decisions/checkpoint-files.md)
- [A reader restarts from its own files](decisions/shard-files.md): **superseded** by [Checkpoints are incremental files](decisions/checkpoint-files.md)

### Failure detection

- [Failure detection as one mechanism](decisions/failure-detection-as-one-mechanism.md)
- [Failover by completion](decisions/end-to-end-failover.md)
- [Racing connections](decisions/racing-connections.md)
- [Failure detection](decisions/failure-detection.md): **superseded** in part by [Failure detection as one mechanism](decisions/failure-detection-as-one-mechanism.md)
- [Slow machines](decisions/slow-machines.md): **superseded** in part by [Failure detection as one mechanism](decisions/failure-detection-as-one-mechanism.md)
- [Leaving a slow gateway](decisions/gateway-failover.md): **superseded** in part by [Racing connections](decisions/racing-connections.md)

### Contention and overload

- [Hot records on a real cluster](decisions/hot-records.md)
- [Fairness on hot keys](decisions/fairness.md)
- [A retry on the write that it lost to](decisions/first-change.md)
- [Bounding the work of one request](decisions/request-isolation.md)
- [One latency target per queue](decisions/one-latency-target.md)
- [Overload](decisions/overload.md): **superseded** in part by [One latency target per queue](decisions/one-latency-target.md)
- [Refusals below capacity](decisions/refusals-below-capacity.md)

### Transport and runtime

- [The transport and the node's runtime](decisions/transport.md)
- [Deriving the codec from the records](decisions/message-codec.md)
- [Socket I/O and batch policies](decisions/socket-io.md)
- [A gateway's requests in batches, and what limits the baseline](decisions/gateway-batches.md)
- [The gateway's socket thread, and its packets](decisions/gateway-socket-thread.md): **superseded** in part by [Packets between clients and gateways](decisions/client-packets.md)
- [Packets between clients and gateways](decisions/client-packets.md)
- [Shared frames and socket threads](decisions/frames-and-socket-threads.md): **superseded** in part by [The gateway's socket thread, and its packets](decisions/gateway-socket-thread.md)
- [The collector and the heap](decisions/garbage-collection.md)
- [The CPU time of the JIT compiler](decisions/compiler-time.md)
- [The opening second](decisions/cold-start.md)
- [The ahead-of-time cache of a node](decisions/startup-cache.md)
- [Layers of the client, flush order, backoff, pauses and timing constants](decisions/code-structure.md)

### Clients and security

- [The client's core](decisions/client-core.md)
- [Details that left the pages for application developers](decisions/client-details-outside-the-manual.md)
- [The cost of the clients](decisions/client-cost.md)
- [The client's cache misses](decisions/client-cache-misses.md)
- [What an application needs to adopt the store](decisions/client-distribution.md)
- [The HTTP interface](decisions/http-api.md)
- [Snapshots and retries over HTTP](decisions/http-snapshots.md)
- [The TypeScript client](decisions/typescript-client.md)
- [Mutual TLS](decisions/tls.md)
- [Table permissions, quotas and slow requests](decisions/access-and-quotas.md)
- [The lease of grants](decisions/lease-of-grants.md)

### Feeds, backups and the standby

- [Change feed](decisions/change-feed.md)
- [Named feeds](decisions/named-feeds.md)
- [The order in which holders of the log yield](decisions/order-of-holders.md)
- [Thousands of HTTP feed subscribers](decisions/feed-subscribers.md)
- [Backup and restore](decisions/backup.md)
- [Continuous backup](decisions/continuous-backup.md)
- [Restores to a time, and retention, under clock jumps](decisions/backup-under-clock-jumps.md)
- [Keeping a restore apart from clients and from the old log](decisions/restore-isolation.md)
- [States that a restore or backup must declare](decisions/restore-and-backup-markers.md)
- [A warm standby](decisions/standby.md)
- [A primary that returns after a forced failover](decisions/returning-primary.md)

### Operations

- [Online operations](decisions/online-operations.md)
- [Elastic gateways, and removing stripes](decisions/elastic-nodes.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)
- [What the tools may call success](decisions/operator-tools.md)
- [Late effects of commands](decisions/late-effects-of-commands.md)
- [Recognizing the processes of a local cluster](decisions/local-processes.md)
- [Name resolution, host names, permissions and read errors](decisions/ordinary-environments.md)

### Testing

- [Modelling the log and layout Paxos](decisions/log-model.md)
- [Modelling transactions and checkpoints](decisions/transaction-model.md)
- [Tying the Java to the models: traces, mutants and fuzzing](decisions/conformance.md)
- [The simulator](decisions/simulator.md)
- [Checking the promises from outside](decisions/history-checker.md)
- [Checking log time and deadline keys](decisions/checking-log-time.md)
- [The on-sale with expiring holds and idempotent payments](decisions/onsale-with-expiry.md)

## Measurements and audits

### Speed and scale

- [The full on-sale of 0.4.0 on separate machines](measurements/separate-machines-0.4.0.md)
- [Where the time goes in the full on-sale](measurements/where-the-time-goes.md)
- [Restart time on separate machines](measurements/restart-time.md)
- [The latency budget on separate machines](measurements/latency-budget.md)
- [Scaling out](measurements/scale-out.md)
- [1,000 machines](measurements/thousand-machines.md)
- [40M records on one machine](measurements/single-host.md)
- [The on-sale at full size, before and after the speed work of 0.5.0](measurements/full-size-0.5.0.md)
- [The limits of 0.5.0 at full size](measurements/full-size-limits-0.5.0.md)
- [Version 0.5.0 on one host](measurements/one-host-0.5.0.md)
- [The last measurements of 0.4.0 on one host](measurements/one-host-0.4.0.md)
- [Figures of earlier versions on one host](measurements/one-host-before-0.4.0.md), and [of single features](measurements/earlier-figures.md)
- [Where the time of a commit goes on 14 CPUs](measurements/threads-on-one-host.md)
- [Baseline](measurements/baseline.md)
- [The cost of a round trip on an event loop](measurements/gateway-cost.md)
- [Timing every call and command](measurements/api-timing.md)
- [The opening second and contention, in 0.1.0 and 0.2.0](measurements/contention-0.2.0.md)
- [What the fixes of 0.3.0 cost](measurements/correctness-costs.md)
- [What the fixes of 0.5.0 cost on one host](measurements/cost-of-fixes-0.5.0.md)
- [Comparing with other stores](measurements/peers.md)
- [PostgreSQL on separate machines](measurements/peers-on-separate-machines.md)

### Audits and fault tests

- [The final audit of 0.5.0](measurements/final-audit-0.5.0.md)
- [Independent audit of version 0.5.0](measurements/independent-audit-0.5.0.md)
- [Histories before the release of 0.5.0](measurements/histories-before-release-0.5.0.md)
- [Independent audit of version 0.4.0](measurements/independent-audit-0.4.0.md)
- [Independent audit of version 0.2.0](measurements/independent-audit-0.2.0.md)
- [Independent audit](measurements/independent-audit.md)
- [Fault runs](measurements/fault-runs.md)
- [Attacks on the checkpoint files](measurements/attacks-on-checkpoint-files.md)
- [An independent check of log time and deadline keys](measurements/log-time-and-deadline-keys.md)
- [Histories with log time, and `reset-time` under faults](measurements/histories-with-log-time.md)
- [Histories after the speed work of 0.5.0](measurements/histories-after-speed-work.md)
- [Attacks on the last fixes of expiry and standbys](measurements/attacks-on-last-expiry-and-standby-fixes.md)
- [Attacks on the fixes of reader memory and cold writes](measurements/attacks-on-memory-fixes.md)
- [Blind writes, deferred writes and mixed versions](measurements/blind-writes-and-mixed-versions.md)
- [A test of the fixes of clients, expiry and idempotency keys in 0.5.0](measurements/client-and-expiry-fixes-0.5.0.md)
- [Clients and recipes before 0.5.0](measurements/clients-and-recipes-check.md)
- [A test of the clients and the operator's tools in 0.5.0](measurements/clients-and-tools-0.5.0.md)
- [Erasure, suspension and the last fixes of 0.5.0](measurements/erasure-suspension-and-late-fixes.md)
- [Shared inventory requests and interrupted erasures](measurements/shared-inventories-and-interrupted-erasures.md)
- [Bounds and state counts of the models](measurements/model-bounds.md)
- [Do the new tests fail on the first release?](measurements/tests-against-first-release.md)

### Trials of the manual

- [A trial from the manual alone](measurements/new-user-trial.md)
- [A trial of permissions, quotas and the TypeScript client](measurements/access-and-typescript-trial.md)
- [A trial of stripe removal, named feeds and erasure](measurements/feeds-and-stripes-trial.md)
- [A trial of the standby](measurements/standby-trial.md)
- [The fixes of restores, roles and commands on real processes](measurements/fixes-of-restores-and-roles.md)
- [An independent trial of the operator's commands](measurements/operator-commands-trial.md)
- [A trial of eviction](measurements/eviction-trial.md)
- [Eviction together with the procedures](measurements/eviction-with-procedures.md)
- [A trial of early reads, the first change and payments on own writes](measurements/early-reads-trial.md)
- [Small transactions beside large ones, against fc0512e1](measurements/isolation-0.5.0.md)

## Bugs, by mechanism

Most bugs of `time`, `requests` and `identity` ended when those mechanisms were replaced: see [log time](decisions/log-time.md),
[request identity](decisions/request-identity.md) and [offline adoption](decisions/offline-adoption.md).

- [backup](bugs/backup)
- [client-failover](bugs/client-failover)
- [clients](bugs/clients)
- [contention](bugs/contention)
- [disk-space](bugs/disk-space)
- [failure-detection](bugs/failure-detection)
- [feed](bugs/feed)
- [flow-control](bugs/flow-control)
- [identity](bugs/identity)
- [operations](bugs/operations)
- [readers](bugs/readers)
- [requests](bugs/requests)
- [security](bugs/security)
- [standby](bugs/standby)
- [storage](bugs/storage)
- [tests](bugs/tests)
- [time](bugs/time)
