/* A controller: seal, copy and propose the next layout (rules 4 and 5). */

mtype = { IDLE, SEALING, COPYING };

typedef Controller {
    mtype phase = IDLE;
    byte sealing_epoch;
    byte replied;                          /* sets of nodes */
    byte replied_as_current;
    byte without_start_record;
    byte replied_incarnation[SERVER_COUNT];
    byte reported_trim_offset;
    bool has_reported_marker[OFFSET_COUNT];
    byte holders[OFFSET_COUNT];            /* the nodes that reported the entry or replied Copied */
#ifdef WITH_CHECKSUM_FAILURES
    byte damaged_nodes[OFFSET_COUNT];      /* the nodes whose reported lostOffset covers the offset */
#endif
    int pending_copies                     /* the set of kept offsets with fewer than f+1 holders */
}

Controller controllers[CONTROLLER_COUNT];
hidden byte segment_end, kept_outcome;

#define SEALING_EPOCH(controller) controllers[controller].sealing_epoch
#define MAY_RECONFIGURE(controller) (controllers[controller].phase == IDLE && current_epoch < EPOCH_COUNT - 1)

inline start_reconfiguration(controller) {
    MAY_RECONFIGURE(controller) ->
    controllers[controller].phase = SEALING;
    SEALING_EPOCH(controller) = current_epoch
}

/* Any later incarnation can record a delayed Seal, so only the named incarnation's record proves the disk's age. */
#ifdef MUTANT_RULE_4_START_RECORD_WITHOUT_INCARNATION
#define HAS_START_RECORD(node, epoch) (nodes[node].disk.start_records[epoch] != 0)
#else
#define HAS_START_RECORD(node, epoch) \
    CONTAINS(nodes[node].disk.start_records[epoch], layouts[epoch].named_incarnation[node])
#endif
#define LACKS_START_RECORD(node, epoch) (!HAS_START_RECORD(node, epoch))

inline merge_report(controller, node, epoch) {
    ADD_IF(IS_CURRENT(node, epoch), controllers[controller].replied_as_current, node);
    ADD_IF(!HAS_START_RECORD(node, epoch), controllers[controller].without_start_record, node);
#ifndef MUTANT_RULE_5_IGNORE_TRIM_OFFSET
    controllers[controller].reported_trim_offset =
        MAX(controllers[controller].reported_trim_offset, nodes[node].disk.trim_offset);
#endif
    for (each_offset : 0 .. OFFSET_COUNT - 1) {
#ifdef WITH_CHECKSUM_FAILURES
        ADD_IF(each_offset < nodes[node].disk.lost_end_offset[epoch] && STRIPE_OF(each_offset) == STRIPE_OF(node),
            controllers[controller].damaged_nodes[each_offset], node);
#endif
        if
#ifndef MUTANT_RULE_5_IGNORE_MARKERS
        :: controllers[controller].has_reported_marker[each_offset] || HAS_MARKER(node, epoch, each_offset) ->
            controllers[controller].has_reported_marker[each_offset] = true;
            controllers[controller].holders[each_offset] = 0
#endif
        :: else -> ADD_IF(HAS_ENTRY(node, epoch, each_offset), controllers[controller].holders[each_offset], node)
        fi
    }
}

/*
 * A reply from a spare, or one after the recovery quorum, only makes its sender eligible for the next layout.
 * The probing phase is the prefix of SEALING in which only unnamed incarnations have replied.
 */
inline handle_Sealed(controller, node) {
    controllers[controller].phase != IDLE && !CONTAINS(controllers[controller].replied, node) && IS_RUNNING(node) ->
    handle_Seal(node, SEALING_EPOCH(controller));
    ADD(controllers[controller].replied, node);
    controllers[controller].replied_incarnation[node] = nodes[node].incarnation;
    if
    :: controllers[controller].phase == SEALING && CONTAINS(layouts[SEALING_EPOCH(controller)].members, node) ->
        merge_report(controller, node, SEALING_EPOCH(controller))
    :: else
    fi
}

#define IS_STRIPE_SEALED(controller, stripe) \
    (IS_SEAL_QUORUM(GROUP(SEALING_EPOCH(controller), stripe), \
        controllers[controller].replied | LOST_IN(SEALING_EPOCH(controller)), \
        controllers[controller].replied_as_current) && \
    !IS_REFUSED(GROUP(SEALING_EPOCH(controller), stripe), controllers[controller].without_start_record | \
        LOST_DISKS(LOST_IN(SEALING_EPOCH(controller)), controllers[controller].replied)))
#ifdef MUTANT_RULE_5_SEAL_ONE_STRIPE
#define IS_EPOCH_SEALED(controller) IS_STRIPE_SEALED(controller, 0)
#else
#define IS_EPOCH_SEALED(controller) FOR_ALL_STRIPES(IS_STRIPE_SEALED, controller)
#endif

#define IS_KEPT(controller, offset) \
    (offset >= controllers[controller].reported_trim_offset && controllers[controller].holders[offset] != 0)
#define IS_ON_ALL_REMAINING_MEMBERS(controller, offset) IS_SUBSET(GROUP(SEALING_EPOCH(controller), STRIPE_OF(offset)), \
    controllers[controller].holders[offset] | LOST_IN(SEALING_EPOCH(controller)))

/* An offset without a record is refused if damage may hide a quorum that acknowledged it (OFFSET_COUNT <= 2). */
#ifdef WITH_CHECKSUM_FAILURES
#define MAY_BE_LOST(controller, offset) (controllers[controller].damaged_nodes[offset] != 0 && \
    offset >= controllers[controller].reported_trim_offset && controllers[controller].holders[offset] == 0 && \
    !controllers[controller].has_reported_marker[offset] && \
    HAS_MORE_THAN_F(GROUP(SEALING_EPOCH(controller), STRIPE_OF(offset)) & (~controllers[controller].replied | \
        controllers[controller].without_start_record | controllers[controller].damaged_nodes[offset])))
#else
#define MAY_BE_LOST(controller, offset) false
#endif

inline finish_sealing(controller) {
    controllers[controller].phase == SEALING && IS_EPOCH_SEALED(controller) &&
    !MAY_BE_LOST(controller, 0) && !MAY_BE_LOST(controller, OFFSET_COUNT - 1) ->
    for (each_offset : 0 .. OFFSET_COUNT - 1) {
#ifdef WITH_CHECKSUM_FAILURES
        controllers[controller].damaged_nodes[each_offset] = 0;
#endif
        if
        :: IS_KEPT(controller, each_offset) && !HAS_MORE_THAN_F(controllers[controller].holders[each_offset]) &&
            !IS_ON_ALL_REMAINING_MEMBERS(controller, each_offset) ->
            ADD(controllers[controller].pending_copies, each_offset)
        :: else
        fi
    }
    controllers[controller].phase = COPYING;
    controllers[controller].replied_as_current = 0;
    controllers[controller].without_start_record = 0
}

/* An offset is pending until f + 1 nodes of its stripe hold it. */
inline handle_Copied(controller, node, offset) {
    CONTAINS(controllers[controller].pending_copies, offset) &&
    !CONTAINS(controllers[controller].holders[offset], node) &&
    IS_RUNNING(node) && STRIPE_OF(node) == STRIPE_OF(offset) ->
    handle_CopyEntry(node, SEALING_EPOCH(controller), offset);
    add_to_quorum(controllers[controller].holders[offset], node);
    controllers[controller].pending_copies = (HAS_MORE_THAN_F(controllers[controller].holders[offset]) ->
        WITHOUT(controllers[controller].pending_copies, offset) : controllers[controller].pending_copies)
}

inline reset_controller(controller) {
    controllers[controller].phase = IDLE;
    SEALING_EPOCH(controller) = 0;
    controllers[controller].replied = 0;
    controllers[controller].replied_as_current = 0;
    controllers[controller].without_start_record = 0;
    controllers[controller].reported_trim_offset = 0;
    controllers[controller].pending_copies = 0;
    for (each_node : 0 .. SERVER_COUNT - 1) {
        controllers[controller].replied_incarnation[each_node] = 0
    }
    for (each_offset : 0 .. OFFSET_COUNT - 1) {
#ifdef WITH_CHECKSUM_FAILURES
        controllers[controller].damaged_nodes[each_offset] = 0;
#endif
        controllers[controller].has_reported_marker[each_offset] = false;
        controllers[controller].holders[each_offset] = 0
    }
}

inline decide_segment(controller) {
    segment_end = layouts[current_epoch].first_offset;
    for (each_offset : segment_end .. OFFSET_COUNT - 1) {
        if
        :: controllers[controller].has_reported_marker[each_offset] ||
            controllers[controller].holders[each_offset] != 0 -> segment_end = each_offset + 1
        :: else
        fi
    }
    sealed_trim_offset = MAX(sealed_trim_offset, controllers[controller].reported_trim_offset);
    for (each_offset : MAX(layouts[current_epoch].first_offset, sealed_trim_offset) .. segment_end - 1) {
        is_sealed_no_op[each_offset] = !IS_KEPT(controller, each_offset);
        kept_outcome = (IS_KEPT(controller, each_offset) -> candidate_entry[AT(current_epoch, each_offset)] : NO_OP);
        record_decision(current_epoch, each_offset, kept_outcome)
    }
    CHECK(promise5_no_silent_loss, segment_end >= decided_count);
    check_durability()
}

inline start_next_epoch(controller, next_members) {
    current_epoch++;
    layouts[current_epoch].members = next_members;
    layouts[current_epoch].first_offset = segment_end;
    for (each_node : 0 .. SERVER_COUNT - 1) {
        layouts[current_epoch].named_incarnation[each_node] =
            (CONTAINS(next_members, each_node) -> controllers[controller].replied_incarnation[each_node] : NONE)
    }
    sequencers[current_epoch].is_running = true;
    sequencers[current_epoch].next_offset = segment_end;
    sequencers[current_epoch].watermark = segment_end
}

/* No reply shows more as released than the sequencer's watermark, so skipping those copies is the worst case. */
#ifdef MUTANT_RULE_5_NO_COPY
#define AWAITS_COPIES(controller) false
#else
#define AWAITS_COPIES(controller) \
    ((controllers[controller].pending_copies >> sequencers[SEALING_EPOCH(controller)].watermark) != 0)
#endif
#define HAS_GROUP(node_set, stripe) HAS_MORE_THAN_F((node_set) & NODES_OF(stripe))

/* The first proposal for an epoch is decided. A later one only ends its controller's attempt. */
inline propose_layout(controller, next_members) {
    controllers[controller].phase == COPYING && !AWAITS_COPIES(controller) &&
    IS_SUBSET(next_members, controllers[controller].replied) && FOR_ALL_STRIPES(HAS_GROUP, next_members) ->
    if
    :: SEALING_EPOCH(controller) == current_epoch ->
        decide_segment(controller);
        start_next_epoch(controller, next_members)
    :: else
    fi;
    reset_controller(controller)
}
