package io.sealstore.protocol.log;

/**
 * Identifies an immutable file that the members of one stripe store beside the log.
 *
 * @param uploadOffset the log offset for which it was uploaded; see {@link
 *     LiveFiles#minUploadOffset}
 */
public record StoredFile(long uploadOffset, int stripeIndex, long sizeBytes, FileHash hash) {}
