package io.sealstore.transaction.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.PartReference;
import io.sealstore.transaction.format.SplitPayloadWriter;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class EntryValidatorTest {
  private final ByteBuffer fragments =
      new SplitPayloadWriter(List.of(Mutation.ofPut(Key.of("t", "p"), new byte[10])))
          .encodeNextPart(100);

  @Test
  void acceptsPart() {
    assertThat(new EntryValidator().isDecodable(encodePart())).isTrue();
  }

  @Test
  @ExpectedToFail("a mutation can span parts, so only readers decode it")
  void refusesPartWithInvalidMutation() {
    int keySizeOffset = Entries.FRAGMENT_PREFIX_BYTES + 1;
    fragments.putShort(keySizeOffset, (short) 0);

    assertThat(new EntryValidator().isDecodable(encodePart())).isFalse();
  }

  private byte[] encodePart() {
    return BatchEntry.encodePart(1, 1, new PartReference(1, 0), fragments);
  }
}
