package io.sealstore.tools.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.log.FileHash;
import io.sealstore.protocol.log.LiveFiles;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.message.FileMessage.Inventory;
import io.sealstore.protocol.message.LogMessage.Anchor;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrimReportTest {
  private static final long TRIM_OFFSET = 100;
  private static final long ANCHOR_OFFSET = 120;

  @ParameterizedTest
  @CsvSource({
    "100, 120, 99, true", // The obsolete file is a second writer's, of the same checkpoint.
    "100, 120, 98, false",
    "100, 119, 99, false",
    "99, 120, 99, false"
  })
  void needsTrimCurrentListAndNoEarlierObsoleteFile(
      long nodeTrimOffset, long listOffset, long obsoleteUploadOffset, boolean expected) {
    var anchor =
        new Anchor(
            1, nodeTrimOffset, ANCHOR_OFFSET, new byte[0], LiveFiles.NONE, 0, 0, Witness.NONE);
    var obsoleteFile = new StoredFile(obsoleteUploadOffset, 0, 1, new FileHash(0, 0));
    var inventory =
        new Inventory(
            2,
            1,
            new Member("storage-1", 1),
            listOffset,
            0,
            true,
            List.of(),
            List.of(obsoleteFile));

    assertThat(TrimReport.hasDeletedFiles(anchor, inventory, TRIM_OFFSET)).isEqualTo(expected);
  }
}
