# reload-ignores-node-settings

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `reload` accepted a new `http_address` or `data_directory` of a running node, which kept the old one. `status` then showed a URL at which nothing listened, and a directory that was not in use.

**Cause.** `ConfigReloader` refused changes of only three of the six settings that a node reads at its start.

**Fix.** It refuses all six. Of a node's table, only `shard` and `failure_domain` can change while it runs.

**Cost.** A procedure that ran `reload` before the restart of such a node must now stop the node first.

**Test.** `ChangedNodeSettingsTest.refusesReloadOfSettingsThatOnlyStartReads`.
