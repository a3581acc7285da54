package io.sealstore.tools.backup;

import io.sealstore.tools.files.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  /** A complete backup, as of the reading of its manifest. */
  public record Generation(BackupDirectory directory, BackupManifest manifest) {}

  private final Path path;

  public BackupSeries(Path path) {
    this.path = path;
  }

  /**
   * Returns the complete generations, oldest first.
   *
   * @throws IOException if there is none
   */
  public List<Generation> readGenerations() throws IOException {
    List<BackupDirectory> directories = listCompleteDirectories();
    List<Generation> generations = new ArrayList<>();
    for (BackupDirectory directory :
        directories.isEmpty() ? List.of(new BackupDirectory(path)) : directories) {
      generations.add(new Generation(directory, directory.readManifest()));
    }
    return generations;
  }

  /** Returns what {@code generations} cover together. Between two ranges, the log is missing. */
  public static List<BackupRange> mergeRanges(List<Generation> generations) {
    List<BackupRange> ranges = new ArrayList<>();
    for (Generation generation : generations) {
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
    return BackupDirectory.lockDirectory(path, LOCK_NAME, "a continuous backup");
  }

  @Nullable BackupDirectory findNewestGeneration() throws IOException {
    List<BackupDirectory> directories = listCompleteDirectories();
    return directories.isEmpty() ? null : directories.getLast();
  }

  /** Also deletes the incomplete generations, of which none may be in use. */
  BackupDirectory createGeneration() throws IOException {
    int number = 0;
    for (Path directory : listDirectories()) {
      if (new BackupDirectory(directory).hasManifest()) {
        number =
            Integer.parseInt(
                directory.getFileName().toString().substring(GENERATION_PREFIX.length()));
      } else {
        new BackupDirectory(directory).deleteDirectory();
      }
    }
    Path directory = path.resolve(GENERATION_PREFIX + "%09d".formatted(number + 1));
    DurableFiles.createDirectories(directory);
    return new BackupDirectory(directory);
  }

  /** Deletes the oldest generations while the others can restore {@code timeMillis}. */
  void deleteGenerationsBefore(long timeMillis) throws IOException {
    List<BackupDirectory> directories = listCompleteDirectories();
    for (int index = 1;
        index < directories.size()
            && directories.get(index).readManifest().firstTimeMillis() <= timeMillis;
        index++) {
      directories.get(index - 1).deleteDirectory();
    }
  }

  private List<BackupDirectory> listCompleteDirectories() throws IOException {
    return listDirectories().stream()
        .map(BackupDirectory::new)
        .filter(BackupDirectory::hasManifest)
        .toList();
  }

  private List<Path> listDirectories() throws IOException {
    if (!Files.isDirectory(path)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(path)) {
      return paths
          .filter(child -> GENERATION_NAME.matcher(child.getFileName().toString()).matches())
          .sorted()
          .toList();
    }
  }
}
