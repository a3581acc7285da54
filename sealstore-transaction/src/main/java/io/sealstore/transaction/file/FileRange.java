package io.sealstore.transaction.file;

import io.sealstore.protocol.log.StoredFile;

/** A part of a stored file. */
public record FileRange(StoredFile file, long position, int sizeBytes) {}
