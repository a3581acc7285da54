/* A reader (rules 2 and 6) and a gateway's read barrier (rule 7). */

byte reader_offset;                        /* the next offset to apply */
byte pushed_epoch = NONE;                  /* the epoch of the entry that the reader holds for reader_offset */
hidden byte read_outcome;

inline apply_outcome(outcome) {
    CHECK(promise3_consistent_prefix, outcome == decided_entry[reader_offset]);
    reader_offset++;
    pushed_epoch = NONE
}

/* An entry is pushed before it is durable, and may be discarded later. */
inline handle_PushEntry(node, epoch) {
    reader_offset < OFFSET_COUNT && (pushed_epoch == NONE || pushed_epoch < epoch) && IS_RUNNING(node) &&
    (nodes[node].is_buffered[AT(epoch, reader_offset)] || HAS_ENTRY(node, epoch, reader_offset)) ->
    pushed_epoch = epoch
}

#ifdef MUTANT_RULE_6_PUSHED_ENTRY_WITHOUT_EPOCH
#define HAS_PUSHED_ENTRY(epoch) (pushed_epoch != NONE)
#else
#define HAS_PUSHED_ENTRY(epoch) (pushed_epoch == epoch)
#endif
#ifdef MUTANT_RULE_2_ENTRY_OVERRIDES_MARKER
#define IS_RELEASED_NO_OP(epoch) (sequencers[epoch].has_issued_marker[reader_offset] && !HAS_PUSHED_ENTRY(epoch))
#else
#define IS_RELEASED_NO_OP(epoch) sequencers[epoch].has_issued_marker[reader_offset]
#endif

inline handle_Release(epoch) {
    layouts[epoch].first_offset <= reader_offset && reader_offset < sequencers[epoch].watermark &&
    sequencers[epoch].is_running && (IS_RELEASED_NO_OP(epoch) || HAS_PUSHED_ENTRY(epoch)) ->
    read_outcome = (IS_RELEASED_NO_OP(epoch) -> NO_OP : candidate_entry[AT(pushed_epoch, reader_offset)]);
    apply_outcome(read_outcome)
}

inline skip_sealed_no_op() {
    IS_IN_SEALED_SEGMENT(reader_offset) && is_sealed_no_op[reader_offset] -> apply_outcome(NO_OP)
}

#ifdef MUTANT_RULE_6_READ_WITHOUT_EPOCH
#define MATCHES_REQUESTED_EPOCH(epoch) true
#else
#define MATCHES_REQUESTED_EPOCH(epoch) IS_IN_SEGMENT(epoch, reader_offset)
#endif
#ifdef MUTANT_RULE_6_MISSING_ENTRY_IS_NO_OP
#define ANSWERS_READ(node, epoch) true
#else
#define ANSWERS_READ(node, epoch) HAS_ENTRY(node, epoch, reader_offset)
#endif

/* The reader asks only current members. One that lacks the entry proves nothing, so its reply is not a step. */
inline handle_ReadEntries(node, epoch) {
    IS_IN_SEALED_SEGMENT(reader_offset) && !is_sealed_no_op[reader_offset] && MATCHES_REQUESTED_EPOCH(epoch) &&
    IS_RUNNING(node) && CONTAINS(GROUP(current_epoch, STRIPE_OF(reader_offset)), node) && ANSWERS_READ(node, epoch) ->
    read_outcome = (HAS_ENTRY(node, epoch, reader_offset) -> candidate_entry[AT(epoch, reader_offset)] : NO_OP);
    apply_outcome(read_outcome)
}

inline restore_checkpoint() {
    reader_offset < checkpoint_offset ->
    reader_offset = checkpoint_offset;
    pushed_epoch = NONE
}

typedef Barrier {
    byte request_epoch = NONE;             /* of the layout that the gateway holds, which may be stale */
    byte decided_at_arrival;               /* history: decided_count when the read arrived */
    byte reported_watermark = NONE;
    byte confirmations
}

Barrier barrier;

/* The gateway sends WatermarkRequest and ConfirmRequest in parallel. */
inline start_barrier(epoch) {
    barrier.request_epoch == NONE && epoch <= current_epoch ->
    barrier.request_epoch = epoch;
    barrier.decided_at_arrival = decided_count
}

inline handle_WatermarkRequest(epoch) {
    barrier.request_epoch == epoch && barrier.reported_watermark == NONE && sequencers[epoch].is_running ->
    barrier.reported_watermark = sequencers[epoch].watermark
}

#ifdef MUTANT_RULE_7_RESTARTED_NODE_CONFIRMS
#define CONFIRMS(node, epoch) (IS_RUNNING(node) && !IS_SEALED(node, epoch))
#else
#define CONFIRMS(node, epoch) IS_SERVING(node, epoch)
#endif

inline handle_ConfirmRequest(node, epoch) {
    barrier.request_epoch == epoch && STRIPE_OF(node) == 0 && !CONTAINS(barrier.confirmations, node) &&
    CONFIRMS(node, epoch) ->
    add_to_quorum(barrier.confirmations, node)
}

#ifdef MUTANT_RULE_7_ONE_CONFIRMATION
#define IS_CONFIRMED (barrier.confirmations != 0)
#else
#define IS_CONFIRMED HAS_MORE_THAN_F(barrier.confirmations)
#endif

inline complete_barrier() {
    barrier.reported_watermark != NONE && IS_CONFIRMED ->
#ifdef MUTANT_RULE_7_JOIN_RUNNING_BARRIER
    barrier.decided_at_arrival = decided_count;
#endif
    CHECK(promise2_serializability, barrier.reported_watermark >= barrier.decided_at_arrival);
    barrier.request_epoch = NONE;
    barrier.decided_at_arrival = 0;
    barrier.reported_watermark = NONE;
    barrier.confirmations = 0
}
