# Details that left the pages for application developers

## Problem

The pages for application developers had 13,600 words. They stated expiry and the outcomes of idempotency keys in three or four pages each, and had table cells of over 100 words.
Many sentences gave thresholds that a caller can neither observe nor change.

## Decision

`client.md` defines expiry and idempotency keys, and the pages of HTTP, Python and TypeScript state only their differences. The limits of the promises are sections instead of table cells, so that other pages can link to one.
The HTTP page's rules for lost responses are sorted by the kind of request.

Cutting each page by a third was rejected. The code blocks are tested programs, and nearly all of the remaining prose is a limit, a promise or an error code.
The rules of keys with a lifetime are the largest special case, and can leave the manual only with that feature.

## The details, as of 0.4.0

**Java client**

- A first `OPTIMISTIC` attempt that reads only what the client's last commit wrote runs on those values, within 1 s, 8 KiB and 256 commits of its thread.
  It does not with `MaxAttemptCount` or an idempotency key with a lifetime. With a deadline, it reads only the key.
- If a transaction of at most 16 KiB writes every key that it reads, a conflict returns their new values. Once the call has passed a barrier, those can be the values right after the write that it lost to,
  although later writes exist. So a fast function that finds its seat taken reserves nothing.
- `client.deleteRange` throws `OutcomeUnknownException` only if that transaction is the whole deletion. Its timing is from `scripts/benchmark features`, beside 40M records, on a build of 0.2.0.
- A read that would return a record that expired over 1 s before its call first waits for log time to advance. No read waits for a purge.
- For a transaction's own put, `expiryTime()` is an estimate which, if passed unchanged, stands for its time to live.
- A call with a lifetime that is refused or writes nothing first commits a fence, which aborts the earlier calls. A fence is a delete, so a full store admits it whenever it admits deletes. A `read-only` client only looks the key up.
- The clients of one thread remember 40 MiB of requests with an unknown outcome, which is about 75,000 without stored results.
- A client thread migrates at most 32 connections at a time, because each TLS handshake occupies it for about 1 ms.
- The last addresses of a name are used while its resolution is slow or fails.

**Contention and overload**

- A transaction starves when it has lost 12 attempts, 4 that ran for half a second together, or a quarter of its timeout (in one attempt, or since its start if it has lost two).
  So does one with one attempt left, or one that loses a key for which its client has just queued.
- The readers of a price list that is written often lose attempts until they starve, and then wait for two reservations.
- Under overload, clients refuse the excess without sending it, and `sealstore_gateway_refusals_total` includes that. Purges skip the queue of slow appends.

**HTTP, Python and the feed**

- The `retryToken` is opaque, and also keeps reads of a previous log from deciding a commit. The cluster looks up the versions and expiry times of a `readSet` itself.
- The OpenAPI type `Bytes` is any JSON value to a generator.
- After 3 s without an answer, the Python client probes all gateways and takes the first that answers. That time doubles whenever a call returns to a gateway that was unresponsive.
  `delete_idempotency_keys` leaves such a gateway only after half of its timeout.
- After a lost reply, the count of a Python deletion includes what others have deleted meanwhile. Behind a proxy that repeats requests, it can be too low. A refusal for capacity raises `OutcomeUnknownError`.
- A reader's verdict history takes 160 bytes per entry with an abort or a counter update, plus 72 per abort and 8 per update.
- A commit of over 512 KiB is a feed page of its own. It delays the feed by one round trip to storage per 512 KiB, or by 10 ms per 128 KiB if that is less.
- The time until a named feed's space ends is computed from the rate of the last five minutes. Its retention counts in log time.

**Guarantees**

- Copies of disks from before the upgrade to 0.4.0 lack the key that signs witnesses, which is why a rollback to them does not stop the cluster.
- Clocks that jump ahead look like downtime or idle time, and so does the correction of clocks that were behind. With one storage node down, "one clock is ahead" and "the others are behind" give the same readings.
- A bit can flip after any check, so checksums and parity bits cannot replace ECC memory.
