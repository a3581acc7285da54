# slow-gateway-weight-undershoots

**Found in** the project's own records: a simulator test that passes with its seed was run with others.

**How it showed.** One gateway has all clients, and an empty one that is no faster returns. The first should give up half of its clients.
`SlowGatewayScenarioTest.givesOnlyHalfOfItsClientsToEmptyGatewayThatIsNoFaster` failed for 15 of 60 seeds. With seed 3 the weight fell to 30, where 50 is the limit.
`balancesLatencyWithoutOscillation` failed for 2 of 40 at a utilization of 0.85, and `leavesStarvedGatewayUntilItRecovers` for 6 of 24.

| Cause | Fix | Effect |
|---|---|---|
| A weight excludes a random share of all clients, so the gateway sent its own away while the other's waited 3 to 6 s to return. If the first steps happened to move few, they doubled. | A client selects its gateway anew whenever the weight of the current one falls. After another gateway's return the first step is to 99, which moves little more than that gateway's clients, and it is measured after 2 s. | No failure in 48 seeds |
| At 97% of the capacity the others have room for 1.5 clients each, and a step of 10 moved 5 to 9 | Steps of 5, also upwards once a raise has been taken back | 2 to 26 migrations in 30 s instead of 2 to 81, in 40 seeds |
| A starved process answers some probes at once. After two of them the first step was a small one. | Severity follows the mean evidence of about ten samples | With the next fix, 3% of 400 seeds miss the 3 s |
| A client needed three requests to leave: one for the weight, one for the ping, and one to the new gateway | It pings when it gets the weight | About 200 ms |
| | A weight that is at least halved is sent to all clients at once | 200 ms; 2% of the seeds |
| The sum of the evidence varies widely for a starved process | The part of a ratio above 5 counts eleven times instead of seven, up to 9 instead of 12, so one sample counts about as much as before | 0.5% of the seeds; no false step in 24 noisy runs |

**What failed.** Two earlier changes of `LatencyWeight` alone each broke `leavesSlowGatewayForEmptyOneInSteps`. None could have sufficed: a weight of
exactly 50 leaves 8 to 11 of 20 clients with a probability of only 0.62.

**What remains.** Thresholds and probe times are random, so no bound holds for every seed. With 2 of 400 seeds the last client left the starved gateway after 3.0 and 3.2 s; the median is 2.0 s.
The one such seed among 700 on a later commit was traced. The process runs for 1 ms of every 30, so a probe takes 1 to 60 ms by chance. The first 18 had a geometric mean of 4.9 times the reference, where about 7 is usual, and the first
step came after 2.1 s instead of 0.9. O9 promises under 1 s only from twelve times on, so neither the gateway nor the promise is wrong. Only more probes would narrow the spread. The test keeps its limit and seed.
A run of 6,000 seeds confirmed that cause: 5 missed the 3 s, each by at most 30 ms, at the end of a continuous distribution (67 from 2.6 s, 43 from 2.8 s). In all five the reference was steady at about 0.9 ms and the first step came after 2.0 to 2.4 s,
because many probes took under 14 ms, where one adds at most 2 to the evidence instead of 8.

**Cost.** The clients of a returned gateway make their handshakes at once if the gateway that they use is slow.

**Test.** `SlowGatewayScenarioTest.givesOnlyHalfOfItsClientsToEmptyGatewayWithEverySeed` runs 48 seeds.
