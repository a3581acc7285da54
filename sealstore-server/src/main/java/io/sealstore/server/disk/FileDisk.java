package io.sealstore.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** One incarnation's exclusive use of a data directory, with one thread for each queue. */
public final class FileDisk implements Disk, Closeable {
  /** Closing any descriptor of this file releases the process's lock, so it is opened only once. */
  static final String LOCK_FILE_NAME = "lock";

  /** The real paths of the directories that this process has locked. */
  private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

  private final Executor eventLoop;
  private final Consumer<Throwable> onFailure;
  private final Directory directory;
  private final Closeable resources;
  private final Map<Queue, ExecutorService> executors = new EnumMap<>(Queue.class);
  private final AtomicBoolean isStopped = new AtomicBoolean();

  /**
   * Creates {@code path} if necessary, accessible only to its owner, and locks it.
   *
   * @param onFailure receives, on {@code eventLoop}, the first exception that escapes a task. No
   *     task starts or completes afterwards, and the host must end the incarnation.
   * @throws IOException if the directory is unusable or another node has locked it
   */
  public FileDisk(Path path, Executor eventLoop, Consumer<Throwable> onFailure) throws IOException {
    createDirectory(
        path.toAbsolutePath(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    DirectoryPermissions.checkAccess(path, path.resolve(LOCK_FILE_NAME));
    Closeable lock = lockDirectory(path);
    var files = new FileDirectory(path);
    Closeable resources =
        () -> {
          try (lock) {
            files.closeFiles();
          }
        };
    this(files, resources, eventLoop, onFailure);
  }

  /** Uses a {@code directory} that needs neither a lock nor closing. */
  public FileDisk(Directory directory, Executor eventLoop, Consumer<Throwable> onFailure) {
    this(directory, () -> {}, eventLoop, onFailure);
  }

  private FileDisk(
      Directory directory, Closeable resources, Executor eventLoop, Consumer<Throwable> onFailure) {
    this.directory = directory;
    this.resources = resources;
    this.eventLoop = eventLoop;
    this.onFailure = onFailure;
    for (Queue queue : Queue.values()) {
      var threadFactory = Thread.ofPlatform().name("disk-" + queue).daemon().factory();
      executors.put(queue, Executors.newSingleThreadExecutor(threadFactory));
    }
  }

  /** Returns whether {@code path} is readable and a node has run in it. */
  public static boolean hasBeenUsed(Path path) {
    return Files.exists(path.resolve(LOCK_FILE_NAME));
  }

  @Override
  public synchronized <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompletion) {
    ExecutorService executor = executors.get(queue);
    if (executor != null) {
      executor.execute(() -> runTask(task, onCompletion));
    }
  }

  /** Discards the queued tasks, waits for the running ones, closes all files and unlocks. */
  @Override
  public void close() throws IOException {
    isStopped.set(true);
    Map<Queue, ExecutorService> closingExecutors;
    synchronized (this) {
      closingExecutors = new EnumMap<>(executors);
      executors.clear();
    }
    closingExecutors.values().forEach(ExecutorService::close);
    resources.close();
  }

  private <T> void runTask(Task<T> task, Consumer<T> onCompletion) {
    if (isStopped.get()) {
      return;
    }
    try {
      T result = task.run(directory);
      eventLoop.execute(() -> {
        if (!isStopped.get()) {
          onCompletion.accept(result);
        }
      });
    } catch (IOException | RuntimeException | Error e) {
      // After a failed fsync, a later one can succeed without having written the data.
      if (!isStopped.getAndSet(true)) {
        eventLoop.execute(() -> onFailure.accept(e));
      }
    }
  }

  /** A new directory survives a power loss only after a sync of its parent. */
  private static void createDirectory(Path path, FileAttribute<?>... attributes)
      throws IOException {
    Path parent = path.getParent();
    if (parent != null && !Files.isDirectory(path)) {
      createDirectory(parent);
      Files.createDirectories(path, attributes);
      new FileDirectory(parent).sync();
    }
  }

  private static Closeable lockDirectory(Path path) throws IOException {
    Path realPath = path.toRealPath();
    if (!LOCKED_PATHS.add(realPath)) {
      throw createInUseFailure(path);
    }
    FileChannel channel;
    try {
      channel = openLockedChannel(path);
    } catch (IOException e) {
      LOCKED_PATHS.remove(realPath);
      throw e;
    }
    return () -> {
      if (channel.isOpen()) {
        try {
          channel.close();
        } finally {
          LOCKED_PATHS.remove(realPath);
        }
      }
    };
  }

  private static FileChannel openLockedChannel(Path path) throws IOException {
    FileChannel channel =
        FileDirectory.openPrivateFile(path.resolve(LOCK_FILE_NAME), CREATE, WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw createInUseFailure(path);
    }
    return channel;
  }

  private static IOException createInUseFailure(Path path) {
    return new IOException("dataDirectory=" + path + " is in use by another running node");
  }
}
