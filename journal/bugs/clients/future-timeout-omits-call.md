# future-timeout-omits-call

**Found by** an independent tester (a model) of the clients, in Java.

**Symptom.** Calls A and B of one client overlap with one idempotency key while replies are lost, and only B applies. The application completes B's future, as `orTimeout` does.
The id of a failed repeat of A then omits B, and resolves to "not applied" for a sold seat.

**Cause.** The fix of [joined-id-omits-running-call](../requests/joined-id-omits-running-call.md) is incomplete. `Repeat.registerCall` ends the registration when the caller's future completes, although the commit is still running.

**Open.** No fix was attempted, because no time was left to test one. A timeout in `TransactionOptions` instead of `orTimeout` avoids it.

**Test,** expected to fail. `SharedThreadRepeatScenarioTest.resolvesCallWhoseFutureHasTimedOutByIdOfRepeat`.

**Since 0.4.0** the mechanism is [replaced](../../decisions/request-identity.md), and these tests are no longer expected to fail.

**Ended by** key ids and the limit of a repeat, which the log decides. See [the decision](../../decisions/request-identity.md).
