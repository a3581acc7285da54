# The on-sale with expiring holds and idempotent payments

**Problem.** `onsale` used neither expiry nor idempotency keys, so no load test covered the two mechanisms that held most wrong answers.

**Seats disappear.** A seat expires with its hold, so a seat without a record is free. The plain form counts such a seat as lost. Accepting absence in both forms
would have weakened its audit, and separate tables would double the data. Instead an expiring run leaves a marker, and the next plain run recreates the absent seats.

**Abandoned holds.** Remembering each as "held or free" would cost an entry for 30% of the cold visits and check nothing. The audit waits 12 s instead, and then
requires every hold of the run to be gone.

**Early and late.** The generator's monotonic clock bounds a hold's expiry from both sides, without any synchronization: it is at least 10 s after the start of
the attempt that wrote it, and the hold may not be paid for by an attempt that starts 12 s after its acknowledgement. Payments follow their holds at once, so these checks
bite only when a fault delays one.

**Copies.** A second copy after the first one's answer would only read the key. The two copies run concurrently instead, which makes them race in the log. The seats'
conflict check alone would already prevent a second commit, so counting payments proves little. The run also requires that the answers agree: a copy that is refused while the other
applied is a violation. `OnsaleFormTest` plants each of these five anomalies.

## The audit in version 0.5.0

A run checks that no hold expires early, none is paid for or still exists after 12 s, and the copies of a payment commit at most once and agree. A later run without expiring holds first recreates the expired seats.
