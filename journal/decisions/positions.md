# Numbering the log across epochs

## Problem

A position must never be granted twice, even across a failover, and every commit needs one 64-bit position that orders
it: the conflict table stores one per write, and every record stores one as its version. The options were compared on
paper, not measured.

## Options

| Option | For | Against |
|---|---|---|
| Offsets restart in each epoch, and a position packs epoch, offset and index | A position is unique by itself, granted or decided | 20 bits of epoch and 12 of index leave 32 for the offset: 2.5 days at 20,000 entries/s before a forced epoch change |
| The same in 128 bits | No limit | Doubles the positions in the conflict table and in record headers |
| An epoch's offsets start where the previous segment ends | Decided offsets are dense, so a reader's cursor, the trim point and a snapshot are each one number, with 51 bits | An offset that was granted but discarded is granted again in the next epoch |

## Decision

Dense offsets. Inside the log layer a position is still `(epoch, offset)`, so nothing is granted twice. Two places can
see an undecided offset, and each needed care:

- A replica or a reader's buffer can hold a discarded entry of an earlier epoch at an offset that is now decided
  differently. Every lookup therefore names the epoch, and a checkpoint's manifest lists epochs with its offsets.
- The filter's refusal names a position that is only granted. It travels as `preferredPosition`, which a reader waits
  for briefly, and never as a snapshot. The transaction model has a mutant for treating it as released.

A smaller simplification came with it. A group that loses a member and has no spare shrinks to f+1 members, instead of
keeping a vacant seat. A vacant seat would have blocked the "all members" recovery quorum until the dead node returned.
