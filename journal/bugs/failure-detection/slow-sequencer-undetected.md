# slow-sequencer-undetected

**Open. Found in** the project's own records ([slow machines](../../decisions/slow-machines.md)).

**Symptom.** The sequencer and one of the two other candidates have a congested network. The sequencer stays, although the third is fast.

**Cause.** The layout servers compare round trips, which include the observer's own delay. They share the machines of the candidates, so the fast one sees two equally slow machines, a slow one sees only twice
the latency, and a move needs two votes.

**Attempt.** Each server also compared the sequencer with the standby on its own machine. That round trip hides the machine's own congestion, so the sequencer circled: 23 epochs in two minutes
among three noisy machines, and 37 in an overload. It did not settle on the fast machine either.

**Why it stays a limit.** Commits continue, and the promised hand-over is for a round trip of over three times a standby's, which most servers do not see here. Two slow machines of three also exceed a tolerance of 1, and no member is removed. A remedy needs
latency reports from gateways or replicas on other machines, which is speed work.

**Test.** `SlowSequencerScenarioTest.movesToOnlyMachineWithoutCongestion`, expected to fail.

**Ended** by [the candidates' own measurements](../../decisions/failure-detection-as-one-mechanism.md).
