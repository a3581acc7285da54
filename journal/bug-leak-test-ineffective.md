# leak-test-ineffective

**Found in** the project's records. Without the fix of the JDK's leaking aligned buffers, the test failed alone but passed within its class.

**Cause.** It shared its JVM and thread with other tests of file I/O. The leak depends on what the JDK's cache of temporary buffers holds for that thread.

**Fix.** The test is the class `NativeMemoryTest`, and the server module starts a JVM for each test class. With the fix of the leak removed, it fails in a run of the whole module.
