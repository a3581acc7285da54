# joint-suspension-undetected

**Found by** a developer (a model) who wrote `clock_model.pml` for [the detection of joint suspensions](bug-clock-suspended-host-expires-holds-early.md), and confirmed in the simulator.

**How it showed.** With one layout server down and three of the other four hosts suspended for 5 s, a hold got an expiry time that was 5 s early. The running host had replied within 0.3 s, or long before the commit.

| Cause | Fix |
|---|---|
| The wait of 0.5 s for a silent layout server counted from the last decided round. Two layout servers that differ by over 100 ms decide none, so the wait was over before the suspension. | Without a majority of the sources, it counts from the last round that had one. |
| The run time had to exceed twice the local time since the last reply. A silence as long as the suspension therefore hid it for good. | The factor is 1.1. |

The factor 2 covered the simulator's drift, in which a detection is false. But that only discards the decided round, while a missed one expires holds early.

**What remains.** A suspension of under about 1 s, plus a tenth of the running host's silence, is not noticed. A smaller threshold would not close that: a run time has steps of 100 ms, and the confirmation must tolerate drift.

**Cost.** If monotonic clocks differ by over 10 %, a silence can cause a false detection. Until the layout servers decide a round again, their wider bounds then apply, or none.

**Tests.** `JointSuspensionScenarioTest`. `keepsTimeToLiveAfterSuspensionOfUnderOneSecond` and the search `clock-limit-short-suspension` are expected to fail.
