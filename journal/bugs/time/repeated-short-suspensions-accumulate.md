# repeated-short-suspensions-accumulate

**Found by** an independent tester (a model) of the core.

**How it showed.** With one layout server down, three of the other four hosts were suspended 8 times for 0.8 s, 1 s apart. A hold of 10 s then lived 3.7 s.

**Cause.** `SuspensionDetector` compared each reply with the previous one, so its allowance of 1 s applied to each suspension.

**Fix.** It compares with the reply since which the other node's run time has gained most on 1.1 times the local clock.

**What remains.** Suspensions of under a tenth of the time look like drift: [joint-suspension-undetected](joint-suspension-undetected.md).

**Cost.** A monotonic clock that runs over 10 % faster than another causes repeated false detections. Each costs one round of clock readings. While a layout server is down and the other two disagree, expiry is then late.

**Tests.** `JointSuspensionScenarioTest.keepsTimeToLiveAfterRepeatedShortSuspensions`, and the searches `clock-repeated-suspension` and `rule13_last_reply_as_baseline`.
