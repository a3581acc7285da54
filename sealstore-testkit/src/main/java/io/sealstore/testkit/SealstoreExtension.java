package io.sealstore.testkit;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.platform.commons.support.AnnotationSupport;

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
  /** Several classes can inherit a static field, and tests can share an instance. */
  private final Map<String, TestStore> storesByContextId = new ConcurrentHashMap<>();

  /** The stores of the classes and tests that a thread is running, the innermost first. */
  @SuppressWarnings("ThreadLocalUsage") // Each field has its own stores.
  private final ThreadLocal<Deque<TestStore>> threadStores =
      ThreadLocal.withInitial(ArrayDeque::new);

  private volatile boolean isInInstanceField;

  /**
   * Returns the running store.
   *
   * @throws IllegalStateException outside of the tests and their lifecycle methods, or on another
   *     thread while concurrent tests have several stores
   */
  public TestStore getStore() {
    TestStore threadStore = threadStores.get().peek();
    if (threadStore != null) {
      return threadStore;
    }
    List<TestStore> stores = List.copyOf(storesByContextId.values());
    if (stores.size() != 1) {
      throw new IllegalStateException(
          stores.isEmpty()
              ? "no store is running; use @RegisterExtension, on a static field for @BeforeAll methods"
              : "concurrent tests use storeCount="
                  + stores.size()
                  + "; call getStore on the test's thread");
    }
    return stores.get(0);
  }

  /** JUnit also calls this for an instance field, also an enclosing one, if tests share it. */
  @Override
  public void beforeAll(ExtensionContext context) {
    if (context.getTestInstances().stream()
        .flatMap(instances -> instances.getAllInstances().stream())
        .anyMatch(this::isInFieldOf)) {
      isInInstanceField = true;
    }
    if (!isInInstanceField) {
      enterContext(context);
    }
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    enterContext(context);
  }

  @Override
  public void afterEach(ExtensionContext context) {
    leaveContext(context);
  }

  @Override
  public void afterAll(ExtensionContext context) {
    leaveContext(context);
  }

  private boolean isInFieldOf(Object instance) {
    return AnnotationSupport.findAnnotatedFieldValues(instance, RegisterExtension.class)
        .contains(this);
  }

  /** The outermost context owns the store. */
  private void enterContext(ExtensionContext context) {
    TestStore store = findStore(context);
    if (store == null) {
      store = TestStore.start();
      storesByContextId.put(context.getUniqueId(), store);
    }
    threadStores.get().push(store);
  }

  private void leaveContext(ExtensionContext context) {
    threadStores.get().removeFirstOccurrence(findStore(context));
    TestStore store = storesByContextId.remove(context.getUniqueId());
    if (store != null) {
      store.close();
    }
  }

  private @Nullable TestStore findStore(ExtensionContext context) {
    TestStore store = storesByContextId.get(context.getUniqueId());
    return store != null ? store : context.getParent().map(this::findStore).orElse(null);
  }
}
