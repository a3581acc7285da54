# Two layout disks that were rolled back in turn could decide an epoch twice

**Reports.** successive-layout-rollbacks. Found by the project's model check, which kept it as a documented limit.

**Symptom.** In the model only. The layout servers 0, 1 and 2 are replaced by 2, 3 and 4. Server 0 is rolled back, which harms nobody. After the
new group is fully replicated, server 2 is rolled back too. All three members of the former group then report no later layout, and decide its
successor again. Only one disk of each group was faulty at a time.

**Cause.** A restarted server asked only the group that its own disk named.

**Fix.** Unless f+1 named incarnations answer, it also needs the answers of all but f spare layout nodes. A repaired later group has f+1 correct
disks, so one of them answers with its layout. Waiting for every former member instead would never end after the loss of a host.

The mutant without the refusal of rule 4 then stopped failing, because it had used the same replaced group with two emptied disks. It now has the
bounds of `layout-refusal`, two empty disks in one group.

**Cost.** Nothing with up to f spare layout nodes. With more, a restart of most layout servers also needs all but f of the spares. `status` names
them, and `declare-lost` accepts them.

**Tests.** The search `layout-full-two-rollbacks` now passes, and `layout-mutant-3-no-spares` shows the former counterexample.
`AcceptorTest.votesWithoutNamedQuorumOnlyAfterSpareHasReported` and `LostHostScenarioTest.waitsForSpareLayoutNodesAfterPowerLoss` test the code.
