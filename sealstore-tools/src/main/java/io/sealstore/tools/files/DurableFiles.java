package io.sealstore.tools.files;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Set;

/**
 * Creates files and directories that survive a power loss and, unless a method says otherwise, that
 * only their owner can access. A name is durable only after the fsync of its directory.
 */
public final class DurableFiles {
  private static final FileAttribute<?> PRIVATE_DIRECTORY = parseMode("rwx------");
  private static final FileAttribute<?> PUBLIC_DIRECTORY = parseMode("rwxr-xr-x");
  private static final FileAttribute<?> PRIVATE_FILE = parseMode("rw-------");
  private static final FileAttribute<?> PUBLIC_FILE = parseMode("rw-r--r--");

  /** Writes the contents of a file, and returns a description of them. */
  public interface ContentWriter<T> {
    T writeContents(OutputStream output) throws IOException, InterruptedException;
  }

  private DurableFiles() {}

  /** Creates {@code file}, which must not exist, and appears only when it is complete. */
  public static <T> T writeNewFile(Path file, ContentWriter<T> writer)
      throws IOException, InterruptedException {
    if (Files.exists(file)) {
      throw new IOException("file=" + file + " already exists");
    }
    // A pid is not unique among the containers or hosts that share a directory.
    Path partialFile = Path.of("%s.%x.partial".formatted(file, new SecureRandom().nextLong()));
    // A signal ends the process without running the finally block.
    partialFile.toFile().deleteOnExit();
    try (FileChannel channel = createFile(partialFile)) {
      T result = writer.writeContents(Channels.newOutputStream(channel));
      channel.force(/* metaData= */ false);
      renameFile(partialFile, file);
      return result;
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  /** Creates {@code directory} and its missing ancestors. Existing ones keep their permissions. */
  public static void createDirectories(Path directory) throws IOException {
    createDirectoriesWithMode(directory.toAbsolutePath(), PRIVATE_DIRECTORY);
  }

  /** Like {@link #createDirectories}, for those that all users may list if the umask allows it. */
  public static void createPublicDirectories(Path directory) throws IOException {
    createDirectoriesWithMode(directory.toAbsolutePath(), PUBLIC_DIRECTORY);
  }

  /** Creates {@code file}, which must not exist. The caller forces the channel after its writes. */
  public static FileChannel createFile(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file, Set.of(CREATE_NEW, WRITE), PRIVATE_FILE);
    try {
      syncParent(file);
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Renames {@code source} within its directory. {@code target} must not exist. */
  public static void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target);
    syncParent(target);
  }

  public static void deleteFile(Path file) throws IOException {
    Files.delete(file);
    syncParent(file);
  }

  /** Creates or replaces {@code file} atomically. */
  public static void replaceFile(Path file, byte[] content) throws IOException {
    writeAtomically(file, content, PRIVATE_FILE);
  }

  /** Like {@link #replaceFile}, for content that all users may read if the umask allows it. */
  public static void replacePublicFile(Path file, byte[] content) throws IOException {
    writeAtomically(file, content, PUBLIC_FILE);
  }

  private static void createDirectoriesWithMode(Path directory, FileAttribute<?> mode)
      throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectoriesWithMode(getParent(directory), mode);
      Files.createDirectories(directory, mode);
      syncParent(directory);
    }
  }

  private static void writeAtomically(Path file, byte[] content, FileAttribute<?> mode)
      throws IOException {
    Path temporaryFile = Files.createTempFile(getParent(file), ".", ".tmp", mode);
    try {
      Files.write(temporaryFile, content, WRITE, SYNC);
      Files.move(temporaryFile, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncParent(file);
  }

  private static void syncParent(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(getParent(path), READ)) {
      channel.force(/* metaData= */ true);
    }
  }

  private static Path getParent(Path path) {
    return path.toAbsolutePath().resolveSibling("");
  }

  private static FileAttribute<?> parseMode(String mode) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode));
  }
}
