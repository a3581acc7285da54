package io.sealstore.tools.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SnapshotClient.TableCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TablePagerTest {
  private int requestCount;

  @Test
  void continuesAtSamePageAfterEachLostSnapshot() {
    List<Integer> items = new ArrayList<>();

    boolean isComplete = TablePager.visitPages(this::readEveryOtherPage, items::addAll);

    assertThat(isComplete).isTrue();
    assertThat(items).containsExactly(0, 1, 2, 3);
    assertThat(requestCount).isEqualTo(8);
  }

  private TablePager.Page<Integer> readEveryOtherPage(TableCursor cursor) {
    if (requestCount++ % 2 == 0) {
      throw new NotAppliedException(NotAppliedException.Reason.SNAPSHOT_TOO_OLD, null, "evicted");
    }
    return new TablePager.Page<>(
        List.of(cursor.shard()),
        Optional.of(new TableCursor(cursor.shard() + 1, 4, new byte[0]))
            .filter(next -> next.shard() < 4));
  }
}
