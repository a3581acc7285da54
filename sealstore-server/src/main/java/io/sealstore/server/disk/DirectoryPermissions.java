package io.sealstore.server.disk;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.AccessMode;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;

/** Checks that the user of this process may use a data directory, before any file changes. */
final class DirectoryPermissions {
  private static final Path OWN_PROCESS = Path.of("/proc/self");

  private DirectoryPermissions() {}

  /** {@code lockFile} is never replaced, so its owner is the user that normally runs the node. */
  static void checkAccess(Path directory, Path lockFile) throws IOException {
    if (isOwnedByRoot(OWN_PROCESS) && Files.exists(lockFile) && !isOwnedByRoot(lockFile)) {
      throw new IOException(
          "dataDirectory=%s belongs to user=%s, who could not read the files that root writes. Run this command as that user, or first run 'chown -R root' on the directory"
              .formatted(directory, Files.getOwner(lockFile)));
    }
    checkFile(directory, directory);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, Files::isRegularFile)) {
      for (Path file : files) {
        checkFile(directory, file);
      }
    }
  }

  private static void checkFile(Path directory, Path file) throws IOException {
    try {
      file.getFileSystem().provider().checkAccess(file, AccessMode.READ, AccessMode.WRITE);
    } catch (NoSuchFileException _) {
      // A running node has deleted the file, and the lock will report that node.
    } catch (AccessDeniedException e) {
      UserPrincipal user = Files.getOwner(OWN_PROCESS);
      throw new IOException(
          "user=%s has no permission to read and write path=%s of owner=%s. Run 'chown -R %s' and 'chmod -R u+rwX' on dataDirectory=%s"
              .formatted(user, file, Files.getOwner(file), user, directory),
          e);
    }
  }

  private static boolean isOwnedByRoot(Path path) throws IOException {
    return Files.getAttribute(path, "unix:uid").equals(0);
  }
}
