# reader-outage-exhausts-retry-budget

**Found by** an independent tester (a model), as a lead without a script.

**Symptom.** After a pause of the readers for 5 to 6.5 s, some calls failed with `OVERLOADED`, "the retry budget is exhausted". An outage should only delay them (J32), as in 0.2.0.

**Cause.** A session runs few reads at once, 8 if it is new, and refused as `OVERLOADED` each that had waited for 2 s behind them, also in an outage. A client retries only 20 such refusals.

**Fix.** If no reader answered the session for 1 s of that wait, the refusal is `UNAVAILABLE`, which the client retries until its deadline. It was not run on real processes.

**Test.** `BusyClientScenarioTest.refusesNothingAfterOutageOfReaders`.
