package io.sealstore.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class PeerKeysTest {
  @Test
  void decodesWhatItEncodes() {
    Key key = Key.of("seat", new byte[] {0, '/', -1}, new byte[] {'/', 0});
    assertThat(PeerKeys.decodeKey("seat", PeerKeys.encodeKey(key))).isEqualTo(key);
  }

  @Test
  void distinguishesPartitionKeyFromSortKey() {
    assertThat(PeerKeys.encodeKey(Key.of("seat", "ab", "c")))
        .isNotEqualTo(PeerKeys.encodeKey(Key.of("seat", "a", "bc")));
  }

  @Test
  void boundsExactlyOneTable() {
    assertThat(isInSeatRange(Key.of("seat", "\u00ff"))).isTrue();
    assertThat(isInSeatRange(Key.of("seats", "a"))).isFalse();
    assertThat(isInSeatRange(Key.of("sea", "t"))).isFalse();
  }

  private static boolean isInSeatRange(Key key) {
    byte[] encoded = PeerKeys.encodeKey(key);
    return Arrays.compareUnsigned(encoded, PeerKeys.encodeTablePrefix("seat")) >= 0
        && Arrays.compareUnsigned(encoded, PeerKeys.encodeTableEnd("seat")) < 0;
  }
}
