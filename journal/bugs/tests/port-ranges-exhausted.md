# The system tests hung when their ports ran out

Near their end, the system tests stood still on an idle machine. We first suspected `DiskDamageTest`, which was among the last to start. A thread dump showed every worker in `PortRanges.reserveRange`.

It drew ranges at random from 10,000 ports, never released one, and retried without a limit. Random ranges fill only about three quarters of the space, and the suite had grown to about that number of clusters. So one run passed and the next hung.

The ranges are now adjacent, in 22,768 ports, which gives three times as many, and their end is an error.
