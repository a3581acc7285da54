# replacement-character-refused

**Found by** an independent tester (a model) of the clients.

**Symptom.** An argument with the valid character U+FFFD is refused as "not UTF-8", although arguments are UTF-8.

**Cause.** The JVM replaces invalid bytes by that character before `main` runs. The command refuses it, because different keys would otherwise name one record.

**Fix.** The command accepts the character if its original bytes in `/proc/self/cmdline` are UTF-8. Other systems still refuse it.

**Test.** `RecordCommandsTest.acceptsReplacementCharacterInArgument`.
