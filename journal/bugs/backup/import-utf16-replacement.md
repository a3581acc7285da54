# import-utf16-replacement

**Found by** an independent tester (a model) of the operator's tools. 0.2.0 has it too.

**Symptom.** A UTF-16 file with an unpaired surrogate was imported without an error, and three keys became one. An HTTP body in UTF-16 was changed in the same way.

**Cause.** Jackson detects the encoding, and its decoder replaces such a surrogate and the next character before the check for surrogates. It refuses invalid UTF-8 and UTF-32.

**Fix.** `Utf16Reader` passes the code units on unchanged. A decoder that reports errors would also drop the valid lines in its buffer, and refusing UTF-16 would break valid imports.

**Tests.** `refusesUnpairedSurrogateInUtf16` in `JsonLinesReaderTest` and `JsonTest`.
