/* The gateway and the sequencer: grant, hole filling and release (rules 1 and 2). */

byte next_request_id;
hidden byte released_outcome;

/* Batches are interchangeable, so they are requested in order. */
#define IS_NEXT_BATCH(batch) (batch == 0 || batches[MAX(batch, 1) - 1].request_incarnation != NONE)

inline send_GrantRequest(batch) {
    batches[batch].request_incarnation == NONE && IS_NEXT_BATCH(batch) ->
    batches[batch].request_incarnation = gateway_incarnation;
    batches[batch].request_id = next_request_id;
    next_request_id++
}

inline grant_next_offset(epoch, batch) {
    grants[AT(epoch, sequencers[epoch].next_offset)].grantee_incarnation = batches[batch].request_incarnation;
    grants[AT(epoch, sequencers[epoch].next_offset)].granted_request_id = batches[batch].request_id;
    sequencers[epoch].next_offset++
}

/* The sequencer does not detect duplicates: each delivery of a request gets another offset. */
inline handle_GrantRequest(epoch, batch) {
    sequencers[epoch].is_running && sequencers[epoch].next_offset < OFFSET_COUNT &&
    batches[batch].request_incarnation != NONE && batches[batch].bind_epoch == NONE ->
    grant_next_offset(epoch, batch)
}

#ifdef MUTANT_RULE_1_GRANT_WITHOUT_INCARNATION
#define NAMES_GATEWAY(grant) (grant.grantee_incarnation != NONE)
#else
#define NAMES_GATEWAY(grant) (grant.grantee_incarnation == gateway_incarnation)
#endif
#ifdef MUTANT_RULE_1_USE_EVERY_GRANT
#define AWAITS_GRANT(batch) true
#else
#define AWAITS_GRANT(batch) (!batches[batch].has_grant)
#endif

/* The gateway sends Write to every replica of the offset's stripe. */
inline handle_Grant(batch, epoch, offset) {
    batches[batch].request_incarnation == gateway_incarnation && AWAITS_GRANT(batch) &&
    NAMES_GATEWAY(grants[AT(epoch, offset)]) &&
    grants[AT(epoch, offset)].granted_request_id == batches[batch].request_id ->
    CHECK(promise4_write_once,
        candidate_entry[AT(epoch, offset)] == NONE || candidate_entry[AT(epoch, offset)] == batch);
    candidate_entry[AT(epoch, offset)] = batch;
    batches[batch].has_grant = true
}

#ifdef MUTANT_RULE_2_RELEASE_AFTER_MARKER
#define MAY_RELEASE_ENTRY(epoch, offset) true
#else
#define MAY_RELEASE_ENTRY(epoch, offset) (!sequencers[epoch].has_issued_marker[offset])
#endif

/* State reduction: an acknowledgement that cannot affect a release is dropped, and all quorums are equal. */
#define NEEDS_ACK(acks, node, epoch, offset) \
    (offset >= sequencers[epoch].watermark && !CONTAINS(sequencers[epoch].acks[offset], node))
#define NEEDS_ENTRY_ACK(node, epoch, offset) \
    (MAY_RELEASE_ENTRY(epoch, offset) && NEEDS_ACK(entry_acks, node, epoch, offset))

inline add_to_quorum(node_set, node) {
    ADD(node_set, node);
    node_set = (HAS_MORE_THAN_F(node_set) -> ALL_NODES : node_set)
}

inline handle_Acknowledge(node, epoch, offset, is_marker) {
    if
    :: is_marker && NEEDS_ACK(marker_acks, node, epoch, offset) ->
        add_to_quorum(sequencers[epoch].marker_acks[offset], node)
    :: !is_marker && NEEDS_ENTRY_ACK(node, epoch, offset) ->
        add_to_quorum(sequencers[epoch].entry_acks[offset], node)
    :: else
    fi
}

/*
 * The timeout of a hole may expire at any time. The Filled that goes with WriteMarkers decides nothing:
 * a recovery that sees no marker keeps the entry. The second append is another batch of this model.
 */
inline send_WriteMarkers(epoch, offset) {
    sequencers[epoch].is_running && !sequencers[epoch].has_issued_marker[offset] &&
    sequencers[epoch].watermark <= offset && offset < sequencers[epoch].next_offset ->
    sequencers[epoch].has_issued_marker[offset] = true;
#ifdef MUTANT_RULE_2_FILLED_IS_FINAL
    record_decision(epoch, offset, NO_OP);
#endif
    sequencers[epoch].entry_acks[offset] =
        (MAY_RELEASE_ENTRY(epoch, offset) -> sequencers[epoch].entry_acks[offset] : 0)
}

#ifdef MUTANT_RULE_2_RELEASE_WITH_ONE_ACK
#define IS_DURABLE(acks) (acks != 0)
#else
#define IS_DURABLE(acks) HAS_MORE_THAN_F(acks)
#endif
#define IS_ENTRY_DURABLE(epoch, offset) \
    (MAY_RELEASE_ENTRY(epoch, offset) && IS_DURABLE(sequencers[epoch].entry_acks[offset]))

inline send_Release(epoch, offset) {
    sequencers[epoch].is_running && offset == sequencers[epoch].watermark &&
    (IS_ENTRY_DURABLE(epoch, offset) || IS_DURABLE(sequencers[epoch].marker_acks[offset])) ->
    released_outcome = (IS_ENTRY_DURABLE(epoch, offset) -> candidate_entry[AT(epoch, offset)] : NO_OP);
    record_decision(epoch, offset, released_outcome);
    check_durability();
    sequencers[epoch].entry_acks[offset] = 0;
    sequencers[epoch].marker_acks[offset] = 0;
    sequencers[epoch].watermark++
}
