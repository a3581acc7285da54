# slow-sequencer-undetected

**Open. Found in** the project's own records ([slow machines](slow-machines.md)).

**Symptom.** The sequencer and one of the two other candidates have a congested network. The sequencer stays, although the third is fast.

**Cause.** The layout servers compare round trips, which include the observer's own delay. They share the machines of the candidates, so only one of three sees a
difference, and a move needs two.

**Fix.** None was tried. Gateways could be further observers. Letting one server decide would let one faulty server move the sequencer.

**Test.** `SlowSequencerScenarioTest.movesToOnlyMachineWithoutCongestion`, expected to fail.
