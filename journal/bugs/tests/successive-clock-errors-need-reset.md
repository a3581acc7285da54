# successive-clock-errors-need-reset

**Found by** a developer (a model), in `RandomRunTest`. It was a gap of the simulator, not a bug of log time.

**Symptom.** On `18da4e34`, `scripts/simulate --seed 240` ends with log time 79 s ahead of all clocks, so `status` keeps a problem and the run fails its liveness. On `2ee1a7b4` that seed has another schedule, and passes.

**Cause.** Three wrong readings fell into one window at f = 2, which is outside the promise. One `WALL_CLOCK_SUCCESSION` fault with an error of +145,312 ms did it; the first guess, overlapping faults, was wrong. From `--trace`:

| Time (s) | Event |
|---|---|
| 2.998 | The fault starts on node-0 and node-2, and ends there 120 ms later. |
| 3.068 | The gateway node-3 starts a round. |
| 3.069 | node-0 and node-2 read 148.381 s. Their replies are held. |
| 3.279 | node-1 gets the same error, and reads 148.591 s. |
| 3.280 | All three replies have arrived, 212 ms after the round's start and so within the window of 250 ms. The third highest reading is 148.381 s. |
| 3.346 | Log time becomes 148.381 s. This is its only advance beyond the true time, and `ClockOracle` allows it. |

The run times out at 69.1 s, which leaves the 79 s.
The fault pauses for 150 to 700 ms between its two errors, so it sometimes exceeds the promise. But `ClockFaults` sends `reset-time`, the remedy that `status` names, only after a jump of all clocks. A lead that outlasts the timeout of 60 s then fails the run.

**Fix.** The repair in `jumpClocksInSuccession` also starts `resetLogTimeWhileAhead`, which sends `reset-time` only while log time is ahead of the true time. With that, seed 240 passes on `18da4e34`.

**It is as strict.** `ClockOracle.checkLogTime` still fails a run at any lead that the readings of one window do not justify, before a reset can follow. No limit or seed has changed.
