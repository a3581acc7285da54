package io.sealstore.tools.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sealstore.Position;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableExportTest {
  private static final TableExport.Selection SELECTION =
      new TableExport.Selection(
          "seat", /* hasRecords= */ true, /* hasCounters= */ true, /* mayBeEmpty= */ true);

  /** Both exports have the same pid, as in two containers. */
  @Test
  void keepsItsPartialFileIfConcurrentExportFails(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("seats.jsonl");
    TableExport.Source failingSource =
        (_, _) -> {
          throw new IOException("the scan failed");
        };
    TableExport.Source source =
        (_, _) -> {
          assertThatIOException()
              .isThrownBy(
                  () -> TableExport.exportTable(failingSource, SELECTION, file, new Progress()));
          return new Position(1);
        };

    var _ = TableExport.exportTable(source, SELECTION, file, new Progress());

    assertThat(file).exists();
    assertThat(directory).isDirectoryNotContaining("glob:**.partial");
  }
}
