/* Crashes, restarts and disk faults (rule 3). */

/* The epoch of each stripe's last unrepaired disk fault. The tolerance is f such faults in a stripe. */
byte disk_fault_epoch[STRIPE_COUNT] = NONE;
byte unrepaired_fault_count[STRIPE_COUNT];
hidden byte each_position;

inline restart_gateway() {
    gateway_incarnation++;
    next_request_id = 0
}

inline crash_gateway_permanently() {
    !are_writes_lost -> are_writes_lost = true
}

/* The sequencer has no durable state, and its next incarnation is not named in this epoch. */
inline restart_sequencer(epoch) {
    sequencers[epoch].is_running ->
#ifdef MUTANT_RULE_3_SEQUENCER_RESUMES
    sequencers[epoch].next_offset = sequencers[epoch].watermark
#else
    sequencers[epoch].is_running = false
#endif
}

inline discard_write_buffer(node) {
    for (each_position : 0 .. POSITION_COUNT - 1) {
        nodes[node].is_buffered[each_position] = false
    }
    nodes[node].needs_fsync = false
}

/*
 * A crash, a power loss or a failed fsync. Start-up counts only what a successful fsync covered. The mutant
 * counts what a failed fsync left in a cache of the kernel or the device, which is gone after the next restart.
 */
inline restart_node(node) {
    IS_RUNNING(node) ->
    nodes[node].incarnation++;
#ifdef MUTANT_RULE_3_TRUST_PAGE_CACHE
    for (each_position : 0 .. POSITION_COUNT - 1) {
        nodes[node].disk.has_entry[each_position] =
            nodes[node].disk.has_entry[each_position] && !nodes[node].is_only_cached[each_position];
        nodes[node].is_only_cached[each_position] =
            nodes[node].is_buffered[each_position] && !nodes[node].disk.has_entry[each_position];
        nodes[node].disk.has_entry[each_position] =
            nodes[node].disk.has_entry[each_position] || nodes[node].is_only_cached[each_position]
    }
    check_durability();
#endif
    discard_write_buffer(node)
}

#ifdef WITH_EXCESS_DISK_FAULTS
#define TOLERATES_DISK_FAULT(node) IS_RUNNING(node)
#else
#define TOLERATES_DISK_FAULT(node) (IS_RUNNING(node) && unrepaired_fault_count[STRIPE_OF(node)] < TOLERANCE)
#endif

inline record_disk_fault(node) {
    disk_fault_epoch[STRIPE_OF(node)] = current_epoch;
    COUNT_FAULT(unrepaired_fault_count[STRIPE_OF(node)]);
    check_durability()
}

inline crash_node_permanently(node) {
    TOLERATES_DISK_FAULT(node) ->
    nodes[node].incarnation = NONE;
    discard_write_buffer(node);
    record_disk_fault(node)
}

inline restart_with_empty_disk(node) {
    TOLERATES_DISK_FAULT(node) ->
    restart_node(node);
    for (each_position : 0 .. POSITION_COUNT - 1) {
        nodes[node].disk.has_entry[each_position] = false;
        nodes[node].disk.has_marker[each_position] = false
    }
    for (each_epoch : 0 .. EPOCH_COUNT) {
        nodes[node].disk.start_records[each_epoch] = 0
    }
#ifdef WITH_CHECKSUM_FAILURES
    for (each_epoch : 0 .. EPOCH_COUNT - 1) {
        nodes[node].disk.lost_end_offset[each_epoch] = 0
    }
#endif
    nodes[node].disk.trim_offset = 0;
    record_disk_fault(node)
}

/* The node may go on running, as if it were only partitioned, but its copies no longer count as durable. */
inline declare_lost(node) {
    TOLERATES_DISK_FAULT(node) && MAY_DECLARE_LOST(lost_nodes, node) && (lost_nodes == 0 || lost_epoch == current_epoch) ->
    ADD(lost_nodes, node);
    lost_epoch = current_epoch;
    record_disk_fault(node)
}

/*
 * A node that is only partitioned can be replaced by one with the same id and an empty disk. The replaced
 * process still acknowledges and confirms, and no Seal reaches it.
 */
byte replaced_node, replaced_epoch = NONE;

inline replace_running_node(node) {
    TOLERATES_DISK_FAULT(node) && IS_SERVING(node, current_epoch) ->
    replaced_node = node;
    replaced_epoch = current_epoch;
    restart_with_empty_disk(node)
}

inline acknowledge_as_replaced_node(offset, is_marker) {
    replaced_epoch != NONE && STRIPE_OF(offset) == STRIPE_OF(replaced_node) &&
    (is_marker -> sequencers[replaced_epoch].has_issued_marker[offset] :
        candidate_entry[AT(replaced_epoch, offset)] != NONE) ->
    handle_Acknowledge(replaced_node, replaced_epoch, offset, is_marker)
}

inline confirm_as_replaced_node() {
    replaced_epoch != NONE && barrier.request_epoch == replaced_epoch && STRIPE_OF(replaced_node) == 0 ->
    add_to_quorum(barrier.confirmations, replaced_node)
}

inline keep_or_lose(record) {
    if
    :: record != 0 -> record = 0
    :: true
    fi
}

/* An old disk holds any subset of the records. This action is nondeterministic, so it cannot be in a d_step. */
inline restart_with_old_disk(node, index) {
    d_step { TOLERATES_DISK_FAULT(node) -> restart_node(node) };
    for (index : 0 .. POSITION_COUNT - 1) {
        keep_or_lose(nodes[node].disk.has_entry[index]);
        keep_or_lose(nodes[node].disk.has_marker[index])
    }
    for (index : 0 .. EPOCH_COUNT - 1) {
        keep_or_lose(nodes[node].disk.start_records[index])
    }
    keep_or_lose(nodes[node].disk.trim_offset);
    d_step { index = 0; record_disk_fault(node) }
}

/* A replica's own seal is not enough: until a layout holds the segment, a controller may rely on its report. */
#ifdef MUTANT_RULE_3_SURVIVE_CHECKSUM_FAILURE
#define IS_SEGMENT_DECIDED(node, epoch) IS_SEALED(node, epoch)
#else
#define IS_SEGMENT_DECIDED(node, epoch) (epoch < current_epoch)
#endif

/* The disk knows a bound of the damaged entry's offset. The lowest bound is the worst case. */
inline fail_checksum(node, epoch, offset) {
    TOLERATES_DISK_FAULT(node) && HAS_ENTRY(node, epoch, offset) ->
    HAS_ENTRY(node, epoch, offset) = false;
    if
    :: IS_SEGMENT_DECIDED(node, epoch)
    :: else ->
#ifndef MUTANT_RULE_5_DAMAGE_IS_TORN_TAIL
        nodes[node].disk.lost_end_offset[epoch] = MAX(nodes[node].disk.lost_end_offset[epoch], offset + 1);
#endif
        restart_node(node)
    fi;
    record_disk_fault(node)
}

/* Only start-up reads markers. Without its marker, an entry would pass for a kept one. */
inline fail_marker_checksum(node, epoch, offset) {
    TOLERATES_DISK_FAULT(node) && HAS_MARKER(node, epoch, offset) ->
    HAS_MARKER(node, epoch, offset) = false;
#ifndef MUTANT_RULE_4_LOST_MARKER_KEEPS_START_RECORD
    nodes[node].disk.start_records[epoch] = 0;
#endif
    restart_node(node);
    record_disk_fault(node)
}

/* After an epoch change, a stripe is repaired once each member is running as named and has caught up. */
hidden byte is_repaired;

inline complete_repair(stripe) {
    disk_fault_epoch[stripe] < current_epoch ->
    is_repaired = true;
    for (each_node : 0 .. SERVER_COUNT - 1) {
        if
        :: CONTAINS(GROUP(current_epoch, stripe), each_node) ->
            is_repaired = is_repaired && IS_NAMED(each_node, current_epoch);
#ifndef MUTANT_RULE_3_REPAIRED_BEFORE_CATCH_UP
            for (each_offset : checkpoint_offset .. layouts[current_epoch].first_offset - 1) {
                is_repaired = is_repaired && (STRIPE_OF(each_offset) != stripe ||
                    is_sealed_no_op[each_offset] || HOLDS_DECIDED_ENTRY(each_node, each_offset))
            }
#endif
        :: else
        fi
    }
    unrepaired_fault_count[stripe] = (is_repaired -> 0 : unrepaired_fault_count[stripe]);
    disk_fault_epoch[stripe] = (is_repaired -> NONE : disk_fault_epoch[stripe])
}
