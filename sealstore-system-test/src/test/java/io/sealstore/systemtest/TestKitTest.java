package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.testkit.SealstoreExtension;
import io.sealstore.testkit.TestStore;
import java.net.ConnectException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The extension in a static field and in an instance field. */
class TestKitTest {
  private static final Key COUNTER = Key.of("stock", "event-42");

  @RegisterExtension static final SealstoreExtension PER_CLASS = new SealstoreExtension();
  private static TestStore finishedStore;

  @RegisterExtension final SealstoreExtension perTest = new SealstoreExtension();

  @AfterAll
  static void assertStoreIsDeleted() {
    assertThat(finishedStore.getClusterFile().getParent()).doesNotExist();
    assertThatThrownBy(() -> finishedStore.getHttpUrl().toURL().openStream())
        .isInstanceOf(ConnectException.class);
  }

  @RepeatedTest(2)
  void keepsDataForScopeOfField(RepetitionInfo repetition) throws Exception {
    finishedStore = perTest.getStore();

    assertThat(incrementCounter(PER_CLASS.getStore())).isEqualTo(repetition.getCurrentRepetition());
    assertThat(incrementCounter(finishedStore)).isEqualTo(1);
    assertThat(new HttpEndpoint(finishedStore.getHttpUrl().toString()).getPath("/health").status())
        .isEqualTo(200);
  }

  private static long incrementCounter(TestStore store) {
    store
        .getClient()
        .runTransaction(tx -> {
          tx.addToCounter(COUNTER, 1, /* minimum= */ 0);
          return true;
        });
    return store.getClient().runReadOnly(tx -> tx.getCounter(COUNTER)).value();
  }
}
