# Upgrades from 0.1.0, 0.2.0 and 0.3.0

The [changelog](../../CHANGELOG.md#upgrade-to-040) has one procedure, written for 0.3.0. It also works from the two earlier versions, with these additions.

- **Before its first step,** check that each storage node has enough [disk space](../../docs/operations.md#disk-space), and that each group can span 2F+1 failure domains. The default domain is now the host, and
  members move by themselves. If there are too few, add hosts or name the domains, and copy the file to the applications and the backup host, which refuse it otherwise.
- **If the disk of a continuous backup of 0.2.0 was ever full,** run `verify-backup`, and start a new directory if that fails.
- **A continuous backup of 0.2.0 that was killed while it copied a generation** looks as if it had lost that manifest. Restore it with `--position` or `--time`.
- **Read every table below,** down to that of your version.

## From 0.3.0

| Change for operators | What to do |
|---|---|
| A replica allocates its reserve in advance, so `du` shows it as used. | Under a quota, or on ZFS, set [`log_capacity_mib`](../../docs/operations.md#disk-space). |
| Each stripe reserves room for two copies of the largest partition. | With several stripes and a very large partition, check the [disk space](../../docs/operations.md#disk-space). |
| A node refuses to run as root in another user's data directory. | Run it as that user. |
| `status` is not healthy if the sequencers, the gateways or the readers of a shard share too few failure domains. | Spread them over F+1 domains. |

| Change for applications | What to do |
|---|---|
| While a checkpoint is late on nearly full disks, commits below `HIGH` can fail with `OVERLOADED`. | Give payments the priority `HIGH`. |
| Once an idempotency key's lifetime has passed, a client's repeat of its own unknown call no longer commits. It gets the earlier result, or a "forgotten" outcome. | End the retry loop then, and read the order. Use a new key for a new request. |
| A refused `/v1/commit` with an `idempotencyKey` and no `transactionId` uses up the key, and a repeat gets `already_refused`. | Use a new key for a new try, or send a `transactionId`. |
| `/v1/delete-range` with a `limit` needs an `idempotencyKey`. A page without a limit has 2,048 records. | Add a key to each page, or omit `limit` to drain the range. |
| A Python function reads one snapshot. | Keep each run within the [age of a snapshot](../../docs/guarantees.md#limits-of-the-promises). |
| A record is absent before the feed reports its expiry. | In an exact replica, compare expiry times with the page's `logTime`. |
| `addConflictKeys` reads its keys. | Expect it to need a reader of their shards. |
| A Java call with an idempotency key starts no further commit once you have completed its future. | Set timeouts in `TransactionOptions`. |
| `NotAppliedException.Reason` has `ALREADY_REFUSED`, `QUOTA_EXCEEDED` and `UNSUPPORTED_VERSION`. `TransactionOptions`, `IdempotencyKey` and `ChangePage` have more components, but keep their constructors. | Adapt exhaustive switches and record patterns. |
| `AsyncSealstoreClient` has new methods for feeds. | Add them to your own implementations. |
| An adopted cluster gets another `logId` than -1. Stored ids remain valid in requests. | Do not compare the values yourself. |
| During a restore, a client with TLS and without `admin` access gets `UNAVAILABLE` instead of `INVALID_REQUEST`. | Repeat the call after the restore. |

## From 0.2.0

| Change | What to do |
|---|---|
| After a stop of the whole cluster, clean or not, a group waits for all of its members, and for all but F spare layout nodes. | If one does not return, run the `declare-lost` that `status` prints. |
| Each commit waits for two fsyncs in a row, and a record takes 4 more bytes of a reader's memory. | Check the latency and the readers' memory. |
| A data directory belongs to one log, and a backup to one log. | To create a cluster anew, empty every data directory, also those of spares, and back up into a new directory. |
| New data directories have mode 700. | Run `chmod 700` on existing ones, and on backups that 0.1.0 began. |
| `status` is not healthy while nodes run with different cluster files. | Run `reload` before `restart`. |
| `status` is not healthy while a link between roles is cut, also one to a spare, and `restart` then waits. | Let all nodes reach each other. |
| `reload` refuses a new `http_address`, `http_listen_address` or `data_directory` of a running node, instead of ignoring it. | Stop that node first. |
| `reload` refuses to omit a former replica, even a dead one, until its successors are repaired. | Repeat it after the repair. |
| A key or an option's value that starts with `-`, and `--help` after a parameter, exit with 2. | [Write `--` or `=`](../../docs/cli.md#records) before such a key or value. |
| A second `restore` takes over a running or interrupted one. | Start only one at a time. |
| After a restart of most layout servers, trims and `checkpoint` wait up to 15 s for backups. | Allow for that in timeouts. |
| A node with fewer than 4,096 file descriptors skips the warm-up. | Raise the limit. |
| Only new authorities have the key identifier that strict verifiers such as Python 3.13 need. Existing ones and their certificates are valid only from a day before their issue. | [Replace the authority](../../docs/security.md#issuing-and-rotating). |
| A command exits with 3 for an unknown outcome, an `import` with a failed commit or an incomplete `log verify`, and with 4 for lost output. | Treat every code but 0 as a failure, or [tell them apart](../../docs/cli.md). |
| `checkpoint` lists the storage nodes that do not confirm the trim, and exits with 3 if one is a replica. | Give it a route to the storage nodes. |
| The `credentials` commands refuse an outdated `authority.pem` or `ca.crt`. `local start` with other counts no longer replaces a missing `authority.pem`. | Use the `ca.crt` of a node, and the `authority.pem` that the last `add-authority` wrote. |
| A continuous backup that has a generation waits for its cluster at its start, instead of exiting. | Alert on the age of the newest `manifest`. |
| `bench --json` prints `null` for usage that it could not measure. | Accept `null`. |
| Transaction ids have 82 characters instead of 66, and that of a repeat can [join several](../../docs/client.md#idempotency-keys). Earlier ones stay valid. | Widen any column that stores them. |
| `withPrefix` and `withRange` intersect. | Start from `ofPartition` to discard one. |
| `client.deleteRange` with a limit is one transaction. | Keep the limit within 20,000, or use a range. |
| An asynchronous function or page handler fails at the timeout. | Raise the timeout. |
| A call with an idempotency key that commits nothing commits a fence, which makes its answer final and leaves the key unused. | Give pure reads no key: a fence is a commit, and fails while the disks refuse deletes. |
| After the deadline, a call with an idempotency key fails with `TIMEOUT` in place of its function's result or exception, in every read mode: without the fence, that answer is not final. | Repeat the call, or raise the timeout. |
| A Java function that neither reads nor writes needs a round trip for its position, unless it is `STALE`. So it fails with `TIMEOUT` after the deadline or in an outage. | Use `STALE` if the position need not be current. |
| The `OutcomeUnknownException` of a repeat can carry the id of the earlier commit. A repeat that cannot read its key throws one too. | Do not expect a new id from each call. |
| A failed asynchronous `deleteRange` fails its transaction, unless a handler of the failure itself makes the next call or completes the function. | Handle it in that stage, or give the deletion a limit. |
| `client.deleteRange` fails, and a Python commit can raise `OutcomeUnknownError`, if the cluster is restored meanwhile. | Repeat the deletion, and the commit with its idempotency key. |
| During a restore, a call with an idempotency key waits until its timeout. In a cluster that was created anew without a restore, a client's repeat of its own unknown commit stays unknown. | Repeat the former, and use a new client for the latter. |
| In a lasting overload or a full store, a Python commit or deletion can raise `OutcomeUnknownError`. | Resolve it, or repeat it with its idempotency key. |
| `ChangePage` and `IdempotencyKey` have a fourth component, and `AsyncSealstoreClient` and `AsyncTransaction` have new methods. | Adapt record patterns, and your own implementations of the interfaces. |
| The test kit gives each test its own store from an instance field, also with `@TestInstance(PER_CLASS)`. | Make the field static to share a store, or to use it in `@BeforeAll`. |
| An attempt of over 2 s can reserve its reads, and writers of those keys then wait for it. | Read through `getSnapshotView()` if it need not conflict. |
| A new client's first read, and a gateway's first reads after a pause, need a working log, even if they are `STALE`. A new HTTP connection can reach such a client. | Keep clients and HTTP connections in use if they must read during an outage. |
| A minimum position whose commit a restore has omitted fails with `INVALID_REQUEST`. | After a restore, discard stored positions above the `restoredPosition` that it prints. |
| The booking example and `purchaseSeats` write their refusals, and their earlier code misreads those. | Update every server that uses a copy of them at once. |
| An HTTP request without a response can still apply later. | Send [`transactionId`, or `throughPosition` with `logId`](../../docs/http-api.md#lost-responses). |
| An HTTP request has at most 100 headers, and many concurrent deletions get 503. | Retry, or lower `limit`. |
| Python refuses plain text to other than loopback addresses. | Use credentials, or pass `allow_insecure=True`. |

## From 0.1.0

| Change | What to do |
|---|---|
| The Java client has private copies of Jackson and Netty. | Declare them if the application used them through the client. |
| The client is a module that exports neither `LogInspector` nor the cluster file's classes. | On the module path, use `sealstore log read` and `log verify`. |
| `ClientConfig` is no record and lacks `preferredGatewayId()` and `isInsecureAllowed()`. `Limits.MAX_COUNTER_COUNT` is gone. `TransactionOptions.idempotencyKey()` returns an `IdempotencyKey`. The constructors of `TransactionResult` and `CommittedTransaction` take the retries and the commit time. | Adapt code that uses them. |
| A passed deadline has the reason `TIMEOUT` (HTTP: `unavailable`), never `CONFLICT`, `SNAPSHOT_TOO_OLD` or `OVERLOADED`. | Find the cause in `getRetries()`. |
| A conditional or HTTP commit that repeats an idempotency key with other writes fails with `IDEMPOTENCY_KEY_REUSED`. | Pass a fingerprint if your retries compute their writes again. |
| The function of a repeated idempotency key runs up to its first read. | Keep side effects out of it. |
| An `OPTIMISTIC` function can see an older snapshot, that of its client's last commit, before it runs again. | Use `BARRIER` if it must not. |
| After a restore, positions exceed 2^53, and the feed refuses position 0. `--json` prints integers above 2^53 as strings. | Accept strings, and start the feed at a scan's position. |
| A gateway serves at most 256 HTTP feed subscribers. | Spread them over gateways, or let a few distribute the changes. |
| `export` also writes the table's counters, with `counter` and `version` as strings, and fails for an empty table. | Pass `--records` or `--allow-empty`. |
| Exports and backups are readable only by their owner. | Copy them as that user. |
| Readers on one host divide its memory. | `-Dsealstore.readerMemoryLimitMiB` restores an earlier limit. |
| The gateway's redirect and queue delay metrics are gone, as are the counts of checkpoint restarts and reused chunks. | Use `sealstore_gateway_weight` and `sealstore_gateway_probe_latency_microseconds`. |
| `fullyReplicated` waits until a restarted replica has [verified](../../docs/formats.md#verification) its log. | Raise `--timeout` of `restart` and `status --wait` for a large log. |
| A new process [warms up](../../docs/contention-and-overload.md#the-opening-second). It serves at once, but `/ready` can fail for 45 s. | Allow for that in deployments, or set `SEALSTORE_WARM_UP=false`. |
| Nodes of a cluster on several hosts run at niceness 15. | Keep other busy programs [off their machines](../../docs/configuration.md#cpu). |
