/*
 * The actions of layout Paxos (docs/protocol.md, rules 3 and 4), without a driver. Instance e is run by
 * the layout servers of epoch e and decides the layout of epoch e + 1. The conventions are those of log_actions.pml.
 */
#include "promises.pml"
#include "quorum.pml"

#ifndef INSTANCE_COUNT
#define INSTANCE_COUNT 1
#endif
#ifndef SERVER_COUNT
#define SERVER_COUNT 3         /* nodes beyond the first 2f + 1 start as spares */
#endif
#ifndef FIRST_GROUP_SIZE
#define FIRST_GROUP_SIZE GROUP_SIZE /* a smaller one has shrunk */
#endif
#ifndef ATTEMPT_COUNT
#define ATTEMPT_COUNT 2      /* one attempt is one ballot of one controller, in any instance */
#endif

typedef Layout {
    byte origin = NONE;                    /* the attempt that made it; stands for the rest of its content */
    byte servers;
    byte named_incarnation[SERVER_COUNT] = NONE
}

typedef Disk {
    byte layout_epoch = NONE;              /* the newest stored layout; the votes belong to its instance */
    byte promised_ballot;
    byte accepted_ballot;
    byte accepted_origin;
    byte start_records = 1                 /* the set of incarnations that have run on this disk */
}

typedef LayoutServer {
    byte incarnation;
    bool has_finished_query;               /* for the instance of disk.layout_epoch */
    byte reported;                         /* sets of nodes */
    byte reported_as_current;
    byte without_start_record;
    Disk disk
}

mtype = { IDLE, PREPARING, ACCEPTING, FINISHED };

typedef Attempt {
    mtype phase = IDLE;
    byte instance;
    byte replied;                          /* sets of nodes, for the current phase */
    byte replied_as_current;
    byte without_start_record;
    byte highest_accepted_ballot;
    byte proposed_origin
}

LayoutServer layout_servers[SERVER_COUNT];
Attempt attempts[ATTEMPT_COUNT];
Layout proposals[ATTEMPT_COUNT];           /* by origin */
Layout layouts[INSTANCE_COUNT + 1];        /* decided */
byte current_epoch;
byte lost_servers[INSTANCE_COUNT + 1];     /* the set that an operator has declared lost in each epoch */
byte unrepaired_fault_count;
byte named_voters;                         /* history: the nodes whose first incarnation has voted */

hidden byte each_node, is_repaired;

#define DISK(node) layout_servers[node].disk
#define INSTANCE_OF(attempt) attempts[attempt].instance
#define IS_NAMED(node, epoch) (layouts[epoch].named_incarnation[node] == layout_servers[node].incarnation)
#define LACKS_START_RECORD(node, epoch) (CONTAINS(layouts[epoch].servers, node) && \
    !CONTAINS(DISK(node).start_records, layouts[epoch].named_incarnation[node]))
#define HAS_LATER_LAYOUT(node, epoch) (DISK(node).layout_epoch != NONE && DISK(node).layout_epoch > epoch)

/* A controller that restarts on an old disk repeats its round number, and only the incarnation differs. */
#ifdef MUTANT_RULE_3_BALLOT_WITHOUT_INCARNATION
#define BALLOT_OF(attempt) 1
#else
#define BALLOT_OF(attempt) (attempt + 1)
#endif

#ifdef MUTANT_RULE_3_VOTE_WITHOUT_QUERY
#define MAY_VOTE(node, epoch) true
#else
#define MAY_VOTE(node, epoch) (IS_NAMED(node, epoch) || layout_servers[node].has_finished_query)
#endif
/* A server with a later layout answers with NewLayout instead of a vote. */
#define VOTES(node, attempt) (DISK(node).layout_epoch == INSTANCE_OF(attempt) && \
    CONTAINS(layouts[INSTANCE_OF(attempt)].servers, node) && MAY_VOTE(node, INSTANCE_OF(attempt)) && \
    BALLOT_OF(attempt) >= DISK(node).promised_ballot)
#define SERVERS_OF(attempt) layouts[INSTANCE_OF(attempt)].servers
#define HAS_QUORUM(attempt) (IS_RECOVERY_QUORUM(SERVERS_OF(attempt), \
    attempts[attempt].replied | lost_servers[INSTANCE_OF(attempt)], attempts[attempt].replied_as_current) && \
    !IS_REFUSED(SERVERS_OF(attempt), attempts[attempt].without_start_record | \
    LOST_DISKS(lost_servers[INSTANCE_OF(attempt)], attempts[attempt].replied)))

inline bootstrap_cluster() {
    for (each_node : 0 .. FIRST_GROUP_SIZE - 1) {
        ADD(layouts[0].servers, each_node);
        layouts[0].named_incarnation[each_node] = 0;
        DISK(each_node).layout_epoch = 0
    }
}

/* Layout servers. */

inline reset_query(node) {
    layout_servers[node].has_finished_query = false;
    layout_servers[node].reported = 0;
    layout_servers[node].reported_as_current = 0;
    layout_servers[node].without_start_record = 0
}

inline store_layout(node, epoch) {
    DISK(node).layout_epoch = epoch;
    DISK(node).promised_ballot = 0;
    DISK(node).accepted_ballot = 0;
    DISK(node).accepted_origin = 0;
    reset_query(node)
}

/* Any decided layout may arrive, a stale one too. */
inline handle_NewLayout(node, epoch) {
    epoch <= current_epoch && (DISK(node).layout_epoch == NONE || DISK(node).layout_epoch < epoch) ->
    store_layout(node, epoch)
}

inline record_vote(node) {
#ifdef WITH_VOLUME_SNAPSHOTS
    ADD_IF(layout_servers[node].incarnation == 0, named_voters, node);
#endif
    skip
}

inline handle_Prepare(node, attempt) {
    attempts[attempt].phase != IDLE && VOTES(node, attempt) ->
    record_vote(node);
    DISK(node).promised_ballot = BALLOT_OF(attempt)
}

inline handle_Accept(node, attempt) {
    (attempts[attempt].phase == ACCEPTING || attempts[attempt].phase == FINISHED) && VOTES(node, attempt) ->
    record_vote(node);
    DISK(node).promised_ballot = BALLOT_OF(attempt);
    DISK(node).accepted_ballot = BALLOT_OF(attempt);
    DISK(node).accepted_origin = attempts[attempt].proposed_origin
}

#define QUERIED_EPOCH(node) DISK(node).layout_epoch
#define QUERIED_SERVERS(node) layouts[QUERIED_EPOCH(node)].servers
#define IS_QUERYING(node) (QUERIED_EPOCH(node) < INSTANCE_COUNT && CONTAINS(QUERIED_SERVERS(node), node) && \
    !IS_NAMED(node, QUERIED_EPOCH(node)) && !layout_servers[node].has_finished_query)
#define HAS_QUERY_QUORUM(node) IS_RECOVERY_QUORUM(QUERIED_SERVERS(node), \
    layout_servers[node].reported | lost_servers[QUERIED_EPOCH(node)], layout_servers[node].reported_as_current)
#define FAILED_SERVERS(node) (QUERIED_SERVERS(node) & (layout_servers[node].without_start_record | \
    LOST_DISKS(lost_servers[QUERIED_EPOCH(node)], layout_servers[node].reported)))
/* After a declaration, one server of a shrunken group can have decided alone, and then lost its disk. */
#if FIRST_GROUP_SIZE < GROUP_SIZE && !defined(MUTANT_RULE_3_SHRUNKEN_GROUP_MISSES_SPARE)
#define FAILED_SHRUNKEN_SERVERS(node) FAILED_SERVERS(node)
#else
#define FAILED_SHRUNKEN_SERVERS(node) 0
#endif
/* A later group that has been repaired has f + 1 disks with a later layout, and any nodes may be its members. */
#ifdef MUTANT_RULE_3_QUERY_WITHOUT_SPARES
#define HAS_HEARD_SPARES(node) true
#else
#define HAS_HEARD_SPARES(node) (HAS_MORE_THAN_F(layout_servers[node].reported_as_current) || !HAS_MORE_THAN_F( \
    ((SET_OF(SERVER_COUNT) - 1) & ~(layout_servers[node].reported | lost_servers[QUERIED_EPOCH(node)])) | \
    FAILED_SHRUNKEN_SERVERS(node)))
#endif
#define IS_QUERY_REFUSED(node) IS_REFUSED(QUERIED_SERVERS(node), FAILED_SERVERS(node))

/* `peer`, which may be `node` or a spare, answers LayoutQuery with no later layout. A later one is a handle_NewLayout step. */
inline handle_LayoutReport(node, peer) {
    IS_QUERYING(node) && !CONTAINS(layout_servers[node].reported, peer) && !HAS_LATER_LAYOUT(peer, QUERIED_EPOCH(node)) ->
    ADD(layout_servers[node].reported, peer);
    if
    :: CONTAINS(QUERIED_SERVERS(node), peer) && IS_CURRENT(peer, QUERIED_EPOCH(node)) ->
        ADD(layout_servers[node].reported_as_current, peer)
    :: LACKS_START_RECORD(peer, QUERIED_EPOCH(node)) -> ADD(layout_servers[node].without_start_record, peer)
    :: else
    fi;
    if
    :: HAS_QUERY_QUORUM(node) && HAS_HEARD_SPARES(node) && !IS_QUERY_REFUSED(node) ->
        reset_query(node);
        layout_servers[node].has_finished_query = true
    :: else
    fi
}

/* Controllers. */

inline send_Prepare(attempt, epoch) {
    attempts[attempt].phase == IDLE && epoch <= current_epoch ->
    attempts[attempt].phase = PREPARING;
    INSTANCE_OF(attempt) = epoch
}

inline count_reply(attempt, node) {
    ADD(attempts[attempt].replied, node);
    ADD_IF(LACKS_START_RECORD(node, INSTANCE_OF(attempt)), attempts[attempt].without_start_record, node);
    ADD_IF(IS_CURRENT(node, INSTANCE_OF(attempt)), attempts[attempt].replied_as_current, node)
}

inline enter_phase(attempt, next_phase) {
    attempts[attempt].phase = next_phase;
    attempts[attempt].replied = 0;
    attempts[attempt].replied_as_current = 0;
    attempts[attempt].without_start_record = 0;
    attempts[attempt].highest_accepted_ballot = 0
}

inline handle_Promise(attempt, node) {
    attempts[attempt].phase == PREPARING && !CONTAINS(attempts[attempt].replied, node) && VOTES(node, attempt) ->
    handle_Prepare(node, attempt);
    count_reply(attempt, node);
    if
    :: DISK(node).accepted_ballot > attempts[attempt].highest_accepted_ballot ->
        attempts[attempt].highest_accepted_ballot = DISK(node).accepted_ballot;
        attempts[attempt].proposed_origin = DISK(node).accepted_origin
    :: else
    fi
}

/* Unless a Promise reported a layout, the controller makes one with the running incarnations of `next_servers`. */
inline send_Accept(attempt, next_servers) {
    attempts[attempt].phase == PREPARING && HAS_QUORUM(attempt) ->
    if
    :: attempts[attempt].highest_accepted_ballot == 0 ->
        attempts[attempt].proposed_origin = attempt;
        proposals[attempt].servers = next_servers;
        for (each_node : 0 .. SERVER_COUNT - 1) {
            proposals[attempt].named_incarnation[each_node] =
                (CONTAINS(next_servers, each_node) -> layout_servers[each_node].incarnation : NONE)
        }
    :: else
    fi;
    enter_phase(attempt, ACCEPTING)
}

inline handle_Accepted(attempt, node) {
    attempts[attempt].phase == ACCEPTING && !CONTAINS(attempts[attempt].replied, node) && VOTES(node, attempt) ->
    handle_Accept(node, attempt);
    count_reply(attempt, node)
}

#define PROPOSAL_OF(attempt) proposals[attempts[attempt].proposed_origin]

inline send_NewLayout(attempt) {
    attempts[attempt].phase == ACCEPTING && HAS_QUORUM(attempt) ->
    if
    :: INSTANCE_OF(attempt) == current_epoch ->
        current_epoch++;
        layouts[current_epoch].origin = attempts[attempt].proposed_origin;
        layouts[current_epoch].servers = PROPOSAL_OF(attempt).servers;
        for (each_node : 0 .. SERVER_COUNT - 1) {
            layouts[current_epoch].named_incarnation[each_node] = PROPOSAL_OF(attempt).named_incarnation[each_node]
        }
    :: else
    fi;
    /* Two layouts for one epoch would let two sequencers grant the same positions. */
    CHECK(promise4_write_once, layouts[INSTANCE_OF(attempt) + 1].origin == attempts[attempt].proposed_origin);
    enter_phase(attempt, FINISHED)
}

/* Faults. The tolerance is f unrepaired disk faults. */

inline restart_server(node) {
    layout_servers[node].incarnation++;
    ADD(DISK(node).start_records, layout_servers[node].incarnation);
    reset_query(node)
}

#ifdef WITH_EXCESS_DISK_FAULTS
#define TOLERATES_DISK_FAULT true
#else
#define TOLERATES_DISK_FAULT (unrepaired_fault_count < TOLERANCE)
#endif

inline restart_with_empty_disk(node) {
    TOLERATES_DISK_FAULT && DISK(node).layout_epoch != NONE ->
    COUNT_FAULT(unrepaired_fault_count);
    store_layout(node, NONE);
    DISK(node).start_records = 0;
    restart_server(node)
}

/* The disk returns to its state at a clean stop of the named incarnation that had not voted. Nothing reveals that. */
inline restart_with_volume_snapshot(node) {
    TOLERATES_DISK_FAULT && layout_servers[node].incarnation > 0 && !CONTAINS(named_voters, node) ->
    COUNT_FAULT(unrepaired_fault_count);
    store_layout(node, 0);
    restart_server(node)
}

/* The server may go on running, as if it were only partitioned. */
inline declare_lost(node) {
    TOLERATES_DISK_FAULT && MAY_DECLARE_LOST(lost_servers[current_epoch], node) ->
    COUNT_FAULT(unrepaired_fault_count);
    ADD(lost_servers[current_epoch], node)
}

/* The worst old disk keeps its start records, so that nothing reveals its age. */
inline restart_with_old_layout(node, epoch) {
    TOLERATES_DISK_FAULT && DISK(node).layout_epoch != NONE && epoch <= DISK(node).layout_epoch ->
    COUNT_FAULT(unrepaired_fault_count);
    store_layout(node, epoch);
    restart_server(node)
}

inline restart_with_old_vote(node, attempt) {
    TOLERATES_DISK_FAULT && DISK(node).layout_epoch != NONE && INSTANCE_OF(attempt) <= DISK(node).layout_epoch &&
    (attempts[attempt].phase == ACCEPTING || attempts[attempt].phase == FINISHED) ->
    restart_with_old_layout(node, INSTANCE_OF(attempt));
    DISK(node).promised_ballot = BALLOT_OF(attempt);
    DISK(node).accepted_ballot = BALLOT_OF(attempt);
    DISK(node).accepted_origin = attempts[attempt].proposed_origin
}

#ifdef MUTANT_RULE_3_REJOIN_WITHOUT_LAYOUT
#define HAS_REJOINED(node) IS_NAMED(node, current_epoch)
#else
#define HAS_REJOINED(node) (IS_NAMED(node, current_epoch) && DISK(node).layout_epoch == current_epoch)
#endif

inline complete_repair() {
    unrepaired_fault_count > 0 && lost_servers[current_epoch] == 0 ->
    is_repaired = true;
    for (each_node : 0 .. SERVER_COUNT - 1) {
        is_repaired = is_repaired && (!CONTAINS(layouts[current_epoch].servers, each_node) || HAS_REJOINED(each_node))
    }
    unrepaired_fault_count = (is_repaired -> 0 : unrepaired_fault_count)
}
