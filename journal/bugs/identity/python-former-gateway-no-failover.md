# A Python client stayed at a node that was no longer a gateway

**Reports.** python-former-gateway-no-failover. Found by an independent tester (a model) of the Python client and the HTTP API.

**Symptom.** After one of two nodes lost its gateway role, half of the clients failed every call with `not_found`.

**Cause.** Every node serves HTTP, and the client moved to the next URL only after `overloaded`, `unavailable` or a lost reply.

**Fix.** After `not_found`, `foreign_origin` or `permission_denied`, which depend on the node, the client tries the next URL, and
raises the refusal only if all give one.

**Cost.** A call that lacks access sends a request to every gateway, and ends with a timeout instead while one of them is down.

**Tests.** `test_leaves_node_that_refuses_the_api_unless_all_do` in `python/tests/test_gateways.py`.
