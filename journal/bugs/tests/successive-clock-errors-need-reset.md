# successive-clock-errors-need-reset

**Found by** a developer (a model), in `RandomRunTest`. It is open.

**Symptom.** On `18da4e34`, `scripts/simulate --seed 240` ends with log time 79 s ahead of all clocks, so `status` keeps a problem and the run fails its liveness. On `2ee1a7b4` that seed has another schedule, and passes.

**Probable cause, not traced.** The seed has six `WALL_CLOCK_SUCCESSION` faults, of which several overlap, and no jump of all clocks. No oracle reported a violation, so more than f wrong readings seem to have fallen into one window, which is outside the promise.
`ClockFaults` sends `reset-time` only after a jump of all clocks. If the readings were not in one window, it is a bug of log time instead.
