# Modelling transactions and checkpoints

Rules 8-11 had never been model checked, and two refinements were new: eviction of whole generations, with lookups that
skip old generations, and fuzzy checkpoints per shard. The models were written before the Java. Times below come from a
shared, busy machine; state counts are exact.

## What the design lacked

The first four gaps were noticed by reasoning while the handlers were being written, not by a search. Each became a
mutant, so the original wording has a counterexample and the corrected rule passes.

1. **The client table cannot be bounded by the snapshot.** Rule 9 skipped generations at or below the record's
   snapshot, and answered `UNKNOWN` for a snapshot below the evicted position. That is sound only if every copy of a
   record lands above the snapshot of every other copy. A conditional transaction breaks this, because each gateway
   reads at its own snapshot: the first copy commits at position 1, a second gateway reads at 1, and its copy skips the
   generation that holds the row. It is then decided again (`MUTANT_RULE_9_ORIGIN_FROM_GATEWAY`). The expected violation
   was a double commit; the search first found a committed transaction that is reported as aborted.
   Options, all reasoned:
   - Never skip generations. The eviction test has the same flaw, so this only makes the bug rarer.
   - Use the client's position as the snapshot of resubmissions only. The delayed *original* can still arrive last.
   - Use the client's position as the snapshot of every copy. Correct, but an idle client's position is old, so its
     conditional writes would conflict with writes that the gateway has already seen.
   - A second field, `originPosition`, fixed by the client. Chosen; it costs one position per record.
2. **The position in a filter refusal is not a log position.** It is granted, but a failover can discard it and grant
   the offset again. A client that adopts it as the origin of a blind write can see that write land at or below its
   own origin, and a copy then applies twice (`MUTANT_RULE_9_ORIGIN_FROM_REFUSAL`, after about 620,000 states, the
   longest search of any transaction mutant). A retry that waits for it on an idle log waits forever
   (`MUTANT_RULE_9_PREFERRED_POSITION_WITHOUT_TIMEOUT`). It is now only a preference, with a timeout.
3. **A gateway's second append is a resubmission.** A seal can keep an entry whose marker was not durable, so `Filled`
   proves nothing. The filter must pass the second append, or it refuses the record for conflicting with itself
   (`MUTANT_RULE_9_GATEWAY_RESUBMISSION_UNMARKED`), and a late refusal of the first request must be dropped
   (`MUTANT_RULE_9_REFUSAL_FINAL_AFTER_GATEWAY_RESUBMISSION`).
4. **The latest manifest is not the best checkpoint.** A slow replica can complete a checkpoint whose start another
   replica's checkpoint has already allowed to be trimmed. A reader that picks it restores forever
   (`MUTANT_RULE_11_RESTORE_LATEST_MANIFEST`). Restore picks the highest start.

With `originPosition`, skipping generations is sound for the client table: every row of the same or a later sequence was
written by a record sent after that position was released. Fuzzy checkpoints passed unchanged, also from two shards
with different starts, because a verdict depends on the tables alone and a payload is a blind overwrite.

## A mutant that survived

`MUTANT_RULE_9_ABORT_HAS_NO_ROW`, which records only commits in the client table, passed all 334,505 states. With point
reads and version comparisons an abort is permanent: a later copy sees the same conflicting write. The row matters only
when the cause can disappear, so the model gained a counter that another client raises (`WITH_COUNTER`), and the mutant
now fails. The same holds, by reasoning, for a condition that a key is absent.

## Size

The verdict model keeps no log, only the tables and each key's last write, so histories merge: five records over three
keys and a counter, with every snapshot, read set and range, are 237,938 states. Six records did not finish in 175 s; the
cost is the transitions, since each state has thousands of possible next records. The models with lagging readers must
keep the log, so they use three or four kinds of record. The read model at four positions was stopped at 38 million
states and 8.8 GB; without version discarding, which three positions cover, it has 3.6 million.

The protocol's inlines are in include files and the nondeterminism is in the `*_model.pml` drivers, so that another
driver can feed the same inlines a recorded trace.

Two SPIN traps cost time: an inline argument that contains a conditional expression gave a misleading syntax error, and
a formal parameter named `table` was rejected because an actual argument contained that text.
