# previous-standby-is-not-asked

**Found by** a developer (a model), who listed it with the fix of [an interrupted replacement](../standby/standby-interrupted-start-allows-two-primaries.md).

**How it showed.** While `standby start` was replacing a standby, `checkpoint --erase` exited with 0 although the previous standby had the deleted value. `credentials renew` and `retire-authorities` succeeded although they cut it off. That standby can still be promoted, and a restart of the primary needs it.

**Cause.** The commands asked only the layout's peer, which is the new standby from the first step on.

**Fix.** They also ask the previous standby, and name its nodes `previous-standby/ID`.
The same mistake was in the exit code: `--erase` listed a spare that had not confirmed the trim, but exited with 0. It now exits with 3 for any listed node.
And `retire-authorities` only warned if it could not read the layout, as without a valid `admin.pem` or after a timeout, and then cut off any standby. It now also tries the identities `read-only` and `monitor`, and refuses without a layout unless no node runs.

**Cost.** Step 3 of a rotation refuses while the previous standby is down, until `standby start` has finished. `--erase` exits with 3 while a spare is down.

**Tests.** `SecureStandbyTest.rotationAndErasureAwaitPreviousStandby` and `rotationKeepsStandbyAndErasureAwaitsIt`, and `CheckpointFilesTest.confirmsNoErasureWhileSpareIsDown`.
