# turn-recipe-conflicts-with-purchases

**Found by** an independent tester (a model) of the clients.

**Symptom.** Eight threads ran the recipe "Best available seats", each followed by `purchaseSeats`. Without any fault, 65 of 400 holds failed with `CONFLICT`, and none without the purchases.

**Cause.** The recipe allowed three attempts, and relied on the reservation of the last. `purchaseSeats` has `HIGH` priority, so it passes that reservation and aborts the attempt. The benchmark of the recipe has no purchases.

**Fix.** The recipe has no attempt limit, and the page says when one is safe. On real processes, the tester's script then had 400 of 400 holds in both runs, against 291 with the limit.
`HIGH` priority also gave the tester 400. It was not chosen, because holds would then compete with purchases in an overload, and a long queue would no longer refuse them early.

**Cost.** A buyer can lose more attempts before its turn. The two runs took 15 and 11 s for 400 sales, and the former recipe 9 s for 291, on a busy machine.

**Test.** `BestAvailableRecipeScenarioTest` shows the `CONFLICT` of the former recipe, and that every buyer gets a seat with the new one.
