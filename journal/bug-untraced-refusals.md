# untraced-refusals

**Open. Found in** the project's own records ([hot records](hot-records.md), [reader selection](reader-selection.md)).

**Symptom.** Two single runs without a fault refused 30,000 and 895 transactions per second. They were not repeated, and their cause is unknown.

**One possible cause.** `Throttle` sizes the window of an overload by the lowest delay that it has ever seen, also from another gateway. If the round trip has
grown from 1 to 50 ms, the window is too small for the rate that the gateway serves, and the client refuses work that the gateway could do.

**Fix.** Resetting the minimum at a change of gateway, and after 10 s without an overload notice, passes `ThrottleTest`. It must not expire
during an overload, whose delays all include a queue.

**Tests.** `ThrottleTest.sizesWindowByRoundTripThatHasGrown` and `sizesWindowByRoundTripOfNewGateway`, expected to fail. `takesNoQueueingDelayOfLongOverloadForRoundTrip` guards against the wrong fix.
