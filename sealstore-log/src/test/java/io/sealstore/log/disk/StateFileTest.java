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
  void deletesOnlyAsManyReserveFilesAsItNeeds() throws IOException {
    directory.allocateFile("a.free", 100);
    directory.allocateFile("b.free", 100);
    directory.allocateFile("a.reserve", 10_000);
    directory.allocateFile("b.reserve", 10_000);
    directory.capacityBytes = directory.getUsedBytes();

    file.write(directory, VALUE);

    assertThat(directory.listFiles()).containsExactly("a.reserve", "state");
    assertThat(file.read(directory)).contains(VALUE);
  }

  @Test
  void keepsPreviousValueWithoutSpace() throws IOException {
    file.write(directory, VALUE);
    directory.capacityBytes = directory.getUsedBytes();

    assertThat(file.tryWrite(directory, new Member("node", 2))).isFalse();

    assertThat(directory.listFiles()).containsExactly("state");
    assertThat(file.read(directory)).contains(VALUE);
  }
}
