# Recognizing the processes of a local cluster

A pid file can name a process that has exited, or a pid that has been reused, so `NodeProcess` also compares the command
line. A launch passes through three executables (`env`, `bash`, `java`), and Linux reports an empty command line during
each exec.

The first version checked twice, 50 ms apart, and only when it started nodes. A review by a model found that a process that is
descheduled inside an exec outlasts any fixed delay, and that `local stop` did not check twice at all and would leave
such a node running. Neither failure had been observed.

A script that execs itself in a loop was sampled for 8 s on a busy machine. Of 171,936 samples, 18,815 had an empty
command line, and in all of those `/proc/PID/exe` existed. A process that has exited has no such link. `NodeProcess`
therefore waits while the command line is empty and the link exists, and needs no fixed delay.
