# java-other-client-forgets-unknown-commit

**Found by** an independent tester (a model) of the core.

**Symptom.** Client X kept repeating a payment whose outcome was unknown. Client Y of the same pool thread sent the same key and got `DUPLICATE`. X's next repeat, after the key had expired, paid again.

**Cause.** The unresolved commits belong to the thread, and an answer to any of its clients removed them.

**Fix.** A commit lists the clients that were told that it is unknown, and stays open for each until it has an answer (`UnknownCommit.isOpenFor`).
A table per client was rejected: a repeat on another client of the thread would no longer resolve the commit. Keeping it open for all would make Y's later reuse of the expired key a duplicate.

**Cost.** About 70 bytes per unresolved commit.

**Tests.** In `SharedThreadRepeatScenarioTest`: `remembersCommitAfterAnswerToOtherClient` and `reusesExpiredKeyInClientThatHasItsAnswer`.
