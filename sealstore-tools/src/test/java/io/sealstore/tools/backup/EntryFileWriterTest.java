package io.sealstore.tools.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.tools.files.DurableFiles;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntryFileWriterTest {
  /** Stores half of its first write, like a disk that is full for a moment. */
  private static final class BrieflyFullStream extends FilterOutputStream {
    private boolean hasFailed;

    BrieflyFullStream(OutputStream output) {
      super(output);
    }

    @Override
    public void write(byte[] bytes, int offset, int size) throws IOException {
      out.write(bytes, offset, hasFailed ? size : size / 2);
      if (!hasFailed) {
        hasFailed = true;
        throw new IOException("No space left on device");
      }
    }
  }

  @Test
  void failsEverySyncAfterPartialWrite(@TempDir Path directory) throws IOException {
    try (var writer =
        new EntryFileWriter(
            DurableFiles.createFile(directory.resolve("log")), BrieflyFullStream::new, 1)) {
      writer.writeEntry(1, new byte[600_000]);
      assertThatThrownBy(() -> writer.writeEntry(2, new byte[600_000]))
          .hasMessage("No space left on device");

      assertThatThrownBy(writer::syncFile).hasMessage("No space left on device");
    }
  }
}
