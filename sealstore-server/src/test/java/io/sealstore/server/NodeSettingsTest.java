package io.sealstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class NodeSettingsTest {
  private static final long GIB = 1L << 30;

  @Test
  void derivesMemoryLimitFromTotalMemoryUnlessConfigured() {
    assertThat(NodeSettings.computeMemoryLimitBytes(40 * GIB, null)).isEqualTo(26 * GIB);
    assertThat(NodeSettings.computeMemoryLimitBytes(GIB, null)).isEqualTo(GIB / 5);
    assertThat(NodeSettings.computeMemoryLimitBytes(40 * GIB, "2048")).isEqualTo(2 * GIB);
  }

  @Test
  void rejectsMalformedMemoryLimit() {
    assertThatThrownBy(() -> NodeSettings.computeMemoryLimitBytes(GIB, "2g"))
        .hasMessageContaining("sealstore.readerMemoryLimitMiB=2g");
  }
}
