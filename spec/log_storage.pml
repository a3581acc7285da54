/* A storage node: write, fsync, markers, seal, copy, repair and trim (rules 2, 5 and 6). */

#define STORES(node, offset) (STRIPE_OF(node) == STRIPE_OF(offset) && offset >= nodes[node].disk.trim_offset)
#define HAS_ENTRY(node, epoch, offset) nodes[node].disk.has_entry[AT(epoch, offset)]
#define HAS_MARKER(node, epoch, offset) nodes[node].disk.has_marker[AT(epoch, offset)]

inline handle_Write(node, epoch, offset) {
    candidate_entry[AT(epoch, offset)] != NONE && HAS_WRITE(epoch, offset) && !are_writes_lost &&
    IS_SERVING(node, epoch) && STORES(node, offset) && !nodes[node].is_buffered[AT(epoch, offset)] &&
    (!HAS_ENTRY(node, epoch, offset) || NEEDS_ENTRY_ACK(node, epoch, offset)) ->
    nodes[node].is_buffered[AT(epoch, offset)] = true;
#ifdef MUTANT_RULE_2_ACKNOWLEDGE_BEFORE_FSYNC
    handle_Acknowledge(node, epoch, offset, false);
#endif
    nodes[node].needs_fsync = true
}

inline flush_write_buffer(node) {
    for (each_epoch : 0 .. EPOCH_COUNT - 1) {
        for (each_offset : 0 .. OFFSET_COUNT - 1) {
            if
            :: nodes[node].is_buffered[AT(each_epoch, each_offset)] ->
                nodes[node].is_buffered[AT(each_epoch, each_offset)] = false;
                HAS_ENTRY(node, each_epoch, each_offset) = STORES(node, each_offset);
                handle_Acknowledge(node, each_epoch, each_offset, false)
            :: else
            fi
        }
    }
    nodes[node].needs_fsync = false
}

inline complete_fsync(node) {
    nodes[node].needs_fsync -> flush_write_buffer(node)
}

/* A marker hides the entry but does not delete it: a recovery that misses the marker may keep the entry. */
inline handle_WriteMarkers(node, epoch, offset) {
    sequencers[epoch].has_issued_marker[offset] && IS_SERVING(node, epoch) && STORES(node, offset) &&
    !HAS_MARKER(node, epoch, offset) ->
    HAS_MARKER(node, epoch, offset) = true;
#ifdef MUTANT_RULE_6_MARKER_DELETES_ENTRY
    HAS_ENTRY(node, epoch, offset) = false;
    check_durability();
#endif
    handle_Acknowledge(node, epoch, offset, true)
}

/* The record of Seal fences `epoch`, and is this incarnation's start record of the next epoch. */
inline handle_Seal(node, epoch) {
    IS_RUNNING(node) ->
#ifndef MUTANT_RULE_5_ACKNOWLEDGE_AFTER_SEAL
    flush_write_buffer(node);
#endif
    ADD(nodes[node].disk.start_records[epoch + 1], nodes[node].incarnation)
}

/* A copy is durable before its reply, and is never acknowledged to the sequencer. */
inline handle_CopyEntry(node, epoch, offset) {
    IS_RUNNING(node) && STRIPE_OF(node) == STRIPE_OF(offset) ->
#ifdef MUTANT_RULE_5_ACKNOWLEDGE_COPY
    if
    :: IS_NAMED(node, epoch) -> handle_Acknowledge(node, epoch, offset, false)
    :: else
    fi;
#endif
    HAS_ENTRY(node, epoch, offset) = STORES(node, offset)
}

#define IS_IN_SEALED_SEGMENT(offset) (sealed_trim_offset <= offset && offset < layouts[current_epoch].first_offset)
#define IS_IN_SEGMENT(epoch, offset) (layouts[epoch].first_offset <= offset && \
    (epoch == current_epoch || (epoch < current_epoch && offset < layouts[(epoch + 1) % EPOCH_COUNT].first_offset)))

/*
 * A current member reads a kept or released entry that it lacks from `source`, a current or former member
 * (ReadEntries). Like a copy, it is never acknowledged.
 */
inline repair_entry(node, source, offset) {
    IS_NAMED(node, current_epoch) && STORES(node, offset) && sealed_trim_offset <= offset &&
    IS_DECIDED_ENTRY(offset) && !HOLDS_DECIDED_ENTRY(node, offset) &&
    IS_RUNNING(source) && HOLDS_DECIDED_ENTRY(source, offset) ->
    HOLDS_DECIDED_ENTRY(node, offset) = true
}

/* Rule 11: the manifest of the checkpoint is a released entry, here at `offset`, and is not trimmed itself. */
inline handle_Trim(node, offset) {
    IS_RUNNING(node) && IS_DECIDED_ENTRY(offset) && nodes[node].disk.trim_offset < offset ->
    nodes[node].disk.trim_offset = offset;
    checkpoint_offset = MAX(checkpoint_offset, offset);
    for (each_epoch : 0 .. EPOCH_COUNT - 1) {
        for (each_offset : 0 .. offset - 1) {
            HAS_ENTRY(node, each_epoch, each_offset) = false;
            HAS_MARKER(node, each_epoch, each_offset) = false
        }
    }
}
