# java-payment-repeat-not-held, client-purchase-limit-not-final

**Found by** independent testers (models) of the clients.

**Symptom.** After an unknown outcome, the booking example's repeat of a payment answered `NOT_HELD`, and the manual's `purchaseSeats` answered `LIMIT_EXCEEDED`.
Then the first commit arrived and sold the seats, for which no card was ever captured.

**Cause.** Only the log ends an unknown outcome: by a cancellation, or by a write of something that the first commit has read. Both repeats wrote nothing. The hold had expired by a
clock, and the counter's bound is checked only when a commit arrives.

**Fix.** Both put their refusal into a record that every attempt reads. Deleting an absent record would not do, because it leaves no tombstone for a refresh to find.

My first version of the recipe put the refusal into the order's record, which a server with the former code reads as `SOLD`. It now has a table of its own, and the refusal
also deletes the holds, which aborts a commit of the former code too.

The same mistake was in two more places:

- The example's `holdSeats`, if the first server's clock was ahead. It writes its refusal too.
- The manual offered an idempotency key in place of `resolveOutcome`, but a repeat that fails or writes nothing leaves the key unused. The client now remembers
  the unknown commits of each key, and a repeat cancels them before it starts.

**A repeat in another process** lacks the transaction id. I first concluded that it could stop the first commit only by using up the key, which the manual excludes. That was wrong:
the first commit depends on the *version* of the key's record, and a version can change while the key stays unused. So a call with a key that commits nothing now first puts a
fence, a record of one byte that every client reads as an unused key (`IdempotencyFence`). The fence is conditional, so it never replaces the record of a commit.

| Option | Why not |
|---|---|
| Delete the absent record | It leaves no tombstone, and a conditional commit is compared only when it arrives. |
| A fence that expires at once, and an `UnchangedRange` condition since the origin | It needs no memory, but adds a range read to every conditional commit with a key, and fails when a reader's snapshots are discarded. Not built. |
| A fixed number of fences that keys share | The refusals of a sold-out sale would abort unrelated commits. |

That record caused four more bugs, so the fence is now [a delete that leaves a tombstone](fence-removed-before-lifetime.md), a combination of the first two options.

**What cannot be final.** A repeat that times out or is refused for capacity cannot write. It does not know that it is a repeat, and has no id to report as unknown. It says to try again.

**Cost.** A refusal is a commit. A conditional commit that meets a fence needs a second round trip. In the example and the recipe, a refused order id or payment id stays refused.

**Tests.** `RepeatScenarioTest`, `LateCommitTest`, `DataModellingTest`, in `RepeatTest` the last two, and `idempotency_model.pml`.
