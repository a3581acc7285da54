# untraced-refusals

**Found in** the project's own records ([hot records](../../decisions/hot-records.md), [reader selection](../../decisions/reader-selection.md)).

**Symptom.** Two single runs without a fault refused 30,000 and 895 transactions per second. They were not repeated, and their cause is unknown.

**One possible cause.** `Throttle` sized the window of an overload by the lowest delay that it had ever seen, also from another gateway. If the round trip has
grown from 1 to 50 ms, the window is too small for the rate that the gateway serves, and the client refuses work that the gateway could do.

**Fix.** The minimum is reset at a change of gateway, and replaced by that of each 10 s without an overload notice. It must not expire
during an overload, whose delays all include a queue. Whether this was the cause of the two runs is unknown.

**Tests.** `ThrottleTest.sizesWindowByRoundTripThatHasGrown` and `sizesWindowByRoundTripOfNewGateway`. `takesNoQueueingDelayOfLongOverloadForRoundTrip` guards against the wrong fix.
