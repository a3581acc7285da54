package io.sealstore.tools.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @Test
  void createsFilesAndDirectoriesForOwnerOnly(@TempDir Path root) throws IOException {
    DurableFiles.createDirectories(root.resolve("a/b"));
    DurableFiles.createFile(root.resolve("a/b/created")).close();
    Path replaced = Files.writeString(root.resolve("a/replaced"), "old");
    DurableFiles.replaceFile(replaced, new byte[] {1});

    assertThat(readMode(root.resolve("a"))).isEqualTo("rwx------");
    assertThat(readMode(root.resolve("a/b"))).isEqualTo("rwx------");
    assertThat(readMode(root.resolve("a/b/created"))).isEqualTo("rw-------");
    assertThat(readMode(replaced)).isEqualTo("rw-------");
    assertThat(replaced).hasBinaryContent(new byte[] {1});
    assertThat(root.resolve("a")).isDirectoryNotContaining("glob:**.tmp");
  }

  @Test
  void keepsExistingFile(@TempDir Path root) throws IOException {
    Path existing = Files.writeString(root.resolve("existing"), "content");
    Path source = Files.createFile(root.resolve("source"));

    assertThatThrownBy(() -> DurableFiles.createFile(existing))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThatThrownBy(() -> DurableFiles.renameFile(source, existing))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThatThrownBy(() -> DurableFiles.createDirectories(existing))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThat(existing).hasContent("content");
  }

  private static String readMode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
