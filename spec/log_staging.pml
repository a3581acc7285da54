/*
 * Staged appends (rule 1). A gateway sends Stage to the replicas of a stripe and BindRequest to the sequencer,
 * whose Bind tells the replicas what to store at an offset. The batches of one Bind share one outcome, so one
 * of them stands for all. A replica that has evicted a batch behaves like one that never received it.
 *
 * State reduction: all replicas of a stripe are sent the same Stage and Bind, so what one has staged or merged
 * counts for all. One that lacks either message behaves like one that loses its Write.
 */
typedef Staging {
    bool is_accepted[BATCH_COUNT];         /* a later copy of the request is dropped */
    bool is_queued[BATCH_COUNT];           /* accepted, and waiting for an offset of its stripe */
    bool is_bound[OFFSET_COUNT];
    bool is_merged[OFFSET_COUNT]
}

Staging staging[EPOCH_COUNT];
bool is_staged[BATCH_COUNT];
hidden byte merged_entry, each_batch;

#define IS_STAGED(node, batch) (is_staged[batch] && batches[batch].staged_stripe == STRIPE_OF(node))
#define HAS_WRITE(epoch, offset) (!staging[epoch].is_bound[offset] || staging[epoch].is_merged[offset])

/*
 * The gateway may hold the request back until the replicas have the batch, which is a delay of the network here.
 * The request has an effect without the gateway, so it is sent once, to the sequencer of one epoch.
 */
inline send_BindRequest(batch, epoch, stripe) {
    epoch <= current_epoch && batches[batch].request_incarnation == NONE && IS_NEXT_BATCH(batch) ->
    batches[batch].bind_epoch = epoch;
    batches[batch].staged_stripe = stripe;
    send_GrantRequest(batch)
}

inline handle_Stage(node, batch) {
    batches[batch].bind_epoch != NONE && batches[batch].staged_stripe == STRIPE_OF(node) ->
    is_staged[batch] = true
}

#ifdef MUTANT_RULE_1_BIND_IN_ANY_EPOCH
#define IS_ADDRESSED_TO(epoch, batch) (batches[batch].bind_epoch != NONE)
#else
#define IS_ADDRESSED_TO(epoch, batch) (batches[batch].bind_epoch == epoch)
#endif
#ifdef MUTANT_RULE_1_BIND_DUPLICATE
#define IS_NEW_REQUEST(epoch, batch) IS_ADDRESSED_TO(epoch, batch)
#else
#define IS_NEW_REQUEST(epoch, batch) (IS_ADDRESSED_TO(epoch, batch) && !staging[epoch].is_accepted[batch])
#endif
#define NEXT_OFFSET(epoch) sequencers[epoch].next_offset
#define MAY_GRANT(epoch) (sequencers[epoch].is_running && NEXT_OFFSET(epoch) < OFFSET_COUNT)

/* A Bind without a batch skips a stripe: its replicas store an empty entry. */
inline send_Bind(epoch, entry) {
    MAY_GRANT(epoch) ->
    candidate_entry[AT(epoch, NEXT_OFFSET(epoch))] = entry;
    staging[epoch].is_bound[NEXT_OFFSET(epoch)] = true;
    NEXT_OFFSET(epoch)++
}

inline handle_BindRequest(epoch, batch) {
    MAY_GRANT(epoch) && IS_NEW_REQUEST(epoch, batch) ->
    staging[epoch].is_accepted[batch] = true;
    staging[epoch].is_queued[batch] = true
}

/* A later request can get an earlier offset: through the queue of another stripe, or through a Grant. */
inline bind_queued_batch(epoch, batch) {
    MAY_GRANT(epoch) && staging[epoch].is_queued[batch] &&
    STRIPE_OF(NEXT_OFFSET(epoch)) == batches[batch].staged_stripe ->
    staging[epoch].is_queued[batch] = false;
    send_Bind(epoch, batch)
}

/* The sequencer may answer with a Grant instead, and then the gateway writes the entry itself. */
inline grant_BindRequest(epoch, batch) {
    MAY_GRANT(epoch) && IS_NEW_REQUEST(epoch, batch) ->
    staging[epoch].is_accepted[batch] = true;
    grant_next_offset(epoch, batch)
}

#ifdef MUTANT_RULE_1_BIND_WITHOUT_INCARNATION
#define HAS_SAME_NAME(first, second) (batches[first].request_id == batches[second].request_id)
#else
#define HAS_SAME_NAME(first, second) (batches[first].request_id == batches[second].request_id && \
    batches[first].request_incarnation == batches[second].request_incarnation)
#endif

/* A replica builds the entry only if it holds every named batch, and then handles it as a Write. */
inline handle_Bind(node, epoch, offset) {
    staging[epoch].is_bound[offset] && STRIPE_OF(node) == STRIPE_OF(offset) ->
#ifdef MUTANT_RULE_1_BIND_OMITS_MISSING_BATCH
    merged_entry = EMPTY_ENTRY;
#else
    merged_entry = (candidate_entry[AT(epoch, offset)] == EMPTY_ENTRY -> EMPTY_ENTRY : NONE);
#endif
    for (each_batch : 0 .. BATCH_COUNT - 1) {
        merged_entry = (candidate_entry[AT(epoch, offset)] != EMPTY_ENTRY && IS_STAGED(node, each_batch) &&
            HAS_SAME_NAME(each_batch, candidate_entry[AT(epoch, offset)]) -> each_batch : merged_entry)
    }
    CHECK(promise4_write_once, merged_entry == NONE || merged_entry == candidate_entry[AT(epoch, offset)]);
    staging[epoch].is_merged[offset] = (staging[epoch].is_merged[offset] || merged_entry != NONE)
}
