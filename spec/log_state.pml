/*
 * Bounds, state and promises of the log model. Epochs, offsets, nodes and batches count from 0.
 * Node n serves stripe n % STRIPE_COUNT; nodes beyond 2f + 1 for each stripe start as spares.
 */
#ifndef EPOCH_COUNT
#define EPOCH_COUNT 2        /* the last epoch is never sealed */
#endif
#ifndef OFFSET_COUNT
#define OFFSET_COUNT 1
#endif
#ifndef STRIPE_COUNT
#define STRIPE_COUNT 1       /* 1 or 2 */
#endif
#ifndef SERVER_COUNT
#define SERVER_COUNT 3
#endif
#ifndef BATCH_COUNT
#define BATCH_COUNT 1
#endif
#ifndef CONTROLLER_COUNT
#define CONTROLLER_COUNT 1
#endif

#define EMPTY_ENTRY 253
#define NO_OP 254
#define POSITION_COUNT (EPOCH_COUNT * OFFSET_COUNT)
#define AT(epoch, offset) ((epoch) * OFFSET_COUNT + (offset))
#define STRIPE_OF(node_or_offset) ((node_or_offset) % STRIPE_COUNT)
#define ALL_NODES (SET_OF(SERVER_COUNT) - 1)
#define EVEN_NODES (SET_OF(0) | SET_OF(2) | SET_OF(4) | SET_OF(6))
#define NODES_OF(stripe) (STRIPE_COUNT == 1 -> ALL_NODES : ALL_NODES & (EVEN_NODES << (stripe)))
#define FOR_ALL_STRIPES(PREDICATE, argument) (PREDICATE(argument, 0) && PREDICATE(argument, STRIPE_COUNT - 1))
#define MAX(first, second) ((first) > (second) -> (first) : (second))

/* An entry is identified by the batch in it. A request id is unique only within a gateway incarnation. */
typedef Batch {
    byte request_incarnation = NONE;
    byte request_id;
    byte bind_epoch = NONE;                /* the epoch of its BindRequest, if it has no GrantRequest */
    byte staged_stripe;
    bool has_grant
}

typedef Grant {
    byte grantee_incarnation = NONE;
    byte granted_request_id
}

typedef Sequencer {
    bool is_running;
    byte next_offset;
    byte watermark;                        /* every lower offset is released */
    bool has_issued_marker[OFFSET_COUNT];
    byte entry_acks[OFFSET_COUNT];         /* sets of nodes */
    byte marker_acks[OFFSET_COUNT]
}

typedef Disk {
    bool has_entry[POSITION_COUNT];        /* the position's candidate entry */
    bool has_marker[POSITION_COUNT];
#ifdef WITH_CHECKSUM_FAILURES
    byte lost_end_offset[EPOCH_COUNT];     /* damaged entries of each epoch are below this offset */
#endif
    byte start_records[EPOCH_COUNT + 1];   /* [e]: the set of incarnations that recorded Seal of e - 1 */
    byte trim_offset
}

typedef StorageNode {
    byte incarnation;                      /* NONE after a permanent crash */
    bool is_buffered[POSITION_COUNT];      /* accepted, but not yet durable */
    bool needs_fsync;
#ifdef MUTANT_RULE_3_TRUST_PAGE_CACHE
    bool is_only_cached[POSITION_COUNT];   /* counted as stored, but a failed fsync left it unwritten */
#endif
    Disk disk
}

typedef Layout {
    byte members;
    byte named_incarnation[SERVER_COUNT] = NONE;
    byte first_offset                      /* also the end of the previous epoch's segment */
}

Batch batches[BATCH_COUNT];
byte gateway_incarnation;
bool are_writes_lost;                      /* the gateway has crashed for good, with its Writes undelivered */
Grant grants[POSITION_COUNT];
byte candidate_entry[POSITION_COUNT] = NONE;  /* the batch in the Write for each position */
Sequencer sequencers[EPOCH_COUNT];         /* none learns of a seal, so each outlives its epoch */
StorageNode nodes[SERVER_COUNT];

/* Layout Paxos is a write-once register for each epoch here; layout.pml checks that abstraction. */
Layout layouts[EPOCH_COUNT];
byte current_epoch;
bool is_sealed_no_op[OFFSET_COUNT];        /* the no-ops of all sealed segments */
byte sealed_trim_offset;
byte lost_nodes, lost_epoch;               /* the set that an operator has declared lost, and in which epoch */

/* History: the log that clients can observe. For a sealed offset, decided_epoch is also in the layout. */
byte decided_entry[OFFSET_COUNT] = NONE;
byte decided_epoch[OFFSET_COUNT];
byte decided_count;
byte checkpoint_offset;                    /* lower offsets are covered by a checkpoint */

/* Loop variables, live only within one step. */
hidden byte each_node, each_epoch, each_offset, checked_node, checked_offset, copy_count;

#define IS_RUNNING(node) (nodes[node].incarnation != NONE)
#define IS_SEALED(node, epoch) (nodes[node].disk.start_records[(epoch) + 1] != 0)
#define GROUP(epoch, stripe) (layouts[epoch].members & NODES_OF(stripe))
#ifdef MUTANT_RULE_3_IGNORE_INCARNATION
#define IS_NAMED(node, epoch) (IS_RUNNING(node) && CONTAINS(layouts[epoch].members, node))
#else
#define IS_NAMED(node, epoch) \
    (IS_RUNNING(node) && layouts[epoch].named_incarnation[node] == nodes[node].incarnation)
#endif
#define LOST_IN(epoch) ((epoch) == lost_epoch -> lost_nodes : 0)
#define IS_SERVING(node, epoch) (IS_NAMED(node, epoch) && !IS_SEALED(node, epoch))
#define IS_DECIDED_ENTRY(offset) (decided_entry[offset] < NO_OP)
#define HOLDS_DECIDED_ENTRY(node, offset) nodes[node].disk.has_entry[AT(decided_epoch[offset], offset)]

inline check_durability() {
#ifndef WITH_EXCESS_DISK_FAULTS
    for (checked_offset : checkpoint_offset .. OFFSET_COUNT - 1) {
        copy_count = 0;
        for (checked_node : 0 .. SERVER_COUNT - 1) {
            copy_count = copy_count + (IS_RUNNING(checked_node) && !CONTAINS(lost_nodes, checked_node) &&
                HOLDS_DECIDED_ENTRY(checked_node, checked_offset))
        }
        CHECK(promise1_durability, !IS_DECIDED_ENTRY(checked_offset) || copy_count > 0)
    }
#endif
    skip
}

/* Records that a Release or a layout has made `outcome`, a batch or NO_OP, visible at `offset`. */
inline record_decision(epoch, offset, outcome) {
    CHECK(promise5_no_silent_loss, !IS_DECIDED_ENTRY(offset) || outcome != NO_OP);
    CHECK(promise4_write_once,
        decided_entry[offset] == NONE || (decided_entry[offset] == outcome && decided_epoch[offset] == epoch));
    for (checked_offset : 0 .. OFFSET_COUNT - 1) {
        CHECK(promise2_serializability,
            outcome >= EMPTY_ENTRY || checked_offset == offset || decided_entry[checked_offset] != outcome)
    }
    decided_entry[offset] = outcome;
    decided_epoch[offset] = epoch;
    decided_count = MAX(decided_count, offset + 1)
}

#ifndef FIRST_MEMBER_COUNT
#define FIRST_MEMBER_COUNT (GROUP_SIZE * STRIPE_COUNT)
#endif

inline bootstrap_cluster() {
    for (each_node : 0 .. SERVER_COUNT - 1) {
        if
        :: each_node < FIRST_MEMBER_COUNT ->
            ADD(layouts[0].members, each_node);
            layouts[0].named_incarnation[each_node] = 0;
            ADD(nodes[each_node].disk.start_records[0], 0)
        :: else
        fi
    }
    sequencers[0].is_running = true
}
