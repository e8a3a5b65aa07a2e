package io.pinlog.systemtests;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Instant;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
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
    "server, api raft core storage client",
    "engine, api sdk",
    "testkit, api sdk engine",
    "worker, api sdk engine client",
    "importer, api client",
    "local, api client",
    "backup, api core storage client",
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
