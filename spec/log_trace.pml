/* The log's actions for a generated driver (trace.pml), and a disk's contents in the form of a Sealed reply. */
#include "log_actions.pml"

hidden int reported_entries, reported_markers;  /* sets of offsets */

inline collect_report(node, epoch) {
    reported_entries = 0;
    reported_markers = 0;
    for (each_offset : 0 .. OFFSET_COUNT - 1) {
        ADD_IF(HAS_ENTRY(node, epoch, each_offset), reported_entries, each_offset);
        ADD_IF(HAS_MARKER(node, epoch, each_offset), reported_markers, each_offset)
    }
}
