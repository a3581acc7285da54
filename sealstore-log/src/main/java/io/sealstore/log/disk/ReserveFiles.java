package io.sealstore.log.disk;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Files that only hold space, so that no other program and no quota can take it. A write that lacks
 * space deletes one and runs again. The methods block, so they run in disk tasks, of any queue.
 */
public final class ReserveFiles {
  /** The suffix of the unused files of the log's capacity, which are deleted first. */
  public static final String FREE_SUFFIX = ".free";

  /** The suffix of a role's last space, for its state. */
  public static final String RESERVE_SUFFIX = ".reserve";

  /**
   * It must repeat all of its writes since its last fsync, because a failed one can hide others.
   */
  public interface Write {
    void run() throws IOException;
  }

  private ReserveFiles() {}

  /** Returns whether the file {@code name} now has {@code sizeBytes}. If not, it does not exist. */
  public static boolean tryAllocateFile(Directory directory, String name, long sizeBytes)
      throws IOException {
    try {
      directory.allocateFile(name, sizeBytes);
      return true;
    } catch (OutOfSpaceException _) {
      directory.deleteFile(name);
      return false;
    }
  }

  /**
   * Runs {@code write}, and again after the deletion of a reserve file while it lacks space.
   *
   * @throws OutOfSpaceException if no reserve file is left
   */
  public static void runWrite(Directory directory, Write write) throws IOException {
    while (true) {
      try {
        write.run();
        return;
      } catch (OutOfSpaceException e) {
        List<String> names = directory.listFiles();
        directory.deleteFile(
            Stream.of(FREE_SUFFIX, RESERVE_SUFFIX)
                .flatMap(suffix -> names.reversed().stream().filter(name -> name.endsWith(suffix)))
                .findFirst()
                .orElseThrow(() -> e));
        // Some file systems free the blocks only when the deletion is durable.
        directory.sync();
      }
    }
  }
}
