# export-publishes-partial-file-of-other-process

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With each export in its own container, one reported 600,000 records and exited with 0, but its file had 8,082 lines.

**Cause.** The partial file was named after the pid, which is equal in containers. A second export to the same file failed to create it, and deleted it. Its repeat created the name anew,
and the first export renamed that unfinished file.

**Fix.** The name is random. The launcher's temporary class archives had the same mistake.

**Cost.** None.

**Test.** `TableExportTest.keepsItsPartialFileIfConcurrentExportFails`.
