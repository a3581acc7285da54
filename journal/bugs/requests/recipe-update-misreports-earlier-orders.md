# recipe-update-misreports-earlier-orders

**Found by** an independent tester (a model), with the recipes of 2b3a38ff and f0b30eea as printed, on one cluster.

**Symptom.** The repeat of an order that one recipe had sold got `HOLD_EXPIRED` from the other, and so did the purchase of a live hold. The former `listRecentOrders` threw at a new index record.

**Cause.** `order` and `order-deadline` gained the section as their sort key, and `customer-order` has another value. The changelog only said "Update your copy".

**Fix.** The upgrade step now says to switch all servers between two events, or to migrate those tables (204bfd68). No product code is involved, so it has no test.
