# Two forced promotions after an incomplete switchover

**Found by** an independent tester (a model), as the rest of [a related bug](standby-forced-primary-returns-without-lease.md). Fixed by a developer (a model).

**Symptom.** Both clusters stopped just after a handover. The successor was promoted by force and stopped again, and then the former primary was promoted by force. The successor returned, and both sold the seat.
In the other order, a client of the earlier promotion deposed the later one.

**Cause.** Only the primary stored the handover. So the successor took its peer for a lost primary, which cannot be promoted, and needed no lease. The terms also did not depend on the order of the promotions.

| Option | Result |
|---|---|
| A lease after every forced promotion | Stops the new primary at its first restart after the loss of a region. |
| Refuse to promote a former primary by force | The pair stays down if the successor is lost after the handover. |
| **The standby stores that it expects a handover, before the primary gets the request** | Chosen. Without that record, its peer cannot have become a standby. |

**Fix.** A forced promotion with that record needs leases, as one of the former primary does. Both add twice the time in seconds to the term, which keeps its parity. Wrong clocks can then depose the later promotion, but never let both commit.

**Wrong guesses.** The first version cleared the record when the successor handed the role back. The model found a second handback after which it had none. The successor, which now asks its peer for the term,
was then deposed by an earlier primary that had restarted without a lease. Such a primary no longer answers.

**Cost.** One more epoch change of the standby in each switchover, which pauses no commit. The record outlasts a switchover that fails. After a later forced promotion, a restart of all layout servers then needs `standby stop`.

**Tests.** In `ReturningPrimaryScenarioTest`, `commitsNothingAtSuccessorThatWasPromotedByForceBeforeFormerPrimary` and `ignoresTermOfEarlierForcedPromotion`. Two others there now reverse the terms with fast clocks. The search `standby-two-failovers` has two mutants.
