# backup-full-disk-corrupts-generation

**Found by** an independent tester (a model), backups. The backup's disk was full for half a second. The backup wrote a manifest over
corrupt bytes, restarted, and went on reporting progress, although no later commit of that generation could be restored.

**Cause.** A write failed after a part of the buffer had reached the file. `BufferedOutputStream` keeps its whole buffer then, and the
next sync appended all of it again. The copy's failure was ignored because the awaited offset had already been passed to the writer.

**Fix.** After one failed write, `EntryFileWriter` fails every write and sync, so no manifest can follow. The checkpoint file, ordinary
backups and successors use the same class. A failed background sync now surfaces as an `IOException` too.

A series that this bug has already damaged is not repaired. Checking a generation at each start would delay the backup by
minutes, so the changelog asks for one `verify-backup`.

**Test.** `EntryFileWriterTest`.
