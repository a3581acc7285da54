# Where a replica's CPU goes

## Problem

Three replicas took 11 to 16 us per commit, and wrote 1,179 bytes each for an entry of 405. The guess was that they copy and decode too much.

## Profile

One replica under `onsale` at 42,000 commits/s, with about 1,100 groups a second. The JIT took a further 13%.

| Work | Share of the process |
|---|--:|
| Write and fsync of the group | 14% |
| Write and fsync of the progress file | 13% |
| Sending pushes and acknowledgements, in the kernel | 9% |
| Receiving and polling, in the kernel | 6% |
| Zeros and scrubbing | 8% |
| Encoding and decoding messages | 5% |
| Validating entries | 3% |

So the guess was wrong: the cost follows system calls, not bytes. The validation stays, because it keeps [an undecodable entry](../bugs/storage/undecodable-entry.md) out of the log.

## Options

Three replicas, four shared CPUs at a load average of 40 to 130, alternating runs. Cells are CPU microseconds per commit, except the bytes, which are per replica.

| Variant | Log threads | Event loops | Disk bytes | Cold p99, ms |
|---|---|---|---|---|
| Before, two runs at another time | 6.8, 6.1 | 8.3, 7.6 | 1,100, 1,079 | 28, 35 |
| **The progress file in one direct write** | 5.6, 5.7, 5.6 | 7.6, 7.4, 8.0 | 1,084, 1,088, 1,077 | 58, 49, 31 |
| And groups at least 2 ms apart under load | 4.4, 4.7, 4.8 | 7.4, 8.4, 8.4 | 996, 992, 993 | 44, 31, 59 |
| And no zeros; the third run was disturbed | 5.6, 5.3 | 7.5, 8.0 | 540, 520 | timeouts, 76 |

- **The direct write** replaces two buffered ones and their writeback. It saves a third of the write calls and about 0.8 us, which is near the noise.
- **Pacing** saved 1 us in the log threads, but the event loops took up to as much more, probably for its timer. All servers together took 60, 65 and 66 us with it, and 63, 61 and 62 without.
  The commit "Stop pacing the groups of the log" removes it.
- **Without zeros** the bytes halve, but each fsync writes metadata, which cost the log threads more than the background thread saved. Zeros stay. They end at the first trim, and above 64 MiB/s.

What remains is two fsyncs, two wake-ups and one acknowledgement per group, and one receive and push per entry. Only fewer and larger entries reduce those.
