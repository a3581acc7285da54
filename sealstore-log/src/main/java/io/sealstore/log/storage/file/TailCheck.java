package io.sealstore.log.storage.file;

import io.sealstore.log.disk.DeviceCheck;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Examines what follows the last summary of a log file while a progress file is lost. A group is
 * synced before its summary is written, so no power loss tears both. An incomplete group is then
 * damaged, and may have been acknowledged.
 */
final class TailCheck {
  /** A summary, and an entry or marker. */
  private static final int MIN_GROUP_RECORD_COUNT = 2;

  private TailCheck() {}

  /**
   * Returns whether {@code file} holds neither nothing nor one intact group after {@code
   * endPosition}.
   */
  static boolean isTailDamaged(Directory directory, LogFile file, long endPosition, int blockBytes)
      throws IOException {
    ByteBuffer contents = FileScan.readDevice(directory, file);
    int position = Math.toIntExact(Math.ceilDiv(endPosition, blockBytes) * blockBytes);
    int recordCount = 0;
    while (RecordFormat.isIntact(contents, position, file.salt())) {
      position += RecordFormat.getRecordSize(RecordFormat.getEntrySize(contents, position));
      recordCount++;
    }
    if ((recordCount > 0 && recordCount < MIN_GROUP_RECORD_COUNT)
        || !isReadable(directory, file, position)) {
      return true;
    }
    int paddingEndPosition = Math.ceilDiv(position, blockBytes) * blockBytes;
    for (; position <= contents.limit() - Long.BYTES; position += RecordFormat.ALIGNMENT_BYTES) {
      long word = contents.getLong(position);
      if (word == file.salt() || (position < paddingEndPosition && word != 0)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isReadable(Directory directory, LogFile file, long position)
      throws IOException {
    try (DiskFile handle = directory.openUncachedFile(file.getName())) {
      handle.read(ByteBuffer.allocate(1), position);
      return true;
    } catch (IOException e) {
      DeviceCheck.checkDevice(directory, e);
      return false;
    }
  }
}
