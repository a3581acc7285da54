/*
 * Explores every interleaving of the log's actions within the bounds of log_state.pml and log_injector.pml.
 * Each WITH_* option adds behavior; log.checks lists the combinations that are checked.
 */
#include "choice.pml"
#include "log_actions.pml"
#include "log_injector.pml"

hidden byte granted_offset;

/* Without WITH_GATEWAY_FAULTS each request is granted once, and its Grant arrives at once. */
inline request_and_grant(epoch, batch) {
    batch == next_request_id && sequencers[epoch].is_running && sequencers[epoch].next_offset < OFFSET_COUNT ->
    granted_offset = sequencers[epoch].next_offset;
    send_GrantRequest(batch);
    handle_GrantRequest(epoch, batch);
    handle_Grant(batch, epoch, granted_offset)
}

#ifdef WITH_GATEWAY_FAULTS
proctype run_batch(byte self) {
    do
    STEP(send_GrantRequest(self))
    ANY_PAIR(EPOCH_COUNT, OFFSET_COUNT, handle_Grant, self)
#ifdef WITH_STAGING
    ANY_PAIR(EPOCH_COUNT, STRIPE_COUNT, send_BindRequest, self)
#endif
    STEP(self == 0 && gateway_incarnation == 0 -> restart_gateway())
    od
}
#endif

proctype run_sequencer(byte self) {
    do
#ifdef WITH_GATEWAY_FAULTS
    ANY(BATCH_COUNT, handle_GrantRequest, self)
#ifdef WITH_STAGING
    ANY(BATCH_COUNT, handle_BindRequest, self)
    ANY(BATCH_COUNT, bind_queued_batch, self)
    ANY(BATCH_COUNT, grant_BindRequest, self)
    STEP(send_Bind(self, EMPTY_ENTRY))
#endif
#else
    ANY(BATCH_COUNT, request_and_grant, self)
#endif
#if !defined(WITHOUT_HOLE_FILLING) && !defined(MUTANT_RULE_2_NO_HOLE_FILLING)
    ANY(OFFSET_COUNT, send_WriteMarkers, self)
#endif
    ANY(OFFSET_COUNT, send_Release, self)
    od
}

inline write_and_fsync(node, epoch, offset) {
    handle_Write(node, epoch, offset);
    complete_fsync(node)
}

/*
 * WITH_STALE_CONTROLLERS over-approximates any number of controllers that crash or lose: a Seal of any epoch,
 * and a CopyEntry of any entry of a sealed epoch, may arrive at any time.
 */
inline deliver_stale_seal(node, epoch) {
    epoch <= current_epoch && epoch < EPOCH_COUNT - 1 && IS_RUNNING(node) &&
    !CONTAINS(nodes[node].disk.start_records[epoch + 1], nodes[node].incarnation) ->
    handle_Seal(node, epoch)
}

#define IS_SEAL_STARTED(epoch) (epoch < current_epoch || IS_SEALED(0, epoch) || IS_SEALED(1, epoch))

inline deliver_stale_copy(node, epoch, offset) {
    candidate_entry[AT(epoch, offset)] != NONE && IS_SEAL_STARTED(epoch) &&
    IS_RUNNING(node) && STORES(node, offset) && !HAS_ENTRY(node, epoch, offset) ->
    handle_CopyEntry(node, epoch, offset)
}

proctype run_storage_node(byte self) {
    do
#ifdef WITH_WRITE_BUFFER
    ANY_PAIR(EPOCH_COUNT, OFFSET_COUNT, handle_Write, self)
    STEP(complete_fsync(self))
#else
    ANY_PAIR(EPOCH_COUNT, OFFSET_COUNT, write_and_fsync, self)
#endif
    ANY_PAIR(EPOCH_COUNT, OFFSET_COUNT, handle_WriteMarkers, self)
#ifdef WITH_STAGING
    ANY(BATCH_COUNT, handle_Stage, self)
    ANY_PAIR(EPOCH_COUNT, OFFSET_COUNT, handle_Bind, self)
#endif
#ifdef WITH_STALE_CONTROLLERS
    ANY(EPOCH_COUNT, deliver_stale_seal, self)
    ANY_PAIR(EPOCH_COUNT, OFFSET_COUNT, deliver_stale_copy, self)
#endif
#ifdef WITH_REPAIR
    ANY_PAIR(SERVER_COUNT, OFFSET_COUNT, repair_entry, self)
#endif
#ifdef WITH_TRIM
    ANY(OFFSET_COUNT, handle_Trim, self)
#endif
    od
}

inline propose_without_node(controller, node) {
    propose_layout(controller, WITHOUT(ALL_NODES, node))
}

/* Under fairness a suspicion needs a cause, because a forced reconfiguration would close every hole. */
#define IS_HEALTHY(node) (!CONTAINS(layouts[current_epoch].members, node) || IS_SERVING(node, current_epoch))
#if !defined(WITH_LIVENESS)
#define SUSPECTS_FAILURE true
#elif defined(MUTANT_RULE_5_SEAL_NOT_FINISHED)
#define SUSPECTS_FAILURE (!sequencers[current_epoch].is_running)
#else
#define SUSPECTS_FAILURE (!sequencers[current_epoch].is_running || !IS_HEALTHY(0) || !IS_HEALTHY(1) || !IS_HEALTHY(2))
#endif

proctype run_controller(byte self) {
    do
    STEP(SUSPECTS_FAILURE && MAY_RECONFIGURE(self) -> start_reconfiguration(self))
    ANY(SERVER_COUNT, handle_Sealed, self)
    STEP(finish_sealing(self))
    ANY_PAIR(SERVER_COUNT, OFFSET_COUNT, handle_Copied, self)
#if SERVER_COUNT <= GROUP_SIZE * STRIPE_COUNT
    STEP(propose_layout(self, ALL_NODES))
#endif
#if SERVER_COUNT > GROUP_SIZE * STRIPE_COUNT || defined(WITH_DEGRADED_GROUPS)
    ANY(SERVER_COUNT, propose_without_node, self)
#endif
    od
}

#ifdef WITH_READER
proctype run_reader() {
    do
    ANY_PAIR(SERVER_COUNT, EPOCH_COUNT, handle_PushEntry)
    ANY(EPOCH_COUNT, handle_Release)
    ANY_PAIR(SERVER_COUNT, EPOCH_COUNT, handle_ReadEntries)
    STEP(skip_sealed_no_op())
    STEP(restore_checkpoint())
    od
}
#endif

#ifdef WITH_BARRIER
proctype run_barrier() {
    do
    ANY(EPOCH_COUNT, start_barrier)
    ANY(EPOCH_COUNT, handle_WatermarkRequest)
    ANY_PAIR(SERVER_COUNT, EPOCH_COUNT, handle_ConfirmRequest)
    STEP(complete_barrier())
    od
}
#endif

#ifdef WITH_LIVENESS
/* The reader ends up beyond every offset that was granted and not discarded by a recovery. */
ltl no_reader_stall { <> [] (reader_offset == sequencers[current_epoch].next_offset) }
#endif

init {
    byte index;
    atomic {
        d_step { bootstrap_cluster() };
        RUN_EACH(EPOCH_COUNT, run_sequencer);
        RUN_EACH(SERVER_COUNT, run_storage_node);
        RUN_EACH(CONTROLLER_COUNT, run_controller);
#ifdef WITH_GATEWAY_FAULTS
        RUN_EACH(BATCH_COUNT, run_batch);
#endif
#ifdef WITH_READER
        run run_reader();
#endif
#ifdef WITH_BARRIER
        run run_barrier();
#endif
        run inject_faults()
    }
}
