package io.sealstore.testkit;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Starts an empty {@link TestStore} for a test class if it is in a static field, and otherwise for
 * each test.
 *
 * <pre>
 * &#64;RegisterExtension static final SealstoreExtension SEALSTORE = new SealstoreExtension();
 * </pre>
 */
public final class SealstoreExtension
    implements BeforeAllCallback, AfterAllCallback, BeforeEachCallback, AfterEachCallback {
  private record Usage(TestStore store, String contextId) {}

  private volatile @Nullable Usage usage;

  /**
   * Returns the running store.
   *
   * @throws IllegalStateException outside of the tests and their lifecycle methods
   */
  public TestStore getStore() {
    Usage current = usage;
    if (current == null) {
      throw new IllegalStateException(
          "no store is running; use @RegisterExtension, on a static field for @BeforeAll methods");
    }
    return current.store();
  }

  @Override
  public void beforeAll(ExtensionContext context) {
    startStore(context);
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    startStore(context);
  }

  @Override
  public void afterEach(ExtensionContext context) {
    stopStore(context);
  }

  @Override
  public void afterAll(ExtensionContext context) {
    stopStore(context);
  }

  /** The outermost context owns the store. */
  private synchronized void startStore(ExtensionContext context) {
    if (usage == null) {
      usage = new Usage(TestStore.start(), context.getUniqueId());
    }
  }

  private synchronized void stopStore(ExtensionContext context) {
    Usage current = usage;
    if (current != null && current.contextId().equals(context.getUniqueId())) {
      usage = null;
      current.store().close();
    }
  }
}
