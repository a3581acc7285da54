# A window for the clock readings of a round

## Problem

"At most f wrong clocks" was counted per round, and a round could last for seconds. So [two clocks that were wrong one after another](../bugs/time/order-old-clock-reading-expires-holds.md) put log time an hour ahead.

## Decision

Readings establish a time only if they arrive within 250 ms of their round's first request. That is above nearly every link's round trip, and above the hedge (10 ms) plus the wait for a third clock (200 ms).

A slower round is compared with the last round that met the window, extended by the gateway's monotonic clock. If the two contradict each other, the round is repeated with a new id.
Otherwise it gets the wider bounds of both. So `passed` never exceeds what the round itself read, and no age is added to a reading that log time uses.

If every round is slow, a new gateway has no such round, and a step of all clocks leaves it with a wrong one. Three consecutive rounds with the same bounds then count.
That is a compromise: the stated window is then a round. An error that exceeds a round's duration passes only if the wrong clock changes within each of the three.

The window and the comparison both trust the gateway's monotonic clock. If that is wrong too, the old guarantee remains: at most f wrong clocks during the round (`clock-window-limit-stopped-gateway-clock`).

## Options

| Option | Why not |
|---|---|
| Replace a replica's reading by its later one | The replica can fall silent. |
| Bound only the times of the requests | A request that waits in a cut connection is read late (`rule13_window_bounds_only_requests`). |
| Discard every slow round | On a saturated link all rounds take seconds, so nothing would commit. Not run. |
| Let two slow rounds confirm each other | The wrong clock can change in both (`rule13_late_round_becomes_reference`). Three are the last resort. |
| Compare with the gateway's wall clock until a round has met the window | Built first. A tester showed [an outage](../bugs/time/time-slow-link-clock-step-stops-gateway.md) and [an early expiry](../bugs/time/time-new-gateway-clock-expires-holds.md) with it. |
| After a step, keep bounds that enclose the old and the new time | Expiry would be late by the step for as long as the link is slow, and a new gateway would have no time at all. |
| Use a contradicting round with wide bounds | A hold that is written then is late by the error, although a repeat would find the true time. |
| Let replicas report how long their clocks have been steady | It needs a new message, and a suspended host cannot know. |
