package io.sealstore.systemtest;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.testkit.SealstoreExtension;
import io.sealstore.testkit.TestStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CyclicBarrier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** Runs test classes that use the test kit, and a program that closes a store at its end. */
class TestKitScopeTest {
  private static final Set<TestStore> STORES = ConcurrentHashMap.newKeySet();

  @TestInstance(TestInstance.Lifecycle.PER_CLASS)
  static class SharedInstanceCase {
    @RegisterExtension final SealstoreExtension extension = new SealstoreExtension();

    @RepeatedTest(2)
    void addStore() {
      STORES.add(extension.getStore());
    }
  }

  static class OuterFieldCase {
    @RegisterExtension final SealstoreExtension extension = new SealstoreExtension();

    @Nested
    @TestInstance(TestInstance.Lifecycle.PER_CLASS)
    class NestedCase {
      @RepeatedTest(2)
      void addStore() {
        STORES.add(extension.getStore());
      }
    }
  }

  abstract static class InheritedFieldCase {
    @RegisterExtension static final SealstoreExtension EXTENSION = new SealstoreExtension();
    private static final CyclicBarrier BOTH_RUNNING = new CyclicBarrier(2);

    @Test
    void addStore() throws Exception {
      BOTH_RUNNING.await(2, MINUTES);
      STORES.add(EXTENSION.getStore());
      BOTH_RUNNING.await(2, MINUTES);
    }
  }

  static class FirstCase extends InheritedFieldCase {}

  static class SecondCase extends InheritedFieldCase {}

  @BeforeEach
  void clearStores() {
    STORES.clear();
  }

  @Test
  void startsStoreForEachTestOfSharedInstance() {
    runCases(SharedInstanceCase.class);

    assertThat(STORES).hasSize(2);
  }

  @Test
  void startsStoreForEachTestOfSharedNestedInstance() {
    runCases(OuterFieldCase.class);

    assertThat(STORES).hasSize(2);
  }

  @Test
  void startsStoreForEachOfConcurrentClasses() {
    runCases(FirstCase.class, SecondCase.class);

    assertThat(STORES).hasSize(2);
  }

  @Test
  void closesStoreInShutdownHook(@TempDir Path directory) throws Exception {
    Files.writeString(
        directory.resolve("Main.java"),
        """
        class Main {
          public static void main(String[] arguments) {
            var store = io.sealstore.testkit.TestStore.start();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
              store.close();
              System.out.println("exists=" + store.getClusterFile().toFile().exists());
            }));
          }
        }
        """);

    String launcherOption = "-Dsealstore.launcher=" + System.getProperty("sealstore.launcher");
    assertThat(
            DocumentationTest.runJava(
                directory,
                launcherOption,
                "-cp",
                System.getProperty("java.class.path"),
                "Main.java"))
        .contains("exists=false");
  }

  private static void runCases(Class<?>... classes) {
    var listener = new SummaryGeneratingListener();
    String prefix = "junit.jupiter.execution.parallel.";
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(Arrays.stream(classes).map(DiscoverySelectors::selectClass).toList())
                .enableImplicitConfigurationParameters(false)
                .configurationParameter(prefix + "enabled", "true")
                .configurationParameter(prefix + "mode.classes.default", "concurrent")
                .configurationParameter(prefix + "config.strategy", "fixed")
                .configurationParameter(prefix + "config.fixed.parallelism", "4")
                .build(),
            listener);
    assertThat(listener.getSummary().getFailures())
        .map(failure -> failure.getException())
        .isEmpty();
  }
}
