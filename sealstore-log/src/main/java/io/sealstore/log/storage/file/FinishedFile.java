package io.sealstore.log.storage.file;

/** A log file that gets no more records. {@code highestOffset} is 0 if it has none. */
record FinishedFile(LogFile file, long highestOffset, long sizeBytes) {}
