# The Python client sent plain text to any address

**Reports.** client-python-insecure-address. Found by an independent tester (a model) of the clients.

**Symptom.** `Client("http://192.0.2.1:7401")` committed without encryption or authentication, where the command line demands
`--insecure`.

**Cause.** The client compared the URL's scheme with its credentials, and had no counterpart of `ClientConfig.checkLoopback`.

**Fix.** Without credentials, every URL must resolve to loopback addresses only, unless the caller passes `allow_insecure=True`.

**Cost.** A program that uses a remote cluster without TLS must add that argument.

**Tests.** `test_accepts_other_than_loopback_addresses_only_with_allow_insecure` in `python/tests/test_gateways.py`.
