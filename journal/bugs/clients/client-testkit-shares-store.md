# client-testkit-shares-store, client-testkit-close-in-shutdown-hook

**Found by** an independent tester (a model) of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| With `@TestInstance(PER_CLASS)`, the tests of an instance field shared a store. | JUnit calls `beforeAll` for such a field too. | The extension looks for itself in the fields of the instance and, since a second tester found the case of `@Nested` classes (testkit-nested-shares-store), of the enclosing ones. |
| Concurrent subclasses shared the store of an inherited static field, and one closed it. | The extension had a single store. | It has one per context, and each thread knows its own. |
| `TestStore.close()` threw in a shutdown hook. | `removeShutdownHook` throws then. | The first of the call and the store's hook deletes the store. |

**Cost.** While one field has several stores, `getStore` works only on a test's own thread, and says so elsewhere.

**Test.** `TestKitScopeTest`.
