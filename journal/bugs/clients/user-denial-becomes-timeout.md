# user-denial-becomes-timeout

**Found by** an independent tester (a model), on real processes.

**Symptom.** While one listed gateway was down, Python and TypeScript reported a denial as a timeout or an unknown outcome.

**Cause.** A denial counted only if all gateways gave it in one pass.

**Fix.** It stands once every other gateway has refused the request or could not be reached. `not_found` and `foreign_origin` are still retried, because they say nothing about the gateway that is down.

**Cost.** None.

**Tests.** `test_reports_denial_while_other_gateway_is_down`, and one in `faults.test.mjs`.
