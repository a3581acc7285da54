package io.sealstore.architecturetest;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.elements.ClassesShould;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.util.Arrays;
import java.util.Map;
import java.util.Timer;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Enforces the dependency directions and the determinism of the protocol state machines. */
class ArchitectureTest {
  private static final String WALL_CLOCK_PATTERN =
      "java\\.lang\\.System\\.currentTimeMillis\\(\\)|java\\.time\\.\\w+\\.(now|system\\w*)\\(.*";
  private static final String CLIENT_INTERNAL = "io.sealstore.client.internal";
  private static final JavaClasses PRODUCTION_CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.sealstore");

  @ParameterizedTest(name = "{0} may use: {1}")
  @CsvSource({
    "protocol,    protocol",
    "transport,   protocol",
    "client,      protocol transport",
    "log,         protocol",
    "transaction, protocol log",
    "http,        protocol transport client",
    "server,      protocol transport client log transaction http",
    "bench,       protocol transport client",
    "peers,       protocol bench",
    "testkit,     protocol client",
    "ycsb,        protocol client",
    "checker,     protocol transport client",
    "simulator,   protocol transport client log transaction server checker",
    "tools,       protocol transport client log transaction server checker",
    "cli,         protocol transport client server checker bench tools",
  })
  void restrictsModuleDependencies(String module, String allowedModules) {
    noClasses()
        .that()
        .resideInAnyPackage(getPackagePatterns(module))
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.sealstore..")
                .and(resideOutsideOfPackages(getPackagePatterns(module + " " + allowedModules))))
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void ordersLayersOfClient() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("core")
        .definedBy(CLIENT_INTERNAL)
        .layer("transaction")
        .definedBy(CLIENT_INTERNAL + ".transaction")
        .layer("request")
        .definedBy(CLIENT_INTERNAL + ".request")
        .layer("connection")
        .definedBy(CLIENT_INTERNAL + ".connection")
        .whereLayer("core")
        .mayNotBeAccessedByAnyLayer()
        .whereLayer("transaction")
        .mayOnlyBeAccessedByLayers("core")
        .whereLayer("request")
        .mayOnlyBeAccessedByLayers("core", "transaction")
        .check(PRODUCTION_CLASSES);
  }

  /** An owner and the objects that it queues may refer to each other, and count as one class. */
  @Test
  void keepsClassesOfClientFreeOfCycles() {
    Map<String, String> ownersByClassName =
        Map.of(
            "Request", "Throttle",
            "Requester", "Throttle",
            "AttemptRead", "Attempt",
            "KeyRead", "Attempt",
            "KeyReadGroup", "Attempt",
            "ReuseConfirmation", "Attempt");
    var topLevelClasses =
        new SliceAssignment() {
          @Override
          public SliceIdentifier getIdentifierOf(JavaClass type) {
            if (!type.getPackageName().startsWith(CLIENT_INTERNAL)) {
              return SliceIdentifier.ignore();
            }
            String name = type.getName().replaceAll(".*\\.|\\$.*", "");
            return SliceIdentifier.of(ownersByClassName.getOrDefault(name, name));
          }

          @Override
          public String getDescription() {
            return "the top-level classes of " + CLIENT_INTERNAL;
          }
        };
    slices().assignedFrom(topLevelClasses).should().beFreeOfCycles().check(PRODUCTION_CLASSES);
  }

  @Test
  void forbidsSharedMutableFieldsInClient() {
    fields()
        .that()
        .areDeclaredInClassesThat()
        .resideInAPackage(CLIENT_INTERNAL + "..")
        .and()
        .areNotFinal()
        .should()
        .bePrivate()
        .check(PRODUCTION_CLASSES);
  }

  /** The simulator is the only other host of the client's state machine. */
  @Test
  void hidesInternalsOfClient() {
    noClasses()
        .that()
        .resideOutsideOfPackages(getPackagePatterns("client simulator"))
        .should()
        .dependOnClassesThat(resideInAPackage(CLIENT_INTERNAL + ".."))
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void keepsPartsOfGatewayFreeOfCycles() {
    slices()
        .matching("io.sealstore.transaction.gateway.(*)..")
        .should()
        .beFreeOfCycles()
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void keepsPartsOfLayoutServerFreeOfCycles() {
    slices()
        .matching("io.sealstore.log.layout.(*)..")
        .should()
        .beFreeOfCycles()
        .check(PRODUCTION_CLASSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log.layout", "log.sequencer", "log.storage"})
  void keepsLogRolesIndependent(String role) {
    noClasses()
        .that()
        .resideInAnyPackage(getPackagePatterns(role))
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(getPackagePatterns("log.layout log.sequencer log.storage"))
                .and(resideOutsideOfPackages(getPackagePatterns(role))))
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void forbidsThreadsInStateMachines() {
    forbidTypes(
        assignableTo(Thread.class)
            .or(assignableTo(ThreadFactory.class))
            .or(assignableTo(Executor.class))
            .or(assignableTo(Executors.class))
            .or(assignableTo(Timer.class)));
    forbidMembers(
        "java\\.util\\.concurrent\\.Completable\\w+\\.(\\w+Async|\\w+Timeout)\\(.*",
        ".*\\.parallelStream\\(\\)",
        "java\\.util\\..*\\.parallel\\w*\\(.*");
  }

  @Test
  void forbidsSocketsAndFilesInStateMachines() {
    forbidTypes(
        resideInAnyPackage("io.netty.channel..", "java.nio.channels..", "java.nio.file..")
            .or(nameMatching("javax?\\.net\\..*Socket(Factory)?"))
            .or(nameMatching("java\\.io\\.(RandomAccess)?File\\w*")));
  }

  @Test
  void forbidsSystemClockInStateMachines() {
    forbidMembers("java\\.lang\\.System\\.nanoTime\\(\\)", WALL_CLOCK_PATTERN);
  }

  /** A backup's times and a restore's offsets follow the cluster's clocks. Retention needs both. */
  @Test
  void forbidsWallClockOfHostInBackups() {
    noClasses()
        .that()
        .resideInAPackage("io.sealstore.tools.backup")
        .and()
        .doNotHaveSimpleName("HostClock")
        .should()
        .accessTargetWhere(
            describe(
                "it is the wall clock",
                access -> access.getTarget().getFullName().matches(WALL_CLOCK_PATTERN)))
        .check(PRODUCTION_CLASSES);
  }

  @Test
  void forbidsUnseededRandomnessInStateMachines() {
    forbidTypes(nameMatching("java\\..*\\.(ThreadLocalRandom|SecureRandom)"));
    forbidMembers(
        "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
        "java\\.util\\.random\\..*\\.(of\\(.*|getDefault\\(\\))",
        "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
        "java\\.util\\.UUID\\.randomUUID\\(\\)",
        "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)");
  }

  private static void forbidTypes(DescribedPredicate<? super JavaClass> forbiddenTypes) {
    startStateMachineRule().dependOnClassesThat(forbiddenTypes).check(PRODUCTION_CLASSES);
  }

  /** Forbids calls of, and references to, the members whose full signature matches a pattern. */
  private static void forbidMembers(String... signaturePatterns) {
    var pattern = Pattern.compile(String.join("|", signaturePatterns));
    startStateMachineRule()
        .accessTargetWhere(
            describe(
                "signature matches " + pattern,
                access -> pattern.matcher(access.getTarget().getFullName()).matches()))
        .check(PRODUCTION_CLASSES);
  }

  private static ClassesShould startStateMachineRule() {
    return noClasses().that().resideInAnyPackage(getPackagePatterns("log transaction")).should();
  }

  /** Maps space-separated names to package patterns. The root package belongs to protocol. */
  private static String[] getPackagePatterns(String names) {
    return Arrays.stream(names.split(" "))
        .flatMap(name ->
            name.equals("protocol")
                ? Stream.of("io.sealstore", "io.sealstore.protocol..")
                : Stream.of("io.sealstore." + name + ".."))
        .toArray(String[]::new);
  }
}
