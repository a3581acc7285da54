/*
 * Rules 8 and 10: a transaction reads two keys from the readers of two shards, which lag and discard
 * versions independently, while other transactions commit. It takes a barrier first, or skips it and
 * then commits or validates, or opts into stale reads. It retries after every failure.
 * WITH_REUSE, it may take values from its client's own earlier commits.
 */
#include "promises.pml"
#include "transaction_replay.pml"
#include "transaction_reader.pml"
#include "transaction_read.pml"

active proctype client() {
  if
  :: d_step { begin_transaction(false) }
  :: d_step { begin_transaction(true) }
  fi;
  do
  :: d_step { take_barrier() }
  :: d_step { read_key(0) }
  :: d_step { read_key(1) }
  :: d_step { refresh_snapshot(releasedPosition) }
#ifdef WITH_REUSE
  :: d_step { reuse_write(0) }
  :: d_step { reuse_write(1) }
  :: d_step { confirm_reuse(0) }
  :: d_step { confirm_reuse(1) }
#endif
  :: d_step { commit_attempt() }
  :: d_step { abandon_attempt() }
  :: d_step { finish_without_writes() }
  :: d_step { validate_reads(0) }
  :: d_step { validate_reads(1) }
  od
}

active [KEY_COUNT] proctype replay_log() {
#define self readers[_pid - 1]
  do
  :: d_step {
      phase != DONE && self.appliedPosition < releasedPosition ->
      self.shardKeys = BIT(_pid - 1);
      handle_Release(self)
    }
#ifndef KEEP_ALL_VERSIONS
  :: d_step { phase != DONE && self.oldestSnapshot < self.appliedPosition -> discard_old_versions(self) }
#endif
#ifdef MUTANT_RULE_8_EVICTION_BY_TIMER
  :: d_step { evict_write_generation(self.tables.conflicts) }
#endif
  od
}

/* Blind writes of either key or both. Before the transaction, one may be the client's own. */
active proctype write_keys() {
  do
  :: atomic {
      phase != DONE && releasedPosition < MAX_POSITION ->
      if
      :: NEXT_ENTRY.writeKeys = BIT(0)
      :: NEXT_ENTRY.writeKeys = BIT(1)
      :: NEXT_ENTRY.writeKeys = BIT(0) | BIT(1)
      fi;
      d_step {
        NEXT_ENTRY.slot = OTHER_SLOT;
        NEXT_ENTRY.sequence = releasedPosition + 1;
        NEXT_ENTRY.originPosition = releasedPosition;
        release_entry()
      }
      if
      :: phase == IDLE ->
        ownCommitPosition = releasedPosition;
#ifdef WITH_REUSE
        ownWritePositions[0] = (CONTAINS(entries[releasedPosition].writeKeys, 0) -> releasedPosition : ownWritePositions[0]);
        ownWritePositions[1] = (CONTAINS(entries[releasedPosition].writeKeys, 1) -> releasedPosition : ownWritePositions[1])
#endif
      :: true
      fi
    }
  od
}
