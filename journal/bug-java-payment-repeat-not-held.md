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

**What remains.** A repeat in another process lacks the transaction id. It could stop the first commit only by using up the key, and the manual promises that a
transaction without writes does not. The manual says which answers are final there, and
`LateCommitTest.keepsRefusalOfRepeatInOtherClient` is expected to fail.

**Cost.** A refusal is a commit. A refused order id or payment id stays refused.

**Tests.** `LateCommitTest`, `DataModellingTest`, and in `RepeatTest` the last two.
