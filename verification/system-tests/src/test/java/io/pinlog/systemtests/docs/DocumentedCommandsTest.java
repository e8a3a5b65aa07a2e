package io.pinlog.systemtests.docs;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.TokenRole;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.security.SecuredCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of the READMEs and the manual, outside the checkout, in a path with spaces. */
class DocumentedCommandsTest {
  private static final Path ROOT = Path.of(System.getProperty("pinlog.root"));

  @TempDir static Path directory;
  private static Path checkout;
  private static Path installation;

  /**
   * The copy of the checkout links to the built modules, and has no script that could rebuild them.
   */
  @BeforeAll
  static void unpackDistribution() throws Exception {
    checkout = Files.createDirectory(directory.resolve("a checkout"));
    installation = Files.createDirectory(directory.resolve("an installation"));
    MarkdownScript.runScript(
        """
        ln -s "$ROOT"/* .
        rm -f pinlog scripts target dist quickstart
        cp -r "$ROOT/pinlog" "$ROOT/scripts" .
        rm scripts/mvn
        echo 'build_if_needed() { :; }' >scripts/lib/build.sh
        tar -xzf "$(scripts/package)" --strip-components=1 -C "$INSTALLATION"
        """,
        checkout,
        Map.of("ROOT", ROOT.toString(), "INSTALLATION", installation.toString()));
  }

  @Test
  void readmeCommandsGiveTheDocumentedResults() throws Exception {
    MarkdownScript.runPages(
        List.of(ROOT.resolve("README.md")), checkout, "quickstart/cluster", Map.of());
  }

  @Test
  void installedReadmeCommandsGiveTheDocumentedResults() throws Exception {
    MarkdownScript.runPages(
        List.of(installation.resolve("README.md")), installation, "cluster", Map.of());
    assertThat(installation.resolve("docs/api/io/pinlog/sdk/Context.html"))
        .content()
        .contains("scheduleEffect");
  }

  @Test
  void manualCommandsGiveTheDocumentedResults() throws Exception {
    Path project = Files.createDirectory(directory.resolve("a project"));
    Map<String, String> environment =
        new HashMap<>(
            Map.of(
                "PINLOG_HOME",
                installation.toString(),
                "PATH",
                installation.resolve("bin") + ":" + System.getenv("PATH"),
                "MAVEN_OPTS",
                System.getenv().getOrDefault("MAVEN_OPTS", "")
                    + " -Xmx512m -Dmaven.repo.local="
                    + createLocalRepository()));
    try (LocalPostgres postgres = LocalPostgres.start(Map.of("fsync", "off"));
        Stream<Path> pages = Files.list(installation.resolve("docs/manual"))) {
      environment.putAll(
          Map.of(
              "PGHOST",
              "127.0.0.1",
              "PGPORT",
              "" + postgres.getPort(),
              "PGDATABASE",
              "postgres",
              "PGUSER",
              LocalPostgres.USER));
      MarkdownScript.runPages(pages.sorted().toList(), project, "cluster", environment);
    }
    assertThat(
            project.resolve("order/target/surefire-reports/com.example.order.OrderLogicTest.txt"))
        .content()
        .contains("Tests run: 3, Failures: 0");

    Path libraries = Files.createDirectories(project.resolve("order/target/classes/lib"));
    Files.createFile(libraries.resolve("removed.jar"));
    MarkdownScript.runScript("mvn -q -f order -DskipTests package", project, environment);
    try (ZipFile release = new ZipFile(project.resolve("order/target/order.jar").toFile())) {
      assertThat(release.getEntry("lib/removed.jar")).isNull();
    }
  }

  @Nested
  class NodeExample {
    private final SecuredCluster cluster = SecuredCluster.createSingleNode();
    @RegisterExtension final ClusterExtension extension = cluster.extension;

    @Test
    void printsTheDocumentedOutput() throws Exception {
      Path page = installation.resolve("examples/nodejs/README.md");
      String token = cluster.createToken("billing", TokenRole.ROLE_WRITE, "ledger");
      assertThat(
              MarkdownScript.runScript(
                  MarkdownScript.readBlocks(page, "sh"),
                  page.getParent(),
                  cluster.createEnvironment(token)))
          .contains(MarkdownScript.readBlocks(page, "text"));
    }
  }

  /** Shares the build's downloads, but keeps io.pinlog apart, so that it comes from the tarball. */
  private static Path createLocalRepository() throws IOException, InterruptedException {
    Path repository = Files.createDirectory(directory.resolve("repository"));
    MarkdownScript.runScript(
        """
        ln -s "$SHARED"/* .
        rm io && mkdir io
        ln -s "$SHARED"/io/* io
        rm -f io/pinlog
        """,
        repository,
        Map.of("SHARED", System.getProperty("localRepository")));
    return repository;
  }
}
