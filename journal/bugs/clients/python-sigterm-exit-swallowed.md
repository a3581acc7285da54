# python-sigterm-exit-swallowed

**Found by** an independent tester (a model) of the clients. No release had it.

**Symptom.** A SIGTERM handler called `sys.exit` while a transaction's function ran. One read was outdated, so the function ran again and committed, and the worker never stopped.

**Cause.** An earlier fix validated the reads before every exception but `KeyboardInterrupt`, because a function can call `sys.exit` for what it has read.

**Fix.** Only an `Exception`, and a `SystemExit` of the function itself, are validated. A handler is recognized in the traceback by its argument, the interrupted frame.
Comparing with `signal.getsignal` would miss a handler that resets its signal first, and passing every `SystemExit` would bring the earlier bug back.

**Cost.** A turn that the interrupted call holds ends only with its lease.

**Test.** `test_passes_on_interruption_despite_outdated_read` in `python/tests/test_client.py`.
