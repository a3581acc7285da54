/*
 * The actions of the log protocol (docs/protocol.md, rules 1-7), without a driver. The first statement of an
 * action is its guard, so a driver may offer all actions at once (log.pml) or call them in a recorded order.
 *
 * A sent message stays deliverable for ever, and need never be delivered: this covers loss, delay, reordering
 * and duplication. A delivery that would change nothing is not a step. A reply that its receiver only
 * accumulates (Acknowledge, Sealed) arrives in the step that sends it; acting on it is a later step.
 */
#include "promises.pml"
#include "quorum.pml"
#include "log_state.pml"
#include "log_append.pml"
#ifdef WITH_STAGING
#include "log_staging.pml"
#else
#define HAS_WRITE(epoch, offset) true
#endif
#include "log_storage.pml"
#include "log_recovery.pml"
#include "log_read.pml"
#include "log_faults.pml"
