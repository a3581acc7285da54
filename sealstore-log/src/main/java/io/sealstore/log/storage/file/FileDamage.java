package io.sealstore.log.storage.file;

/**
 * What a scan has missed of the records that {@code summary} counts.
 *
 * @param lostEntryBound no lost entry has a higher position
 * @param lostMarkerBound likewise
 * @param hasReadError whether a later scan may find more
 */
record FileDamage(
    FileSummary summary,
    int lostRecordCount,
    Position lostEntryBound,
    Position lostMarkerBound,
    boolean hasReadError) {}
