# storage-spare-trims-rolled-back-members

**Found by** an independent tester (a model), on real processes. **Fixed.**

**Symptom.** All three members were rolled back to copies of their disks, and a spare was not. They copied its trim offset and anchor, deleted their logs, and never served again.

**Cause.** `TrimHandler` stored any trim. `HistoryCheck` did not end the spare, because it compares epoch numbers, which repeat after a rollback.

**Fix.** A trim carries a witness of its anchor's offset (rule 16), and `storage.state` keeps it.

- Storage nodes and the sequencer accept a trim only below the end that they know to be released, and only if their layout does not lack its witness.
- A node whose stored witness is lost exits, as for lost entries. Before that, it gives nobody its anchor once it has a layout that lacks it, and a controller ignores its seal.
- A reader that has used such an anchor before the recovery starts again.

Checking only the released end needs no new format, and passes the tester's script. It was rejected, because the spare's trim is accepted as soon as the new history has grown past it. The model has each half as a mutant.

The same comparison of epochs let an original member's disk return into a new history that had reused its epoch number and grown past its end. So each node also stores a witness of the first release of each epoch.

**Tests.** `ForeignTrimScenarioTest`, and `spec/foreign_trim_model.pml`.

**Cost.** `storage.state` has format 6 after `upgrade finalize`, and one more write per epoch. A disk that has not run since has no witness, and its anchor gets only the check of the released end.
A storage node may need one more round trip to the sequencer before a trim, and after its start it offers its anchor only once it has a layout.
