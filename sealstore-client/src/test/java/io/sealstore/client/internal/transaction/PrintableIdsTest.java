package io.sealstore.client.internal.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.transaction.TransactionId;
import org.junit.jupiter.api.Test;

class PrintableIdsTest {
  @Test
  void parsesIdOfVersion1AsOneOfUpgradedLog() {
    var parsed =
        PrintableIds.parseId("0100000000000000070000000100000000000000020000000000000fff6763370c");

    assertThat(parsed.cancellation().id()).isEqualTo(new TransactionId(7, 1, 2));
    assertThat(parsed.cancellation().originPosition()).isEqualTo(4095);
    assertThat(parsed.logId()).isEqualTo(LogIds.LEGACY);
  }
}
