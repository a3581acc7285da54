# replacement-character-refused

**Found by** an independent tester (a model) of the clients.

**Symptom.** An argument with the valid character U+FFFD is refused as "not UTF-8", although arguments are UTF-8.

**Cause.** The JVM replaces invalid bytes by that character before `main` runs. The command refuses it, because different keys would otherwise name one record.

**Open,** and not attempted, for lack of time. A fix needs the original bytes of the arguments. `import` and `--value-file` accept the character.

**Test.** `RecordCommandsTest.acceptsReplacementCharacterInArgument` is expected to fail.
