# Do the new tests fail on the first release?

A test that has never failed may check nothing. Each fault that outside testing found on 8954518 was therefore run against that build, on real processes.
The tests were compiled against its jars, without the methods and assertions that need a newer API. Where no test could be, its steps were written anew.

| Fault | Test | On 8954518 |
|---|---|---|
| A failed fsync is trusted | `scripts/write-error-check` | No reader can start after the power loss |
| Damage becomes a no-op | `scripts/power-loss-check`, `DiskDamageTest` | The cluster serves without the commit; all 4 cases fail |
| `fullyReplicated` is unverified | `scripts/device-damage-check`, `VerificationTest` | No reader can start; the scrubber reads 0 bytes from the device |
| Restore | `RestoreTest` | Requests succeed that must be refused, during a restore and with something of the old log |
| The counter limit | `DataLifecycleTest` | Counter 262,145 gives `OUT_OF_BOUNDS` |
| A reused idempotency key | `DataLifecycleTest` | HTTP 200 as a duplicate, and no exception in Java |
| A clock jump | Steps of `ExpiryScenarioTest`: the hourly sweep, called with a time 25 hours ahead | The repeated commit is no duplicate |
| A trim overtakes `log verify` | Steps: pause the command, checkpoint, resume it | `complete` after 3,637 of about 4,000 entries. Now it is false. |
| Export and output | `ImportExportTest`, `RecordCommandsTest` | The counter is missing; exit status 0 for a mistyped table and for unwritable output |
| An interrupted resize | `OnlineOperationsTest` | The old readers remain |
| Files | `DurableOutputTest`, `RestoreTest` | No directory fsync in 3 of 3 cases; a backup is `rwxr-xr-x` |
| Credentials | `TlsTest`, `InitCommandTest` | Outbound connections stay open; a removed node is renewed |
| Cut links | `PartialPartitionTest` | A commit's deadline passes |
| Full disks | `FullDiskTest` | A delete is refused for 120 s |
| 1,000 reads of a counter with a million newer versions | Steps of `ExpensiveRequestScenarioTest`, at full size | Another client's commit takes 58 s on a busy machine. Now 71 ms. |
| A host that does not return | `LostHostTest` | Unavailable for 120 s, without the remedy |

The first run of `scripts/power-loss-check` on 8954518 failed for another reason: the cluster file was empty after the power loss. It was synced by hand for the second.

The first steps for `log verify` failed on both builds, because the trim came before the command had started. A failure on the old build proves nothing until its cause is read.
