/*
 * Rules 8 and 9: the tables that replay keeps and the verdict of one record. Every inline here is
 * deterministic and runs inside a d_step; results are returned in the hidden variables.
 *
 * An entry holds one record, so a position is an offset. A set of keys is a bit mask. Keys
 * 0..KEY_COUNT-1 are the sort keys of one partition, and COUNTER_KEY names one bounded counter.
 */
#ifndef KEY_COUNT
#define KEY_COUNT 2
#endif
#ifndef HASH_COUNT
#define HASH_COUNT (KEY_COUNT + 1) /* a lower value makes keys collide */
#endif
#ifndef WRITE_GENERATION_SIZE
#define WRITE_GENERATION_SIZE 1
#endif
#ifndef CLIENT_GENERATION_SIZE
#define CLIENT_GENERATION_SIZE 1
#endif
#ifndef SLOT_COUNT
#define SLOT_COUNT 2 /* (clientId, slot) pairs */
#endif
#ifndef COUNTER_INITIAL_VALUE
#define COUNTER_INITIAL_VALUE 1
#endif
#define COUNTER_KEY KEY_COUNT
#define COUNTER_MINIMUM 0
#ifndef COUNTER_MAXIMUM
#define COUNTER_MAXIMUM 32767
#endif
#define NEWEST 0
#define OLDEST 1

#define HASH(key) ((key) % HASH_COUNT)
#define BIT(index) (1 << (index))
#define CONTAINS(mask, index) (((mask) & BIT(index)) != 0)
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define MODIFIED_KEYS(source) (source.writeKeys | (source.delta != 0 -> BIT(COUNTER_KEY) : 0))
#define IS_IN_BOUNDS(value) ((value) >= COUNTER_MINIMUM && (value) <= COUNTER_MAXIMUM)
#define IS_CANCELLATION(source) (source.writeKeys == 0 && source.delta == 0)

mtype = { COMMITTED, CONFLICT, SNAPSHOT_TOO_OLD, OUT_OF_BOUNDS, CANCELLED, UNKNOWN, MEMORY_FULL };

/* One transaction in the conflict section. */
typedef Record {
  byte slot;
  byte sequence;
  byte originPosition; /* fixed by the client: every copy of the record lands above it */
  byte snapshot;
  byte readKeys;       /* point reads, absent keys included */
  byte scanKeys;       /* the sort keys inside a scanned range, present or not */
  byte writeKeys;
  bool isMemoryFull;   /* set by the gateway: the record must not create the counter */
  short delta          /* add(delta, COUNTER_MINIMUM, COUNTER_MAXIMUM) */
}

typedef WriteGeneration {
  byte positionByHash[HASH_COUNT];
  byte positionBySortKey[KEY_COUNT];
  byte rowCount;
  byte highestPosition
}

typedef ConflictTable {
  WriteGeneration generations[2];
  byte evictedPosition
}

typedef ClientGeneration {
  byte sequenceBySlot[SLOT_COUNT]; /* 0: no row */
  mtype verdictBySlot[SLOT_COUNT];
  byte positionBySlot[SLOT_COUNT];
  byte rowCount;
  byte highestPosition
}

typedef ClientTable {
  ClientGeneration generations[2];
  byte evictedPosition
}

typedef Tables {
  ConflictTable conflicts;
  ClientTable clients;
  short counter = COUNTER_INITIAL_VALUE
}

hidden byte resultVerdict;
hidden byte resultPosition;   /* the position at which resultVerdict was decided */
hidden byte resultApplied;    /* this copy of the record committed: its payload takes effect */
hidden byte conflictPosition; /* 0: no conflict */
hidden byte writeIndex, keyIndex, generationIndex, copyIndex, rowSequence, modifiedKeys;

hidden Record emptyRecord;
hidden Tables emptyTables;

inline copy_record(toRecord, fromRecord) {
  toRecord.slot = fromRecord.slot;
  toRecord.sequence = fromRecord.sequence;
  toRecord.originPosition = fromRecord.originPosition;
  toRecord.snapshot = fromRecord.snapshot;
  toRecord.readKeys = fromRecord.readKeys;
  toRecord.scanKeys = fromRecord.scanKeys;
  toRecord.writeKeys = fromRecord.writeKeys;
  toRecord.isMemoryFull = fromRecord.isMemoryFull;
  toRecord.delta = fromRecord.delta
}

/* A cancellation returns the verdict of an earlier copy, or keeps later copies from taking effect. */
inline convert_to_cancellation(target) {
  target.readKeys = 0;
  target.scanKeys = 0;
  target.writeKeys = 0;
  target.delta = 0
}

inline copy_write_generation(toGeneration, fromGeneration) {
  for (copyIndex : 0 .. HASH_COUNT - 1) {
    toGeneration.positionByHash[copyIndex] = fromGeneration.positionByHash[copyIndex]
  }
  for (copyIndex : 0 .. KEY_COUNT - 1) {
    toGeneration.positionBySortKey[copyIndex] = fromGeneration.positionBySortKey[copyIndex]
  }
  toGeneration.rowCount = fromGeneration.rowCount;
  toGeneration.highestPosition = fromGeneration.highestPosition
}

inline copy_client_generation(toGeneration, fromGeneration) {
  for (copyIndex : 0 .. SLOT_COUNT - 1) {
    toGeneration.sequenceBySlot[copyIndex] = fromGeneration.sequenceBySlot[copyIndex];
    toGeneration.verdictBySlot[copyIndex] = fromGeneration.verdictBySlot[copyIndex];
    toGeneration.positionBySlot[copyIndex] = fromGeneration.positionBySlot[copyIndex]
  }
  toGeneration.rowCount = fromGeneration.rowCount;
  toGeneration.highestPosition = fromGeneration.highestPosition
}

inline copy_conflict_table(toTable, fromTable) {
  copy_write_generation(toTable.generations[NEWEST], fromTable.generations[NEWEST]);
  copy_write_generation(toTable.generations[OLDEST], fromTable.generations[OLDEST]);
  toTable.evictedPosition = fromTable.evictedPosition
}

inline copy_client_table(toTable, fromTable) {
  copy_client_generation(toTable.generations[NEWEST], fromTable.generations[NEWEST]);
  copy_client_generation(toTable.generations[OLDEST], fromTable.generations[OLDEST]);
  toTable.evictedPosition = fromTable.evictedPosition
}

inline copy_tables(toTables, fromTables) {
  copy_conflict_table(toTables.conflicts, fromTables.conflicts);
  copy_client_table(toTables.clients, fromTables.clients);
  toTables.counter = fromTables.counter
}

/* ---- Conflict table (rule 8) ---- */

inline evict_write_generation(conflictTable) {
#ifndef MUTANT_RULE_8_EVICTION_NOT_RECORDED
  conflictTable.evictedPosition =
    MAX(conflictTable.evictedPosition, conflictTable.generations[OLDEST].highestPosition);
#endif
  copy_write_generation(conflictTable.generations[OLDEST], conflictTable.generations[NEWEST]);
  copy_write_generation(conflictTable.generations[NEWEST], emptyTables.conflicts.generations[NEWEST])
}

/*
 * A generation has one row for each write, and can fill up between two writes of one record.
 * The counter is written first.
 */
inline insert_writes(conflictTable, keys, position) {
  for (writeIndex : 0 .. COUNTER_KEY) {
    keyIndex = (writeIndex == 0 -> COUNTER_KEY : writeIndex - 1);
    if
    :: CONTAINS(keys, keyIndex) ->
      if
      :: conflictTable.generations[NEWEST].rowCount == WRITE_GENERATION_SIZE ->
        evict_write_generation(conflictTable)
      :: else
      fi;
      conflictTable.generations[NEWEST].rowCount = conflictTable.generations[NEWEST].rowCount + 1;
      conflictTable.generations[NEWEST].positionByHash[HASH(keyIndex)] = position;
      if
      :: keyIndex != COUNTER_KEY -> conflictTable.generations[NEWEST].positionBySortKey[keyIndex] = position
      :: else
      fi;
      conflictTable.generations[NEWEST].highestPosition = position
    :: else
    fi
  }
  skip
}

/* Raises conflictPosition to the generation's last write of anything that the record read. */
inline search_write_generation(searched, record) {
  for (keyIndex : 0 .. COUNTER_KEY) {
    if
    :: CONTAINS(record.readKeys, keyIndex) ->
      conflictPosition = MAX(conflictPosition, searched.positionByHash[HASH(keyIndex)])
    :: else
    fi;
    if
    :: CONTAINS(record.scanKeys, keyIndex) ->
      conflictPosition = MAX(conflictPosition, searched.positionBySortKey[keyIndex])
    :: else
    fi
  }
  skip
}

/* Shared by replay, the sequencer's filter and ValidateRequest. Sets resultVerdict. */
inline check_reads(conflictTable, record) {
  conflictPosition = 0;
  for (generationIndex : NEWEST .. OLDEST) {
    if
#ifdef MUTANT_RULE_8_SKIP_GENERATION_ABOVE_SNAPSHOT
    :: conflictTable.generations[generationIndex].highestPosition > record.snapshot + 1 ->
#else
    :: conflictTable.generations[generationIndex].highestPosition > record.snapshot ->
#endif
      search_write_generation(conflictTable.generations[generationIndex], record)
    :: else
    fi
  }
  if
  :: (record.readKeys | record.scanKeys) != 0 && record.snapshot < conflictTable.evictedPosition ->
    resultVerdict = SNAPSHOT_TOO_OLD;
    conflictPosition = 0
  :: else ->
    conflictPosition = (conflictPosition > record.snapshot -> conflictPosition : 0);
    resultVerdict = (conflictPosition != 0 -> CONFLICT : COMMITTED)
  fi
}

/* Decides the first copy of a record. Its writes and its counter operation apply together. */
inline decide_record(state, record, position) {
  check_reads(state.conflicts, record);
  if
  :: IS_CANCELLATION(record) -> resultVerdict = CANCELLED
  :: else
  fi;
#ifdef MUTANT_RULE_8_ABORT_CHANGES_COUNTER
  state.counter = state.counter + (resultVerdict == CONFLICT -> record.delta : 0);
#endif
#ifndef MUTANT_RULE_8_NO_BOUND_CHECK
  if
#ifdef MUTANT_RULE_8_NO_MAXIMUM_CHECK
  :: resultVerdict == COMMITTED && state.counter + record.delta < COUNTER_MINIMUM ->
#else
  :: resultVerdict == COMMITTED && !IS_IN_BOUNDS(state.counter + record.delta) ->
#endif
    resultVerdict = OUT_OF_BOUNDS
  :: else
  fi;
#endif
  if
  :: resultVerdict == COMMITTED && record.isMemoryFull && state.counter == 0 && record.delta != 0 ->
#ifdef MUTANT_RULE_8_FULL_MEMORY_IS_OUT_OF_BOUNDS
    resultVerdict = OUT_OF_BOUNDS
#else
    resultVerdict = MEMORY_FULL
#endif
  :: else
  fi;
  resultPosition = position;
  resultApplied = (resultVerdict == COMMITTED);
  if
  :: resultApplied ->
    state.counter = state.counter + record.delta;
#ifdef MUTANT_RULE_8_COUNTER_ADD_IS_NOT_A_WRITE
    modifiedKeys = record.writeKeys;
#else
    modifiedKeys = MODIFIED_KEYS(record);
#endif
    insert_writes(state.conflicts, modifiedKeys, position)
  :: else
  fi
}

/* ---- Client table (rule 9) ---- */

inline insert_client_row(clientTable, record, position) {
  if
  :: clientTable.generations[NEWEST].rowCount == CLIENT_GENERATION_SIZE ->
#ifndef MUTANT_RULE_9_EVICTION_NOT_RECORDED
    clientTable.evictedPosition = clientTable.generations[OLDEST].highestPosition;
#endif
    copy_client_generation(clientTable.generations[OLDEST], clientTable.generations[NEWEST]);
    copy_client_generation(clientTable.generations[NEWEST], emptyTables.clients.generations[NEWEST])
  :: else
  fi;
  clientTable.generations[NEWEST].rowCount =
    clientTable.generations[NEWEST].rowCount + (clientTable.generations[NEWEST].sequenceBySlot[record.slot] == 0);
  clientTable.generations[NEWEST].sequenceBySlot[record.slot] = record.sequence;
  clientTable.generations[NEWEST].verdictBySlot[record.slot] = resultVerdict;
  clientTable.generations[NEWEST].positionBySlot[record.slot] = position;
  clientTable.generations[NEWEST].highestPosition = position
}

/*
 * Finds the slot's newest row. Every row with the record's sequence or a later one lies above
 * originPosition, so a generation at or below that position is skipped.
 */
inline find_client_row(clientTable, record) {
  rowSequence = 0;
  for (generationIndex : NEWEST .. OLDEST) {
    if
    :: rowSequence == 0 && clientTable.generations[generationIndex].highestPosition > record.originPosition ->
      rowSequence = clientTable.generations[generationIndex].sequenceBySlot[record.slot];
      resultVerdict = clientTable.generations[generationIndex].verdictBySlot[record.slot];
      resultPosition = clientTable.generations[generationIndex].positionBySlot[record.slot]
    :: else
    fi
  }
#ifdef MUTANT_RULE_9_NO_CLIENT_TABLE
  rowSequence = 0;
#endif
#ifdef MUTANT_RULE_9_OLDER_SEQUENCE_EXECUTES
  rowSequence = (rowSequence > record.sequence -> 0 : rowSequence);
#endif
  skip
}

/* Replays one released record. Sets resultVerdict, resultPosition and resultApplied. */
inline replay_record(state, record, position) {
  find_client_row(state.clients, record);
  resultApplied = false;
  if
  :: rowSequence == record.sequence /* a later copy returns the first verdict */
  :: rowSequence > record.sequence ||
     (rowSequence == 0 && record.originPosition < state.clients.evictedPosition) ->
    resultVerdict = UNKNOWN;
    resultPosition = position
  :: else ->
    decide_record(state, record, position);
#ifdef MUTANT_RULE_9_ABORT_HAS_NO_ROW
    if :: resultApplied -> insert_client_row(state.clients, record, position) :: else fi
#else
    insert_client_row(state.clients, record, position)
#endif
  fi
}
