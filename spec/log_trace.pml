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

hidden Disk backup;
hidden byte each_record;

inline copy_disk(source, target) {
    for (each_record : 0 .. POSITION_COUNT - 1) {
        target.has_entry[each_record] = source.has_entry[each_record];
        target.has_marker[each_record] = source.has_marker[each_record]
    }
    for (each_record : 0 .. EPOCH_COUNT) {
        target.start_records[each_record] = source.start_records[each_record]
    }
    target.trim_offset = source.trim_offset
}

inline take_backup(node) {
    copy_disk(nodes[node].disk, backup)
}

/* The outcome of restart_with_old_disk that keeps the records of the backup. A driver has no choices. */
inline restart_with_backup(node) {
    TOLERATES_DISK_FAULT(node) ->
    restart_node(node);
    copy_disk(backup, nodes[node].disk);
    record_disk_fault(node)
}
