/* The process that injects a bounded number of faults into log.pml. */
#ifndef RESTART_LIMIT
#define RESTART_LIMIT 0      /* restarts with an intact disk; three are a power loss of one stripe */
#endif
#ifndef DISK_FAULT_LIMIT
#define DISK_FAULT_LIMIT 0
#endif

byte restart_count, disk_fault_count;
bool has_controller_crashed;

inline inject_restart() {
    if
    ANY(SERVER_COUNT, restart_node)
#ifdef WITH_SEQUENCER_RESTARTS
    ANY(EPOCH_COUNT, restart_sequencer)
#endif
    fi;
    restart_count++
}

/* Old disks and checksum failures are injected into the first three nodes. */
inline inject_disk_fault(index) {
    if
#ifdef WITH_EMPTY_DISKS
    ANY(SERVER_COUNT, restart_with_empty_disk)
#endif
#ifdef WITH_OLD_DISKS
    :: restart_with_old_disk(0, index)
    :: restart_with_old_disk(1, index)
    :: restart_with_old_disk(2, index)
#endif
#ifdef WITH_CHECKSUM_FAILURES
    ANY_PAIR(EPOCH_COUNT, OFFSET_COUNT, fail_checksum, 0)
    ANY_PAIR(EPOCH_COUNT, OFFSET_COUNT, fail_checksum, 1)
    ANY_PAIR(EPOCH_COUNT, OFFSET_COUNT, fail_checksum, 2)
    ANY_PAIR(EPOCH_COUNT, OFFSET_COUNT, fail_marker_checksum, 0)
    ANY_PAIR(EPOCH_COUNT, OFFSET_COUNT, fail_marker_checksum, 1)
    ANY_PAIR(EPOCH_COUNT, OFFSET_COUNT, fail_marker_checksum, 2)
#endif
#ifdef WITH_LOST_MEMBERS
    ANY(SERVER_COUNT, declare_lost)
#endif
#ifdef WITH_PERMANENT_CRASHES
    ANY(SERVER_COUNT, crash_node_permanently)
#endif
#ifdef WITH_REPLACED_PROCESS
    ANY(SERVER_COUNT, replace_running_node)
#endif
    :: false
    fi;
    disk_fault_count++
}

inline crash_controller(controller) {
    !has_controller_crashed && controllers[controller].phase != IDLE ->
    has_controller_crashed = true;
    reset_controller(controller)
}

#ifdef WITH_LIVENESS
/* A fault needs an epoch left to recover in. */
#define MAY_FAIL (current_epoch + (controllers[0].phase != IDLE) < EPOCH_COUNT - 1)
#else
#define MAY_FAIL true
#endif

/* The limits are not `provided` clauses: with a process disabled by one, `pan -f` finds no fair cycle at all. */
proctype inject_faults() {
    byte index;
    do
    :: atomic { restart_count < RESTART_LIMIT && MAY_FAIL -> if :: inject_restart() :: true fi }
    :: atomic { disk_fault_count < DISK_FAULT_LIMIT && MAY_FAIL -> if :: inject_disk_fault(index) :: true fi }
#ifdef WITH_REPAIR
    ANY(STRIPE_COUNT, complete_repair)
#endif
#ifdef WITH_REPLACED_PROCESS
    ANY_PAIR(OFFSET_COUNT, 2, acknowledge_as_replaced_node)
    STEP(confirm_as_replaced_node())
#endif
#ifdef WITH_LIVENESS
    STEP(crash_gateway_permanently())
    STEP(start_reconfiguration(0))         /* a wrong suspicion */
    STEP(crash_controller(0))
    STEP(index = 0)                        /* idles, so that fairness does not force a fault */
#endif
    od
}
