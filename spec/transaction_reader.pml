/*
 * The released log and the readers that replay it, each at its own speed (rules 8 and 10).
 * The value of a key is the position of its last write, 0 when it is absent. MAX_POSITION is at most 30.
 */
#ifndef MAX_POSITION
#define MAX_POSITION 3
#endif
#if MAX_POSITION <= 7
#define POSITION_SET byte
#else
#define POSITION_SET int
#endif

Record entries[MAX_POSITION + 1];
byte releasedPosition;

typedef Reader {
  Tables tables;
  byte shardKeys;
  byte appliedPosition;
  byte oldestSnapshot;             /* older versions are discarded or were never restored */
  POSITION_SET versions[KEY_COUNT] /* for each key, the set of positions whose values are stored */
}

/* The reference: a reader that never lags, restores or discards. Used only by the properties. */
Reader reference;
mtype referenceVerdicts[MAX_POSITION + 1];

hidden byte resultValue, expectedValue, storeKey, versionPosition;

inline find_version(value, versionSet, atSnapshot) {
  value = 0;
  for (versionPosition : 1 .. atSnapshot) {
    value = (CONTAINS(versionSet, versionPosition) -> versionPosition : value)
  }
  skip
}

inline store_payload(owner, keys, position) {
  for (storeKey : 0 .. KEY_COUNT - 1) {
    if
    :: resultApplied && CONTAINS(keys, storeKey) -> owner.versions[storeKey] = owner.versions[storeKey] | BIT(position)
    :: else
    fi
  }
  skip
}

/* Releases the record that the caller put at entries[releasedPosition + 1]. */
inline release_entry() {
  releasedPosition++;
  replay_record(reference.tables, entries[releasedPosition], releasedPosition);
  referenceVerdicts[releasedPosition] = resultVerdict;
  store_payload(reference, entries[releasedPosition].writeKeys, releasedPosition)
}

/* Replays the next entry: the whole conflict section, and the payload of the reader's shard. */
hidden byte replayPosition;
inline handle_Release(reader) {
  reader.appliedPosition++;
  replayPosition = reader.appliedPosition;
  replay_record(reader.tables, entries[replayPosition], replayPosition);
  store_payload(reader, entries[replayPosition].writeKeys & reader.shardKeys, replayPosition);
  CHECK(promise3_consistent_prefix, resultVerdict == referenceVerdicts[replayPosition])
}

inline discard_old_versions(reader) {
  reader.oldestSnapshot = reader.appliedPosition;
  for (storeKey : 0 .. KEY_COUNT - 1) {
    find_version(resultValue, reader.versions[storeKey], reader.oldestSnapshot);
    reader.versions[storeKey] = (resultValue == 0 -> 0 : BIT(resultValue))
  }
  skip
}

/* A request waits until its reader has applied the position that it names. */
#define HAS_APPLIED(reader, position) (reader.appliedPosition >= (position))

/* Sets resultValue, or refuses with resultVerdict = SNAPSHOT_TOO_OLD. */
inline handle_ReadRequest(reader, key, readSnapshot) {
  if
#ifndef MUTANT_RULE_8_READ_BELOW_OLDEST_SNAPSHOT
  :: readSnapshot < reader.oldestSnapshot -> resultVerdict = SNAPSHOT_TOO_OLD
#endif
  :: else ->
    resultVerdict = COMMITTED;
    find_version(resultValue, reader.versions[key], readSnapshot);
    find_version(expectedValue, reference.versions[key], readSnapshot);
    CHECK(promise3_consistent_prefix, resultValue == expectedValue)
  fi
}

/* Any reader can validate any key. Sets resultVerdict and conflictPosition. */
inline handle_ValidateRequest(reader, reads) {
  check_reads(reader.tables.conflicts, reads)
}
