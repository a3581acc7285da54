# write-error-check-lacks-start-record

**Open, and not traced. Found by** `DeviceFaultTest`, once, on `daa1ddfe`, with `write-error-check` and `data=ordered`.

**How it showed.** A commit succeeded through a write error at tolerance 0. After the simulated power loss, the cluster refused to serve: the disk of `storage-1` lacked "the start record of epoch=2".
The script deletes its image, so it is unknown whether the commit was on it.

**Attempts.** 18 further runs of the same server code passed, and so did 10 of `2405f8d8`. They ran 14 at a time and listed the directory before the copy, so their timing differed.

**Possible causes,** neither of them checked:

- `cut_power` copies the image while the nodes run. Unlike a power loss, the copy can hold a later write without an earlier one, such as a state file that lists a log file which the copied journal lacks.
- Since `ffbfa087`, a replica finishes its open log file after the first repair of each incarnation, which is about when the script copies. That adds such writes, and could itself be wrong.

**Next step.** Keep the image of a failed run. The test is unchanged, and no deterministic test exists.

**Resolved: the check was at fault.** `cut_power` copied a live image from front to back. If a node replaced `storage.state` between the copy of its
blocks and that of ext4's journal, the image had the rename without the contents, which no power loss produces. `cut_power` now issues
`EXT4_IOC_SHUTDOWN` without a flush of the journal before it copies. The store is unchanged, and `ffbfa087` stays. The original image is gone, so this
is a sufficient cause and not a proven one.
