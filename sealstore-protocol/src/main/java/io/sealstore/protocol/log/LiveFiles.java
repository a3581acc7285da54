package io.sealstore.protocol.log;

import java.util.List;

/**
 * The files that the log names at an anchor's offset. It is a function of the log up to there.
 *
 * @param minUploadOffset no later entry adds a file with a lower {@link StoredFile#uploadOffset},
 *     so storage nodes delete the unlisted ones. It never decreases.
 */
public record LiveFiles(long minUploadOffset, List<StoredFile> files) {
  public static final LiveFiles NONE = new LiveFiles(0, List.of());
}
