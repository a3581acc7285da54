# A Python commit could apply after its caller was told otherwise, or twice

**Reports.** http-python-repeat-not-final, client-python-commit-twice-after-key-deletion, python-commit-applies-twice. Independent
testers (models) of the HTTP API and of the clients found the first two. The project's own records describe the third.

A later tester (a model) of the Python client found python-resend-after-key-lifetime: the reply is lost, and the caller's own key expires before the
client sends again. It has the same cause, and `test_commits_once_if_idempotency_key_is_forgotten_after_lost_reply` shows it.

**Symptom.** A commit waited in a paused gateway, and the client sent it again elsewhere. In the first report, the documented
repeat with the same key said that nothing was written, and the purchase committed when the gateway resumed. In the second,
idempotency keys were deleted during the pause, and an acknowledged addition applied twice. In the third, the pause outlasts the
generated key's lifetime, with the same result.

**Cause.** Each copy of a request was a transaction of its own, and the first stayed valid. Only an idempotency record stood in
its way, which a repeat without writes does not create, and which can be deleted or expire.

**Fix.** `/v1/transaction-id` returns an id before the commit is sent, and `/v1/commit` uses exactly that id and its origin
position. After a lost reply, the client asks `/v1/outcome`, which cancels an undecided commit in the log, and only then sends
again under a new id. Replay never applies a cancelled id: it has a row in the client table, or an origin below the evicted
position. So no delay is too long, and the client generates no keys.

If the lookup fails too, `OutcomeUnknownError` carries the id for `resolve_outcome`. The client also remembers it, and resolves it
before a repeat with the same key. If that commit may have applied, the repeat reports no refusal, only a result or another
unknown outcome.

**Cost.** One more HTTP request for each commit, with a read barrier, and a second barrier if it has a key. The
client needs a gateway of this version.
[Copies of one id](http-previous-id-false-not-committed.md) has the later corrections.

**A repeat in a client without the first call's id** commits a [fence](java-payment-repeat-not-held.md) before it reports that it
wrote nothing. A request can wait unread, so its id tells the gateway how old it is: the origin position now follows a barrier, and an id
passes only a fence at or below it. `test_cancels_commit_with_unknown_outcome_before_repeat_of_client_without_its_id` shows that.

**request-without-identity.** No fix is possible for a request without an id, a key or a log id. Take two runs. In one, a request waits in a proxy while its repeat is refused, and then arrives.
In the other, the first request is lost, and after the refusal the caller sends the same bytes as a new call. The cluster receives the same messages at the same times in both. The released manual
requires that the second commits, because a refusal leaves the key unused. So the first commits too. The same pair of runs exists for a second copy of a limited deletion, and for a deletion that
reaches a new cluster. A closed connection is no evidence, because a proxy keeps its own open. Only a required field could tell the runs apart, and every released HTTP program lacks it.
A gateway could date a request when it reads it, which would stop only those that wait afterwards. That takes a barrier before every commit with a key and makes no answer final, so it was not built.
`RepeatScenarioTest.abortsRequestWithoutIdThatHttpServiceReadsAfterRefusal` shows it, and is expected to fail.

**Tests.** `test_cancels_delayed_commit_with_key_before_it_reports_no_effect`,
`test_cancels_commit_with_unknown_outcome_before_its_repeat`,
`test_commits_once_if_idempotency_keys_are_deleted_before_delayed_commit`, `test_resolves_unknown_outcome_in_another_client` and
`test_reports_no_refusal_to_repeat_of_commit_that_may_have_applied` in `python/tests/test_client.py`. They delay the commit itself
in a proxy. A gateway that is paused before the call now holds only the request for an id.

**Alternatives.** An absolute deadline in the request would make the answer depend on clocks. Sending one id twice needs every
refusal of the second copy to come from the log.

**Ended by** the stored refusal of an HTTP commit with a key, as far as `request-without-identity` is concerned. A copy that arrives after the lifetime of its key is a stated limit. See [the decision](../../decisions/request-identity.md).
