package io.sealstore.log.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Tells a bad block, whose contents are lost, from a device that cannot be read now, whose contents
 * may all return. A failed read counts as damage only if it fails again between two such checks.
 */
public final class DeviceCheck {
  private static final int MAX_FILE_COUNT = 16;

  private DeviceCheck() {}

  /**
   * Reads the first block of the state files and of the newest log files from the device.
   *
   * @throws IOException if most of them are unreadable, which ends the incarnation
   */
  public static void checkDevice(Directory directory, IOException readFailure) throws IOException {
    List<String> names =
        directory.listFiles().reversed().stream()
            .filter(name -> !name.endsWith(StateFile.TEMPORARY_SUFFIX))
            .limit(MAX_FILE_COUNT)
            .toList();
    int readableCount = 0;
    int unreadableCount = 0;
    for (String name : names) {
      try (DiskFile file = directory.openUncachedFile(name)) {
        if (file.getSize() > 0) {
          file.read(ByteBuffer.allocate(Directory.BLOCK_BYTES), 0);
          readableCount++;
        }
      } catch (IOException _) {
        unreadableCount++;
      }
    }
    if (unreadableCount > readableCount) {
      throw new IOException(
          "the device has failed: unreadableFileCount=%s, readableFileCount=%s"
              .formatted(unreadableCount, readableCount),
          readFailure);
    }
  }
}
