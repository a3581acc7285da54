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
  private static final String LOG_SUFFIX = ".log";

  /** One bad block explains one unreadable log file, even if there is no other. */
  private static final int TOLERATED_LOG_FILE_COUNT = 1;

  private DeviceCheck() {}

  /**
   * Reads the first block of the state files and of the newest log files from the device. The two
   * kinds count separately, because small files can lie in a part of the device that still works.
   *
   * @throws IOException if most files of one kind are unreadable, or if one cannot be opened. That
   *     ends the incarnation.
   */
  public static void checkDevice(Directory directory, IOException readFailure) throws IOException {
    List<String> names =
        directory.listFiles().reversed().stream()
            .filter(name -> !name.startsWith(Directory.STORED_FILE_PREFIX))
            .toList();
    List<String> stateNames =
        names.stream()
            .filter(
                name -> !name.contains(LOG_SUFFIX) && !name.endsWith(StateFile.TEMPORARY_SUFFIX))
            .toList();
    List<String> logNames =
        names.stream().filter(name -> name.endsWith(LOG_SUFFIX)).limit(MAX_FILE_COUNT).toList();
    checkFiles(directory, stateNames, /* toleratedCount= */ 0, readFailure);
    checkFiles(directory, logNames, TOLERATED_LOG_FILE_COUNT, readFailure);
  }

  private static void checkFiles(
      Directory directory, List<String> names, int toleratedCount, IOException readFailure)
      throws IOException {
    int readableCount = 0;
    int unreadableCount = 0;
    for (String name : names) {
      DiskFile file = directory.openUncachedFile(name);
      try (file) {
        if (file.getSize() > 0) {
          file.read(ByteBuffer.allocate(Directory.BLOCK_BYTES), 0);
          readableCount++;
        }
      } catch (IOException _) {
        unreadableCount++;
      }
    }
    if (unreadableCount > Math.max(readableCount, toleratedCount)) {
      throw new IOException(
          "the device has failed: unreadableFileCount=%s, readableFileCount=%s"
              .formatted(unreadableCount, readableCount),
          readFailure);
    }
  }
}
