# python-failed-put-drops-expiry

**Found by** an independent tester (a model) of the clients.

**How it showed.** A function put a hold with a time to live, and caught the `TypeError` of a second `put` of that key. The first value committed, and never expired.

**Cause.** `Transaction.put` stored the expiry before it converted the value.

**Fix.** It converts first. The transaction's other writes change one field each.

**Cost.** None.

**Test.** `test_keeps_expiry_after_failed_put`.
