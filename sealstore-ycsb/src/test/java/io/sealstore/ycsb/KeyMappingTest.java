package io.sealstore.ycsb;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** The partitions that a scan visits. */
class KeyMappingTest {
  @Test
  void findsNextPartitionUnderLocaleWithOtherDigits() {
    Locale previous = Locale.getDefault(Locale.Category.FORMAT);
    Locale.setDefault(Locale.Category.FORMAT, Locale.forLanguageTag("ar-EG"));
    try {
      assertThat(KeyMapping.findNextPartition(KeyMapping.mapKey("t", "user071", "")))
          .contains(Key.of("t", "08"));
    } finally {
      Locale.setDefault(Locale.Category.FORMAT, previous);
    }
  }
}
