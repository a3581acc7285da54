# user-recipe-reports-unsold-seats-as-sold

**Found by** an independent tester (a model), on real processes.

**Symptom.** With one order id in two sections, the manual's `purchaseSeats` returned `SOLD` for both and sold one. After `HOLD_EXPIRED`, a renewed hold blocked its seats but could not be bought.

**Cause.** The order record, its deadline and its key named only the order id, and nothing compared the seats.

**Fix.** The order and its deadline have the section as their sort key, and an existing order is compared. A hold of further or expired seats writes a new deadline. The key's name includes the deadline and the seats, and the purchase reads that deadline, so a delayed call of an earlier hold cannot buy the new one.

**Cost.** Two more reads in a purchase, and one in a hold.

**Tests.** `DataModellingTest`, which runs the manual's code.
