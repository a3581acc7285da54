/* Explores every interleaving of layout Paxos within the bounds of layout_actions.pml and those below. */
#include "choice.pml"
#include "layout_actions.pml"

#ifndef RESTART_LIMIT
#define RESTART_LIMIT 0      /* restarts with an intact disk */
#endif
#ifndef DISK_FAULT_LIMIT
#define DISK_FAULT_LIMIT 0
#endif
#ifndef FIRST_NEXT_SERVER
#define FIRST_NEXT_SERVER 0  /* every new layout names the nodes from this one upwards as layout servers */
#endif
#define NEXT_SERVERS (SET_OF(SERVER_COUNT) - SET_OF(FIRST_NEXT_SERVER))

byte restart_count, disk_fault_count;

/* handle_Prepare and handle_Accept alone are deliveries whose reply is lost. */
proctype run_layout_server(byte self) {
    do
    ANY(INSTANCE_COUNT, handle_NewLayout, self)
    STEP(handle_NewLayout(self, INSTANCE_COUNT))
    ANY(ATTEMPT_COUNT, handle_Prepare, self)
    ANY(ATTEMPT_COUNT, handle_Accept, self)
    ANY(SERVER_COUNT, handle_LayoutReport, self)
    od
}

proctype run_attempt(byte self) {
    do
    ANY(INSTANCE_COUNT, send_Prepare, self)
    ANY(SERVER_COUNT, handle_Promise, self)
    STEP(send_Accept(self, NEXT_SERVERS))
    ANY(SERVER_COUNT, handle_Accepted, self)
    STEP(send_NewLayout(self))
    od
}

proctype inject_restarts() provided (restart_count < RESTART_LIMIT) {
    do
    :: atomic {
        if
#ifdef WITH_POWER_LOSS
        STEP(restart_server(0); restart_server(1); restart_server(2))
#elif defined(WITH_VOLUME_SNAPSHOTS)
        STEP(restart_server(0); restart_server(1))
#else
        ANY(SERVER_COUNT, restart_server)
#endif
        fi;
        restart_count++
    }
    od
}

proctype inject_disk_faults() provided (disk_fault_count < DISK_FAULT_LIMIT) {
    do
    :: atomic {
        if
        ANY(SERVER_COUNT, restart_with_empty_disk)
#ifdef WITH_LOST_MEMBERS
        ANY(SERVER_COUNT, declare_lost)
#endif
#ifdef WITH_VOLUME_SNAPSHOTS
        ANY(SERVER_COUNT, restart_with_volume_snapshot)
#endif
#ifdef WITH_OLD_DISKS
        ANY_PAIR(SERVER_COUNT, INSTANCE_COUNT, restart_with_old_layout)
        ANY_PAIR(SERVER_COUNT, ATTEMPT_COUNT, restart_with_old_vote)
#endif
        fi;
        disk_fault_count++
    }
    STEP(complete_repair())
    od
}

init {
    byte index;
    atomic {
        d_step { bootstrap_cluster(); skip };
        RUN_EACH(SERVER_COUNT, run_layout_server);
        RUN_EACH(ATTEMPT_COUNT, run_attempt);
        run inject_restarts();
        run inject_disk_faults()
    }
}
