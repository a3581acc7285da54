package io.sealstore.transaction.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StoreOwnerTest {
  @Test
  void rejectsUseByOtherThread() {
    try (var store = new RecordStore(StoreSettings.ofTinySizes(1 << 20))) {
      store.flushWrites();

      assertThatThrownBy(() ->
              CompletableFuture.runAsync(store::flushWrites, task -> new Thread(task).start())
                  .join())
          .hasMessageContaining("uses an object of thread=");
    }
  }
}
