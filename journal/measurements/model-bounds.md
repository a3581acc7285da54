# Bounds and state counts of the models

The searches of version 0.2.0, in words. `spec/*.checks` has the exact defines, and `scripts/model-check` prints the current
counts, which are SPIN 6.5.2's stored states without partial order reduction. [The log model](../decisions/log-model.md#size) and
[the transaction models](../decisions/transaction-model.md#size) explain how they were kept this small.

## The log

Unless a row says otherwise, a search has 2 epochs, 1 offset, 1 stripe of 3 replicas and 1 controller, with a marker possible
at any time. "Stale controllers" lets a `Seal` or `CopyEntry` of any epoch arrive at any time, which stands for any number of
controllers that crash or lose.

| Search | Tier | Bounds | States |
|---|---|---|--:|
| `log-gateway-faults` | quick | 1 epoch, 2 offsets, duplicate grants, a restarted gateway | 108,016 |
| `log-staging` | quick | the same with staged and direct batches, and 2 replicas | 511,010 |
| `log-staging-failover` | quick | a staged or direct batch | 187,579 |
| `log-staging-failover-offsets` | quick | the same with 2 offsets and no markers | 526,553 |
| `log-staging-two-stripes` | quick | 1 epoch, 2 stripes of 2 replicas, 2 batches in either order, empty entries | 1,302,512 |
| `log-power-loss` | quick | 3 restarts, write buffer, degraded groups | 164,220 |
| `log-disk-faults` | quick | 1 restart, an old disk or a checksum failure, stale controllers | 2,341,866 |
| `log-two-controllers` | quick | 2 controllers, an empty disk | 172,647 |
| `log-trim` | quick | 2 offsets, trim | 201,831 |
| `log-barrier` | quick | barrier, an empty disk beside the replaced process | 166,841 |
| `log-reader` | quick | 3 epochs, 2 batches, reader, repair | 99,118 |
| `log-degraded-repair` | quick | 3 epochs, degraded groups, 2 empty disks with repair between them, no markers | 87,700 |
| `log-refusal` | quick | 3 epochs, 2 empty disks at once, stale controllers, no markers | 758,939 |
| `log-degraded-damage` | quick | 2 restarts, an empty or damaged disk, degraded groups | 436,272 |
| `log-lost-member` | quick | 3 epochs, 1 restart, a member that is declared lost and still runs, degraded groups, no markers | 216,757 |
| `log-lost-member-refusal` | quick | a lost member and an empty or damaged disk at once | 186,542 |
| `log-damaged-quorum` | quick | 1 restart, 3 checksum failures or empty disks at once | 694,423 |
| `log-two-stripes` | quick | 3 epochs, stripes of 3 and 2, 2 offsets | 485,284 |
| `log-liveness` | quick | gateway crash, wrong suspicion, controller crash | 62,671 |
| `log-liveness-two-offsets` | quick | 1 epoch, 2 offsets, gateway crash | 103,631 |
| `log-full-staging` | full | `log-staging` with 3 replicas | 6,848,560 |
| `log-full-faults` | full | 2 restarts, an old disk, checksum failure or replaced process, write buffer, stale controllers, degraded groups | 22,783,840 |
| `log-full-two-controllers` | full | 3 epochs, 2 controllers, 2 batches, an empty disk | 16,368,568 |
| `log-full-trim` | full | 2 offsets, trim, an old disk | 6,484,617 |
| `log-full-two-stripes` | full | 3 epochs, 2 stripes of 3, 2 offsets | 4,152,766 |
| `log-full-stripes-disk-fault` | full | 3 epochs, stripes of 3 and 2, 2 offsets, an empty disk | 5,123,529 |
| `log-full-three-offsets` | full | 3 epochs, 2 stripes of 2, 3 offsets, trim, no markers | 392,640 |
| `log-full-spare` | full | 3 epochs, a spare, 2 lost disks or nodes with repair between them | 4,167,492 |
| `log-full-reader` | full | 3 epochs, 2 batches, reader, repair, an empty disk or a checksum failure | 1,468,488 |
| `log-full-reader-trim` | full | 2 offsets, reader, repair, trim, write buffer | 2,329,820 |
| `log-full-barrier` | full | 3 epochs, barrier, replaced process, degraded groups | 5,945,826 |
| `log-full-liveness-restart` | full | `log-liveness` with a restart of a replica or the sequencer | 363,733 |
| `log-full-liveness-crash` | full | `log-liveness` with a permanent crash of a replica | 205,969 |
| `log-full-liveness-two-offsets` | full | `log-liveness` with 2 offsets on 2 replicas | 146,101 |
| `log-full-liveness-recovery` | full | 3 epochs, 2 replicas, a restart during recovery | 110,345 |

## Layout Paxos

Unless a row says otherwise, a search has 1 instance, 3 servers and 2 competing ballots.

| Search | Tier | Bounds | States |
|---|---|---|--:|
| `layout-restart` | quick | 1 restart | 150,965 |
| `layout-old-disks` | quick | 2 old or empty disks with a rejoin between them | 341,174 |
| `layout-server-change` | quick | 2 instances, 3 ballots, 1 server replaced | 679,411 |
| `layout-refusal` | quick | 2 empty disks at once | 1,859,837 |
| `layout-lost-member` | quick | a server that is declared lost and still runs, and an empty disk at once | 2,432,390 |
| `layout-full-volume-snapshot` | full | 2 servers stop cleanly, and a disk is empty or a volume snapshot of that stop | 17,612,777 |
| `layout-full-lost-member` | full | 1 restart, and a server is declared lost or has an empty disk | 6,334,895 |
| `layout-full-power-loss` | full | all servers restart at once | 2,535,518 |
| `layout-full-restart` | full | 1 restart and an empty disk | 5,746,304 |
| `layout-full-three-ballots` | full | 3 ballots, an empty disk | 6,667,286 |
| `layout-full-server-change` | full | 2 instances, 1 server replaced, 2 old or empty disks in turn | 7,786,753 |
| `layout-full-former-servers` | full | 2 servers replaced, 2 empty disks in turn | 3,742,735 |

## Transactions

Tables have two generations of one to three rows. There are two keys and one counter unless stated.

| Check | Tier | Positions | Other bounds | States |
|---|---|---|---|---|
| `verdict` | quick | 5 | | 16,881 |
| `verdict_collisions` | quick | 5 | 2 hash values | 16,180 |
| `verdict_counter_limits` | quick | 4 | 1 key, a maximum, full memory | 264 |
| `expiry` | quick | 4 | 1 key, 4 points in time | 352 |
| `verdict_full` | full | 5 | 3 keys, 3 hash values | 262,361 |
| `commit` | quick | 4 | 1 transaction, 1 resubmission, 2 other writes, 1 failover | 361,049 |
| `commit_counter` | quick | 4 | as `commit`, with counter operations | 412,515 |
| `commit_cancellation` | quick | 4 | as `commit`, with cancellation | 513,684 |
| `commit_renewed_origin` | quick | 4 | as `commit`, with an origin position above the snapshot | 363,316 |
| `commit_value_condition` | quick | 4 | as `commit`, with a condition on a value | 411,786 |
| `commit_slot_reuse` | quick | 3 | 2 transactions, no other write | 284,203 |
| `commit_progress` | quick | 2 | 1 other write; liveness | 32,740 |
| `commit_slot_reuse_full` | full | 4 | 2 transactions, 1 other write, cancellation | 7,009,570 |
| `commit_three_copies_full` | full | 5 | 2 resubmissions | 3,710,419 |
| `commit_eviction_full` | full | 5 | 2 resubmissions, counter operations, cancellation | 8,061,012 |
| `read` | quick | 3 | 2 readers, 1 transaction with retries | 1,944,844 |
| `read_reuse` | quick | 3 | as `read`, with reuse of the last commit and no discarded versions | 286,943 |
| `read_full` | full | 4 | no discarded versions | 3,648,566 |
| `checkpoint` | quick | 4 | 1 shard, 1 checkpoint | 150,039 |
| `checkpoint_two_replicas` | quick | 3 | 1 shard, 2 checkpoints | 842,081 |
| `checkpoint_two_shards` | quick | 3 | 2 shards, 2 checkpoints | 227,454 |
| `checkpoint_slices` | quick | 2 | 2 slices, separate tables | 133,164 |
| `checkpoint_two_tables` | quick | 2 | 1 slice, 2 tables | 135,670 |
| `checkpoint_progress` | quick | 2 | 1 shard, 2 checkpoints; liveness | 73,471 |
| `split_commit` | quick | 7 | 2 uploads of 2 parts | 260 |
| `restore` | quick | | see `restore_model.pml` | 261 |
| `checkpoint_slices_full` | full | 3 | 2 slices, 3 checkpoints, separate tables | 3,374,422 |
| `checkpoint_full` | full | 6 | 1 shard, 1 checkpoint | 8,515,037 |
| `checkpoint_two_shards_full` | full | 4 | 2 shards, 2 checkpoints | 2,900,809 |
| `checkpoint_three_full` | full | 3 | 2 shards, 3 checkpoints | 7,017,304 |

## The models of version 0.4.0

| Driver | Rules | Covers | Largest bounds, not all at once |
|---|---|---|---|
| `log.pml` | 1-7 | Both append paths, holes, seal, repair, trim, reader, barrier; restarts, lost members; empty, old and damaged disks | 3 epochs, 3 offsets, 2 stripes of 3, f = 2, 2 controllers |
| `barrier_bound_model.pml` | 7 | A read beside its barrier: lagging readers, aborts, expiry, uninspected entries, collisions, new epochs | 4 offsets, 2 keys |
| `layout.pml` | 3, 4 | Paxos, which the log model treats as a write-once register; changes of servers and loss of disks | 2 instances, 3 ballots, f = 2 |
| `transaction_verdict_model.pml` | 8 | Point and range reads, counters, hash collisions, eviction | 5 positions, 3 keys |
| `transaction_commit_model.pml` | 9 | Resubmission, cancellation, slot reuse, the filter, conditions | 5 positions, 2 transactions |
| `request_model.pml` | 9 | Commits, refusals and lookups of a key with a deadline, at any log time | 4 calls |
| `key_fence_model.pml` | 9 | Delayed commits and refused repeats of one idempotency key; its deletion, discarded fences | 3 calls |
| `key_id_model.pml` | 9 | The key id and the limited repeat of a key with a lifetime, which expires and is reused | 3 calls, 1 repeat |
| `single_use_id_model.pml` | 9 | Different requests under one fixed id | 3 requests |
| `transaction_read_model.pml` | 10 | Lagging readers, discarded versions, validation, stale and reused reads | 4 positions, 2 shards |
| `checkpoint_model.pml` | 11 | Fuzzy checkpoints in slices, trim during a restore | 6 positions, 2 shards, 3 checkpoints |
| `checkpoint_generation_model.pml` | 11, 17 | Early slices, takeovers, full tables, late manifests, deletion of uploads | 5 offsets, 1 slice, 2 writers each of tables and slice |
| `checkpoint_layer_model.pml` | 11 | Deltas, tombstones, and late or repeated manifests | 3 positions, 3 files, 2 writers |
| `eviction_model.pml` | 11 | Eviction and deferred writes against checkpoints | 4 positions, 3 generations, 2 writers |
| `stripe_removal_model.pml` | 6, 17 | The removal and return of a stripe, with late layouts, lost disks and discarded nodes | 6 nodes, 3 epochs |
| `file_service_model.pml` | 17 | Publication, repair and deletion of files, with late layouts and lists, and lost or damaged disks | 4 nodes, 2 files, 3 epochs |
| `restore_model.pml` | 12 | Restoring a backup among writing clients | |
| `restore_takeover_model.pml` | 12 | Restores that pause, stop and replace each other | 3 restores |
| `restore_repeat_model.pml` | 9, 12 | Repeats of a key that the backup holds, key fences before the restore's first record, a deletion's bound | 1 repeated key |
| `witness_model.pml` | 16 | A rollback of all disks, a stale gateway, evicted timelines, forged witnesses, an accepted loss | 3 offsets, 4 epochs, 1 rollback |
| `clock_model.pml` | 13 | Barrier rounds with one wrong and one silent clock, stamps, ticks, and any delay between two steps | 3 replicas, 1 gateway, 5 points in time |
| `expiry_model.pml` | 13 | `validUntil`, refreshes, comparisons, purges and pins, under arbitrary stamps | 1 key, 2 transactions, 2 purges, 1 blind put |
| `time_reset_model.pml` | 13 | Resets, restores and delayed stamps, for a hold, a time to live and a request with either kind of key | 2 resets; 2 holds and 2 buyers, or 3 calls |
| `named_feed_model.pml` | 18 | Creation, acknowledgements, split commits, checkpoints, trims and restarts | 6 positions, 2 readers |
| `split_commit_model.pml` | 14 | Parts and discards in any order, eviction, restore | 7 positions, 2 uploads |
| `identity_model.pml` | 15 | Disks and processes of a former log, empty nodes, directories without a log id, read errors | 2 logs, 3 layout nodes, 1 spare |
| `standby_model.pml` | 19 | Two clusters: the copy, holes, switchover and its refusal, failover, delayed requests, reads across a handover | 3 offsets, 6 changes of epoch |
| `standby_file_model.pml` | 19 | A standby's checkpoint files, and the skip after a trim | 3 checkpoints |
| `adoption_model.pml` | 15 | The offline comparison of directories without a log id: empty entries, read errors, unrepaired replicas | 3 offsets, 3 directories |
| `adoption_quorum_model.pml` | 15 | Which log an adoption selects, with lost directories and one of a former log | 5 directories, 3 epochs |
