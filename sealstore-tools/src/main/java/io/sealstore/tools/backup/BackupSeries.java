package io.sealstore.tools.backup;

import io.sealstore.tools.backup.BackupDirectory.DamagedManifestException;
import io.sealstore.tools.files.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory of a continuous backup. Each generation is an ordinary backup in a numbered
 * subdirectory. For reading, an ordinary backup is a series of one generation.
 */
public final class BackupSeries {
  private static final String LOCK_NAME = "continuous.lock";
  private static final String GENERATION_PREFIX = "generation-";
  private static final Pattern GENERATION_NAME = Pattern.compile(GENERATION_PREFIX + "[0-9]{9}");

  /** Before the name of the newest generation, it names an empty file that outlasts its loss. */
  private static final String NEWEST_PREFIX = "newest-";

  /** A complete backup, as of the reading of its manifest. */
  public record Generation(BackupDirectory directory, BackupManifest manifest) {
    /** A copy of a running backup can have a manifest that is newer than its other files. */
    Optional<IOException> findFileSizeFailure() {
      try {
        directory.checkFileSizes(manifest);
        return Optional.empty();
      } catch (IOException e) {
        return Optional.of(e);
      }
    }
  }

  private final Path path;

  public BackupSeries(Path path) {
    this.path = path;
  }

  /** Keeps a running backup from deleting any generation until the result is closed. */
  public Closeable preventDeletion() throws IOException {
    return new RetentionLock(findEnclosingSeries(path).orElse(path)).lockShared();
  }

  /** Excludes a continuous backup from {@code directory}, if that is one of its generations. */
  static Closeable lockEnclosingSeries(BackupDirectory directory) throws IOException {
    Optional<Path> series = findEnclosingSeries(directory.path());
    return series.isPresent() ? new BackupSeries(series.get()).lockDirectory() : () -> {};
  }

  /**
   * Returns the complete generations, oldest first.
   *
   * @throws IOException if there is none, or if a manifest is damaged
   */
  public List<Generation> readGenerations() throws IOException {
    List<Generation> generations = new ArrayList<>();
    for (BackupDirectory directory : listReadableDirectories()) {
      generations.add(new Generation(directory, directory.readManifest()));
    }
    return correctFirstRange(generations);
  }

  /**
   * Like {@link #readGenerations}, but omits those without an intact manifest, unless that is all.
   *
   * @param needsNewest whether the newest one must be intact
   */
  public List<Generation> readIntactGenerations(boolean needsNewest) throws IOException {
    List<BackupDirectory> directories = listReadableDirectories();
    List<Generation> generations =
        selectIntactGenerations(directories.subList(0, directories.size() - 1));
    try {
      generations.add(new Generation(directories.getLast(), directories.getLast().readManifest()));
    } catch (IOException e) {
      if (needsNewest || generations.isEmpty()) {
        throw e;
      }
    }
    return needsNewest ? generations : correctFirstRange(generations);
  }

  /** Returns why the end of the backup is unknown, if its newest manifest is not intact. */
  public Optional<IOException> findNewestManifestFailure() {
    try {
      var _ = listReadableDirectories().getLast().readManifest();
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e);
    }
  }

  private static List<Generation> correctFirstRange(List<Generation> generations) {
    Generation first = generations.getFirst();
    generations.set(
        0,
        new Generation(
            first.directory(), LegacyRanges.correctRange(first.directory(), first.manifest())));
    return generations;
  }

  /**
   * Returns what {@code generations} cover together. Between two ranges, the log is missing. A
   * generation counts only once the restore that it copies has ended.
   */
  public static List<BackupRange> mergeRanges(List<Generation> generations) {
    List<BackupRange> ranges = new ArrayList<>();
    for (Generation generation : generations) {
      if (generation.manifest().endsInRestore()) {
        continue;
      }
      BackupRange next = generation.manifest().getRange();
      if (!ranges.isEmpty() && ranges.getLast().containsPosition(next.firstPosition())) {
        BackupRange last = ranges.removeLast();
        next =
            new BackupRange(
                last.firstPosition(), next.lastPosition(), last.firstTime(), next.lastTime());
      }
      ranges.add(next);
    }
    return ranges;
  }

  Closeable lockDirectory() throws IOException {
    // A copy of the generations lacks the lock file.
    Closeable lock =
        listDirectories().stream().map(BackupDirectory::new).anyMatch(BackupDirectory::hasManifest)
            ? BackupDirectory.lockFile(path.resolve(LOCK_NAME))
            : BackupDirectory.lockDirectory(path, LOCK_NAME, "a continuous backup");
    try {
      new RetentionLock(path).createFile();
      return lock;
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /**
   * Returns the newest generation whose manifest is intact.
   *
   * @throws IOException if only an unreadable manifest could identify the log of the series
   */
  @Nullable Generation findNewestGeneration() throws IOException {
    IOException readFailure = null;
    for (BackupDirectory directory : listCompleteDirectories().reversed()) {
      try {
        return new Generation(directory, directory.readManifest());
      } catch (DamagedManifestException _) {
        // readGenerations reports it.
      } catch (IOException e) {
        readFailure = e;
      }
    }
    if (readFailure != null) {
      throw readFailure;
    }
    return null;
  }

  /** Returns whether no complete generation follows {@code generation}. */
  boolean isLast(Generation generation) throws IOException {
    return listCompleteDirectories().getLast().equals(generation.directory());
  }

  /** Follows a manifest of {@code directory}. Only the first marker needs free space. */
  void markNewestGeneration(BackupDirectory directory) throws IOException {
    Path marker = path.resolve(NEWEST_PREFIX + directory.path().getFileName());
    if (Files.exists(marker)) {
      return;
    }
    Optional<Path> previous = findNewestMarker();
    if (previous.isPresent()) {
      DurableFiles.renameFile(previous.get(), marker);
    } else {
      DurableFiles.createFile(marker).close();
    }
  }

  /** None of the incomplete generations may be in use. */
  void deleteIncompleteGenerations() throws IOException {
    List<BackupDirectory> completeDirectories = listCompleteDirectories();
    for (Path directory : listDirectories()) {
      if (!completeDirectories.contains(new BackupDirectory(directory))) {
        new BackupDirectory(directory).deleteDirectory();
      }
    }
    // These markers would make a later generation that loses its manifest count as unfinished.
    for (BackupDirectory directory : completeDirectories) {
      if (isMarkedByVersion3(directory)) {
        directory.deleteCompletedMarker();
      }
    }
  }

  /** Also calls {@link #deleteIncompleteGenerations}. */
  BackupDirectory createGeneration() throws IOException {
    deleteIncompleteGenerations();
    List<Path> directories = listDirectories();
    int number =
        directories.isEmpty()
            ? 0
            : Integer.parseInt(
                directories
                    .getLast()
                    .getFileName()
                    .toString()
                    .substring(GENERATION_PREFIX.length()));
    Path directory =
        path.resolve(GENERATION_PREFIX + String.format(Locale.ROOT, "%09d", number + 1));
    DurableFiles.createDirectories(directory);
    return new BackupDirectory(directory);
  }

  /** Deletes nothing while a process {@linkplain #preventDeletion reads} the series. */
  void deleteObsoleteGenerations(Retention retention) throws IOException {
    List<BackupDirectory> directories = listCompleteDirectories();
    int obsoleteCount = retention.countObsoleteGenerations(directories);
    if (obsoleteCount == 0) {
      return;
    }
    try (Closeable lock = new RetentionLock(path).tryLockExclusively()) {
      if (lock != null) {
        for (BackupDirectory directory : directories.subList(0, obsoleteCount)) {
          directory.deleteDirectory();
        }
      }
    }
  }

  static List<Generation> selectIntactGenerations(List<BackupDirectory> directories)
      throws IOException {
    List<Generation> generations = new ArrayList<>();
    for (BackupDirectory directory : directories) {
      try {
        generations.add(new Generation(directory, directory.readManifest()));
      } catch (IOException _) {
        // readGenerations reports it.
      }
    }
    return generations;
  }

  private List<BackupDirectory> listReadableDirectories() throws IOException {
    // The marker follows a manifest, so it is read first.
    Optional<Path> marker = findNewestMarker();
    List<BackupDirectory> directories = new ArrayList<>(listCompleteDirectories());
    marker
        .map(file -> file.getFileName().toString().substring(NEWEST_PREFIX.length()))
        .map(path::resolve)
        .filter(
            newest -> directories.isEmpty() || newest.compareTo(directories.getLast().path()) > 0)
        .ifPresent(lost -> directories.add(new BackupDirectory(lost)));
    return directories.isEmpty() ? List.of(new BackupDirectory(path)) : directories;
  }

  private Optional<Path> findNewestMarker() throws IOException {
    if (!Files.isDirectory(path)) {
      return Optional.empty();
    }
    try (Stream<Path> paths = Files.list(path)) {
      return paths
          .filter(file -> file.getFileName().toString().matches(NEWEST_PREFIX + GENERATION_NAME))
          .max(Comparator.naturalOrder());
    }
  }

  /** A series of version 0.3.0 marks its finished generations instead of the unfinished ones. */
  private List<BackupDirectory> listCompleteDirectories() throws IOException {
    List<BackupDirectory> directories =
        listDirectories().stream().map(BackupDirectory::new).toList();
    boolean isVersion3 = directories.stream().anyMatch(BackupSeries::isMarkedByVersion3);
    return directories.stream()
        .filter(BackupDirectory::isComplete)
        .filter(
            directory -> !isVersion3 || directory.hasManifest() || directory.hasCompletedMarker())
        .toList();
  }

  private static boolean isMarkedByVersion3(BackupDirectory directory) {
    return directory.hasManifest() && directory.hasCompletedMarker();
  }

  private List<Path> listDirectories() throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(path)) {
      return paths.filter(BackupSeries::isGeneration).sorted().toList();
    }
  }

  private static Optional<Path> findEnclosingSeries(Path directory) throws IOException {
    Path realPath = Files.exists(directory) ? directory.toRealPath() : directory.toAbsolutePath();
    return Optional.of(realPath.resolveSibling(""))
        .filter(parent -> isGeneration(realPath) && Files.exists(parent.resolve(LOCK_NAME)));
  }

  private static boolean isGeneration(Path directory) {
    return GENERATION_NAME.matcher(String.valueOf(directory.getFileName())).matches();
  }
}
