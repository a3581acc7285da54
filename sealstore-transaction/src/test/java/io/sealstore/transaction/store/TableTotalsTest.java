package io.sealstore.transaction.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.TableSize;
import org.junit.jupiter.api.Test;

class TableTotalsTest {
  private final TableTotals totals = new TableTotals();

  @Test
  void keepsTotalsExactBeyondLimitOfTables() {
    for (int index = 0; index <= TableTotals.MAX_TABLE_COUNT; index++) {
      addRecord("t" + index, 1);
    }
    for (int index = 0; index < TableTotals.MAX_TABLE_COUNT; index++) {
      addRecord("t" + index, -1);
    }
    String lastTable = "t" + TableTotals.MAX_TABLE_COUNT;
    addRecord(lastTable, 1);
    assertThat(totals.listSizes()).containsExactly(new TableSize("$other", 2, 20));

    addRecord(lastTable, -1);
    addRecord(lastTable, -1);
    addRecord(lastTable, 1);

    assertThat(totals.listSizes()).containsExactly(new TableSize(lastTable, 1, 10));
  }

  private void addRecord(String table, long sign) {
    totals.addRecord(new KeySlice().wrapKey(Key.of(table, "p")), sign, sign * 10);
  }
}
