# control-processes-of-one-host-outvote-clock

**Found by** an independent tester (a model) of the control plane, in three of three runs. Version 0.2.0 has it too.

**How it showed.** One layout server is down, and one host has a slow clock and runs several processes. A gateway that starts then takes that host's time, so `restore --time` includes later
commits and exits with 0.

**Cause.** A round that the layout servers did not decide counted processes as clocks. The median was also of the first majority that answered, so at tolerance 2, two slow clocks of the first three started the log time.

**Fix.** Apart from the layout servers, a failure domain has one vote (`ClockSources.selectVoterIds`). The log time starts only where most of all votes agree, and commits have no time until then.

**Cost.** Without most layout servers, expiry and a time to live now need answers from most failure domains instead of most processes.

**Tests.** In `ClusterTimeScenarioTest`, `writesNoWrongLogTimeAfterRestartOnSlowHostWithMostProcesses` and `writesNoWrongLogTimeAfterRestartIfTwoSlowClocksOfFiveAnswerFirst`.
