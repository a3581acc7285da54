package io.sealstore.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.protocol.log.FileHash;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointFilesTest {
  private static final int READ_COUNT = 3;

  private final byte[] contents = new byte[READ_COUNT * FileMessage.MAX_READ_BYTES - 5];
  private StoredFile file;
  private CheckpointFiles target;
  private CheckpointFiles base;
  private int readCount;

  @BeforeEach
  void createFile(@TempDir Path targetDirectory, @TempDir Path baseDirectory) {
    new Random(1).nextBytes(contents);
    file = new StoredFile(1, 0, contents.length, FileHash.computeHash(contents));
    target = new CheckpointFiles(targetDirectory);
    base = new CheckpointFiles(baseDirectory);
  }

  @Test
  void readsNothingFromClusterIfInterruptedBackupHasFile() throws Exception {
    Files.write(target.getPath(file), contents);

    addFile();

    assertThat(readCount).isZero();
  }

  @Test
  void replacesPartialFileByIndependentCopyOfBase() throws Exception {
    Files.write(target.getPath(file), Arrays.copyOf(contents, 100));
    Files.write(base.getPath(file), contents);

    addFile();
    Files.write(base.getPath(file), new byte[1]);

    assertThat(readCount).isZero();
    target.verifyFile(file);
  }

  @Test
  void readsFromClusterIfBaseIsDamaged() throws Exception {
    Files.write(base.getPath(file), new byte[contents.length]);

    addFile();

    assertThat(readCount).isEqualTo(READ_COUNT);
  }

  @Test
  void refusesOtherBytesFromCluster() {
    contents[7] ^= 1;

    assertThatThrownBy(this::addFile).isInstanceOf(IOException.class).hasMessageContaining("hash=");
  }

  private void addFile() throws Exception {
    target.addFile(
        file,
        List.of(target, base),
        (_, position, sizeBytes) -> {
          readCount++;
          return Arrays.copyOfRange(contents, (int) position, (int) position + sizeBytes);
        });
    assertThat(target.getPath(file)).hasBinaryContent(contents);
  }
}
