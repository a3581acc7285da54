package io.sealstore.tools.chaos;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Damages the data directory of a node that does not run. */
final class DiskFaults {
  private static final int MAX_FLIP_COUNT = 32;

  private final Path directory;
  private final Path oldCopy;

  DiskFaults(Path directory) {
    this.directory = directory;
    this.oldCopy = directory.resolveSibling(directory.getFileName() + ".old");
  }

  void deleteFiles() throws IOException {
    for (Path file : listFiles()) {
      Files.delete(file);
    }
  }

  boolean hasOldCopy() {
    return Files.exists(oldCopy);
  }

  void createOldCopy() throws IOException {
    Files.createDirectory(oldCopy);
    for (Path file : listFiles()) {
      Files.copy(file, oldCopy.resolve(file.getFileName()));
    }
  }

  /** The replaced directory becomes the old copy, so later rollbacks cross several epochs. */
  void swapWithOldCopy() throws IOException {
    Path temporary = directory.resolveSibling(directory.getFileName() + ".tmp");
    Files.move(directory, temporary);
    Files.move(oldCopy, directory);
    Files.move(temporary, oldCopy);
  }

  /** Damages one non-empty file, and returns a description of the damage. */
  String corruptFile(RandomGenerator random) throws IOException {
    List<Path> files = listFiles().stream().filter(file -> file.toFile().length() > 0).toList();
    Path file = files.get(random.nextInt(files.size()));
    int damageKind = random.nextInt(4);
    if (damageKind == 0) {
      Files.delete(file);
      return "deleted " + file.getFileName();
    }
    try (var contents = new RandomAccessFile(file.toFile(), "rw")) {
      if (damageKind == 1) {
        contents.setLength(random.nextLong(contents.length()));
        return "truncated " + file.getFileName() + " to " + contents.length() + " bytes";
      }
      int flipCount = random.nextInt(1, MAX_FLIP_COUNT);
      for (int flip = 0; flip < flipCount; flip++) {
        long offset = random.nextLong(contents.length());
        contents.seek(offset);
        int value = contents.read();
        contents.seek(offset);
        contents.write(value ^ (1 << random.nextInt(Byte.SIZE)));
      }
      return "flipped " + flipCount + " bits in " + file.getFileName();
    }
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
