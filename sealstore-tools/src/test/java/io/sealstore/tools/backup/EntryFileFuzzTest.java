package io.sealstore.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sealstore.tools.backup.EntryFileReader.Frame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntryFileFuzzTest {
  private static final long BACKUP_ID = 7;
  private static final List<byte[]> ENTRIES = List.of(new byte[] {1}, new byte[40], new byte[9]);

  @Test
  void namesDamagedFileAndReturnsOnlyIntactEntries(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("log");
    try (var writer = new EntryFileWriter(file, BACKUP_ID)) {
      for (int index = 0; index < ENTRIES.size(); index++) {
        writer.writeEntry(index, ENTRIES.get(index));
      }
      writer.syncFile();
    }
    byte[] original = Files.readAllBytes(file);
    List<byte[]> intactEntries = new ArrayList<>();
    readEntries(file, original.length, intactEntries);
    assertThat(intactEntries).containsExactlyElementsOf(ENTRIES);

    var random = new SplittableRandom(/* seed= */ 1);
    for (int index = 0; index < 10 * original.length; index++) {
      byte[] input = original.clone();
      input[index % input.length] ^= (byte) random.nextInt(1, 256);
      Files.write(
          file, index % 7 == 0 ? Arrays.copyOf(input, random.nextInt(input.length)) : input);
      List<byte[]> entries = new ArrayList<>();

      assertThatIOException()
          .isThrownBy(() -> readEntries(file, original.length, entries))
          .withMessageContaining("file=" + file);
      assertThat(entries).containsExactlyElementsOf(ENTRIES.subList(0, entries.size()));
    }
  }

  private static void readEntries(Path file, long sizeBytes, List<byte[]> entries)
      throws IOException {
    try (var reader = new EntryFileReader(file, BACKUP_ID, sizeBytes)) {
      for (Frame frame = reader.readNextFrame(); frame != null; frame = reader.readNextFrame()) {
        entries.add(reader.readEntry(frame));
      }
    }
  }
}
