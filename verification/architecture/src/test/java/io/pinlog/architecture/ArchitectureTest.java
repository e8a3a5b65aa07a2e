package io.pinlog.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.domain.properties.HasModifiers;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
  private static final String[] API_PACKAGES = {
    "io.pinlog.sdk", "io.pinlog.client", "io.pinlog.testkit"
  };
  private static final Set<String> OTHER_API_CLASSES =
      Set.of(
          "io.pinlog.api.PinlogException",
          "io.pinlog.api.RequestExecutor",
          "io.pinlog.engine.LogMessage",
          "io.pinlog.engine.Release",
          "io.pinlog.engine.WorkflowInstance");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.pinlog");

  @ParameterizedTest
  @CsvSource({
    "api, ''",
    "raft, ''",
    "sdk, ''",
    "core, api raft",
    "storage, api raft core",
    "client, api",
    "objectstore, api",
    "server, api raft core storage client objectstore backup",
    "engine, api sdk",
    "testkit, api sdk engine",
    "worker, api sdk engine client objectstore",
    "importer, api client",
    "local, api client",
    "backup, api core storage client objectstore",
    "cli, api core client server sdk engine worker importer local backup",
    "testsupport, api client local",
    "transfers, api client testkit",
    "audit, api client testkit local testsupport transfers",
  })
  void moduleUsesOnlyItsDependencies(String module, String dependencies) {
    String[] allowedPackages =
        Pattern.compile(" ")
            .splitAsStream(module + " " + dependencies)
            .map(name -> "io.pinlog." + name + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage("io.pinlog." + module + "..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.pinlog..").and(not(resideInAnyPackage(allowedPackages))))
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.pinlog.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void publicApiExposesNoInternalType() {
    List<JavaClass> apiClasses =
        CLASSES.stream()
            .filter(resideInAnyPackage(API_PACKAGES))
            .filter(ArchitectureTest::isPublic)
            .toList();
    assertThat(apiClasses).extracting(JavaClass::getPackageName).contains(API_PACKAGES);
    for (JavaClass type : apiClasses) {
      checkApiTypes(type.getName(), type.getAllClassesSelfIsAssignableTo());
      type.getMembers().stream()
          .filter(ArchitectureTest::isPublic)
          .forEach(member -> checkApiTypes(member.getFullName(), member.getAllInvolvedRawTypes()));
    }
  }

  private static boolean isPublic(HasModifiers element) {
    return element.getModifiers().contains(JavaModifier.PUBLIC);
  }

  private static void checkApiTypes(String declaration, Set<JavaClass> types) {
    assertThat(types)
        .as("internal types in %s", declaration)
        .filteredOn(
            resideInAPackage("io.pinlog..")
                .and(not(resideInAnyPackage(API_PACKAGES)))
                .and(not(resideInAPackage("io.pinlog.api.v1"))))
        .extracting(JavaClass::getName)
        .isSubsetOf(OTHER_API_CLASSES);
  }

  @Test
  void replicatedLogicHasNoThreadsClocksRandomnessOrIo() {
    noClasses()
        .that()
        .resideInAnyPackage("io.pinlog.raft..", "io.pinlog.core..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.net..", "java.nio.file..", "java.nio.channels..", "io.grpc..", "io.netty..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(
            Thread.class,
            Executors.class,
            Clock.class,
            Random.class,
            SecureRandom.class,
            ThreadLocalRandom.class)
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(UUID.class, "randomUUID")
        .check(CLASSES);
  }
}
