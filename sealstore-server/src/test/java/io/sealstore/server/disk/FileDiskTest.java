package io.sealstore.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.sealstore.log.disk.DeviceCheck;
import io.sealstore.log.disk.Disk.Queue;
import io.sealstore.log.disk.Disk.Task;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.log.disk.StateFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The disk on real files. The test's thread is the event loop. */
class FileDiskTest {
  private static final DiskOwner OWNER = new DiskOwner("cluster", "node");

  @TempDir Path path;
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
  private final List<Throwable> failures = new ArrayList<>();

  @Test
  void createsDirectoryAndFilesThatOnlyOwnerCanAccess(@TempDir Path parent) throws IOException {
    Path dataDirectory = parent.resolve("data/node");
    new FileDisk(dataDirectory, Runnable::run, _ -> {}).close();
    var directory = new FileDirectory(dataDirectory);
    directory.openFile("cached").close();
    directory.openUncachedFile("uncached").close();
    directory.openFileForBlockWrites("blocks").close();

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dataDirectory)))
        .isEqualTo("rwx------");
    for (String name : List.of("lock", "cached", "uncached", "blocks")) {
      assertThat(Files.getPosixFilePermissions(dataDirectory.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void listsNoSubdirectory() throws IOException {
    Files.createDirectory(path.resolve("lost+found"));
    Files.createFile(path.resolve("layout"));

    assertThat(new FileDirectory(path).listFiles()).containsExactly("layout");
  }

  /** Only root can give a file away, and only another user can lack a permission. */
  @Test
  void refusesFilesThatThisUserMustNotWrite() throws IOException {
    openDisk().close();
    Path lockFile = path.resolve("nested/data/lock");
    if (Files.getAttribute(lockFile, "unix:uid").equals(0)) {
      Files.setAttribute(lockFile, "unix:uid", 65_534);
    } else {
      Files.setPosixFilePermissions(Files.createFile(lockFile.resolveSibling("layout")), Set.of());
    }

    assertThatThrownBy(this::openDisk).hasMessageContainingAll("chown -R", path.toString());
  }

  @Test
  void reportsNoDamageIfStateFileCannotBeOpened() throws IOException {
    Files.writeString(path.resolve("other"), "readable");
    Files.createSymbolicLink(path.resolve("state"), path.resolve("state"));
    var file = new StateFile<>("state", DiskOwner.class, 1, OWNER);

    assertThatThrownBy(() -> file.readIfReadable(new FileDirectory(path)))
        .isInstanceOf(FileSystemException.class);
  }

  @Test
  void allocatesZeros() throws IOException {
    new FileDirectory(path).allocateFile("file", 1_000_003);
    assertThat(path.resolve("file")).hasBinaryContent(new byte[1_000_003]);
  }

  @Test
  void readsWhatWasWrittenUpToEndOfFile() throws Exception {
    byte[] bytes = new byte[3_000_001];
    new Random(1).nextBytes(bytes);
    try (FileDisk disk = openDisk()) {
      ByteBuffer contents =
          runTask(
              disk,
              directory -> {
                try (DiskFile file = directory.openFile("file")) {
                  file.write(ByteBuffer.wrap(bytes).position(1), 10);
                  file.sync();
                  ByteBuffer target = ByteBuffer.allocate(2 * bytes.length).put(bytes[0]);
                  file.read(target, 10);
                  return target.flip();
                }
              });

      assertThat(contents).isEqualTo(ByteBuffer.wrap(bytes));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 4096", "1, 10", "4095, 2", "5000, 2500000", "2999990, 100", "3000001, 5"})
  void readsAnyRangeFromDevice(int position, int sizeBytes) throws Exception {
    byte[] bytes = new byte[3_000_001];
    new Random(1).nextBytes(bytes);
    Files.write(path.resolve("file"), bytes);
    ByteBuffer target = ByteBuffer.allocate(sizeBytes);

    try (DiskFile file = new FileDirectory(path).openUncachedFile("file")) {
      file.read(target, position);
    }

    assertThat(target.flip())
        .isEqualTo(ByteBuffer.wrap(bytes, position, Math.min(sizeBytes, bytes.length - position)));
  }

  /** The scripts that use loop-device.sh show the effect where O_DIRECT has none. */
  @Test
  void evictsCachedPagesBeforeReadingDevice() throws Exception {
    assumeFalse(Files.getFileStore(path).type().equals("tmpfs"));
    Path file = Files.write(path.resolve("file"), new byte[4096], CREATE, SYNC);
    try (var channel = FileChannel.open(file);
        var arena = Arena.ofConfined()) {
      MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, 4096, arena);
      assertThat(mapping.isLoaded()).isTrue();

      new FileDirectory(path).openUncachedFile("file").close();

      assertThat(mapping.isLoaded()).isFalse();
    }
  }

  @Test
  void keepsStateFileAndRefusesAnotherVersion() throws Exception {
    var value = new DiskOwner("any", "record");
    var stateFile = new StateFile<>("state", DiskOwner.class, 1, OWNER);
    try (FileDisk disk = openDisk()) {
      runTask(
          disk,
          directory -> {
            stateFile.write(directory, value);
            return value;
          });
    }
    try (FileDisk disk = openDisk()) {
      Optional<DiskOwner> storedValue = runTask(disk, stateFile::read);
      assertThat(storedValue).contains(value);

      disk.submit(Queue.LOG, new StateFile<>("state", DiskOwner.class, 2, OWNER)::read, _ -> {});
      runNextEvent();
      assertThat(failures).singleElement().isInstanceOf(IncompatibleDiskException.class);
    }
  }

  @Test
  void refusesLockedDirectory() throws Exception {
    try (FileDisk _ = openDisk()) {
      assertThatThrownBy(this::openDisk)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("in use");
    }
  }

  @Test
  void runsQueuesConcurrently() throws Exception {
    var signal = new CompletableFuture<String>().orTimeout(30, SECONDS);
    List<String> results = new ArrayList<>();
    try (FileDisk disk = openDisk()) {
      disk.submit(Queue.LOG, _ -> signal.join(), results::add);
      disk.submit(Queue.LOG, _ -> "second", results::add);
      disk.submit(Queue.READ, _ -> "first", signal::complete);
      for (int count = 0; count < 3; count++) {
        runNextEvent();
      }
    }

    assertThat(results).containsExactly("first", "second");
  }

  @Test
  void completesNothingAfterFailure() throws Exception {
    List<String> results = new ArrayList<>();
    try (FileDisk disk = openDisk()) {
      disk.<String>submit(
          Queue.LOG,
          _ -> {
            throw new IOException("fsync failed");
          },
          results::add);
      disk.submit(Queue.LOG, _ -> "later", results::add);
      runNextEvent();
    }
    events.forEach(Runnable::run);

    assertThat(failures).singleElement().isInstanceOf(IOException.class);
    assertThat(results).isEmpty();
  }

  @Test
  void keepsLockAfterDeviceCheck() throws Exception {
    try (FileDisk disk = openDisk()) {
      runTask(
          disk,
          directory -> {
            DeviceCheck.checkDevice(directory, new IOException("a failed read"));
            return true;
          });

      assertThat(hasKernelLock()).isTrue();
    }
  }

  @Test
  void keepsLockAfterRefusalInSameProcess() throws Exception {
    try (FileDisk _ = openDisk()) {
      assertThatThrownBy(this::openDisk).hasMessageContaining("in use");

      assertThat(hasKernelLock()).isTrue();
    }
    assertThat(hasKernelLock()).isFalse();
  }

  /** The JVM's own table still lists a lock that the kernel has released. */
  private boolean hasKernelLock() throws IOException {
    Object inode = Files.getAttribute(path.resolve("nested/data/lock"), "unix:ino");
    String pattern = ".* POSIX .* %d \\S+:%s .*".formatted(ProcessHandle.current().pid(), inode);
    return Files.readAllLines(Path.of("/proc/locks")).stream()
        .anyMatch(line -> line.matches(pattern));
  }

  private FileDisk openDisk() throws IOException {
    return new FileDisk(path.resolve("nested/data"), events::add, failures::add);
  }

  private <T> T runTask(FileDisk disk, Task<T> task) throws InterruptedException {
    List<T> results = new ArrayList<>();
    disk.submit(Queue.LOG, task, results::add);
    runNextEvent();
    assertThat(failures).isEmpty();
    return results.getFirst();
  }

  private void runNextEvent() throws InterruptedException {
    Runnable event = events.poll(30, SECONDS);
    assertThat(event).isNotNull();
    event.run();
  }
}
