package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.log.StoredFile;

/** Local copies of the files of a checkpoint. */
@FunctionalInterface
public interface FileSource {
  /** Returns exactly {@code sizeBytes}, or throws. */
  byte[] readRange(StoredFile file, long position, int sizeBytes);
}
