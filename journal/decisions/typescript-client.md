# The TypeScript client

It follows the Python client, because the gateway decides the retries. These choices differ, and were made by reasoning alone.

| Question | Choice | Alternative |
|---|---|---|
| Idempotency keys | Only with a deadline, which the log decides | Keys with a lifetime need a history of unknown calls in the client: 218 lines in Python, and the source of several double payments. |
| HTTP | `node:http`, so the package has no dependency | `fetch` takes client certificates only through `undici`, and does not say whether a failed request was sent. |
| Concurrent reads of a transaction | They run in turn | Only the first would have to wait for its snapshot, but each reply also renews the retry token. `getAll` is the fast form. |
| Events of the feed | Split at line feeds, in ten lines | `EventSource` gives up after an error status and cannot change the gateway. `node:readline` does not pause its input for a slow consumer. |
| Tests | They import the packed archive | Importing the sources would miss a wrong `exports` or a missing file. |

The first version passed its own tests at once, and an [independent trial](../measurements/access-and-typescript-trial.md) still lost an update: it had been written for callers who await every call and never change a key.

The history checker does not drive it yet, and the three clients have no common suite.
