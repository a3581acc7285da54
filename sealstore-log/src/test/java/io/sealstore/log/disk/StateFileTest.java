package io.sealstore.log.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.MemoryDirectory;
import io.sealstore.protocol.log.Member;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class StateFileTest {
  private static final Member VALUE = new Member("node", 1);

  private final MemoryDirectory directory = new MemoryDirectory();
  private final StateFile<Member> file =
      new StateFile<>("state", Member.class, /* version= */ 1, new DiskOwner("cluster", "node"))
          .withSecondCopy();

  @Test
  void omitsSecondCopyOnlyWhileQuotaIsNearlyUsedUp() throws IOException {
    file.write(directory, VALUE);
    assertThat(directory.getUsedBytes()).isGreaterThan(Directory.BLOCK_BYTES);

    directory.allocatableBytes = Directory.BLOCK_BYTES;
    file.write(directory, VALUE);

    assertThat(directory.getUsedBytes()).isEqualTo(file.computeSizeBytes(VALUE));
    assertThat(file.read(directory)).contains(VALUE);
  }
}
