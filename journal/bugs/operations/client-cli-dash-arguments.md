# client-cli-dash-arguments

**Found by** an independent tester (a model) of the clients.

**Symptom.** `put order -hQ7x9Zk` printed the help and exited with 0. No syntax could pass such a text as an option's value.

**Cause.** picocli reads it as clustered short options, a request for help suppresses all errors, and a value that resembles an option is refused.

**Fix.** Short options no longer cluster, and any text can follow `=`. Those two settings alone would have left the key `-h` without an effect, and would have made
`--value --json` store `--json` when a shell variable is empty. `AmbiguousArguments` refuses both.

At first the second setting applied to every command, and `init --hosts a b --tolerance 0` then took the option for two more hosts. The reproduction
of another bug showed that. `init` is exempt (`InitCommandTest.endsListOfHostsAtNextOption`).

`--value=--` was still refused, because picocli compares every value with its end-of-options delimiter. The first `--` is now replaced by a delimiter that no argument can contain.

**Cost.** `--help` after a parameter is a usage error.

**Tests.** In `RecordCommandsTest`, `acceptsTextWithDashOnlyWhereItIsUnambiguous` and `rejectsOptionInPlaceOfOmittedValue`.

A later tester saw that a key `--json` after `--` still selected JSON for an error (`RecordCommandsTest.printsNoJsonErrorForKeyThatEqualsOption`).
