package io.sealstore.client;

import io.sealstore.Key;
import java.util.Optional;

/**
 * A precondition that did not hold, and what the servers found instead.
 *
 * @param index that of the precondition in the caller's list
 * @param key see {@link Precondition#getKey}
 * @param version the record's version, or {@link VersionedRecord#ABSENT_VERSION}. For a range, the
 *     position of a put or delete that violates the precondition.
 * @param record the record, unless it is absent or the precondition is on a range. It may also be
 *     omitted if the values of all failed preconditions together exceed 16 KiB.
 */
public record FailedPrecondition(
    int index, Key key, long version, Optional<VersionedRecord> record) {}
