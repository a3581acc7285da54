# overload-starts-slowly

**Found by** a developer (a model), with `scripts/benchmark load overload`. It is open, and has no test, because the simulator does not show it.

**Symptom.** Since gateways queue the backlog of a slowdown, the first second of a fourfold overload has fewer commits and a higher p99. Later seconds are as before.

**Cause.** Not found. [The decision](../../decisions/refusals-below-capacity.md#the-cost-at-four-times-the-capacity) has the runs and the candidates.
