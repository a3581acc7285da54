package io.sealstore.transaction.file;

import io.sealstore.log.disk.Directory;
import java.util.HexFormat;

/**
 * Identifies a {@link BlockFile}.
 *
 * @param id random, so that no block of an earlier file passes the checksums of this one
 * @param dataBytes the size of the blocks, and so the position of the index
 */
public record FileInfo(long id, int blockCount, long dataBytes) {
  static String getFileName(long id) {
    return Directory.CACHE_PREFIX + HexFormat.of().toHexDigits(id);
  }
}
