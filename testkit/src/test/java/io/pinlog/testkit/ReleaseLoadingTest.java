package io.pinlog.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.engine.Release;
import io.pinlog.engine.loading.ReleaseArchive;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReleaseLoadingTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      record Start() {}
      record State(String text) {}
      @Workflow(type = "probe", version = 1, startsOn = Start.class)
      public class Probe implements Logic<State, Start> {
        public State applyEvent(State state, Start start, Context context) {
          try {
            return new State(computeText());
          } catch (Exception e) {
            return new State(e.getClass().getSimpleName());
          }
        }
        String computeText() throws Exception { return "ok"; }
      }
      """;

  @Test
  void manifestDescribesTheRelease() {
    byte[] jar = ReleaseCompiler.compileRelease(Ledgers.readSource());
    ReleaseManifest manifest = Release.load(jar).getManifest();
    assertThat(ReleaseCompiler.compileRelease(Ledgers.readSource())).isEqualTo(jar);
    assertThat(manifest.getRelease()).isEqualTo(Hashes.computeSha256(jar));
    assertThat(manifest.getApplication()).isEqualTo("ledger");
    assertThat(manifest.getLogicList())
        .extracting(LogicManifest::getLogicVersion)
        .containsExactly(1, 2);
    assertThat(manifest.getLogic(0).getEventsList())
        .filteredOn(event -> event.getType().equals("Put"))
        .extracting(EventSchema::getShape)
        .containsExactly("{keys:string}", "{keys:list<string>}", "{amount:int64,key:string}");
    assertThat(manifest.getEffectHandlersList()).containsExactly("double");
    assertThat(manifest.getProjections(0).getName()).isEqualTo("balances");
  }

  @Test
  void handlerProcessLoadsWorkflowsOnlyForAJdbcProjector() {
    Release effects =
        Release.loadHandlers(
            ReleaseArchive.parseJar(ReleaseCompiler.compileRelease(Ledgers.readSource())));
    assertThat(effects.findEffect("double")).isPresent();
    assertThat(effects.listWorkflows("ledger")).isEmpty();

    String projector =
        """
        @Projection(type = "probe", name = "table", jdbcSecret = "db", ignoresStateChanges = true)
        class Table implements JdbcProjector<State> {
          public void createTables(SqlBatch sql) {}
          public void applyEvent(State event, RecordInfo record, SqlBatch sql) {}
        }
        """;
    Release projections =
        Release.loadHandlers(
            ReleaseArchive.parseJar(ReleaseCompiler.compileRelease(SOURCE + projector)));
    assertThat(projections.findProjection("table")).isPresent();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      @Workflow(              | // @Workflow(                  | at least one @Workflow
      version = 1             | version = 0                    | logic version of at least 1
      "probe"                 | "a/b"                          | Invalid stream type
      Start.class             | State.class                    | not an event of the logic
      record Start()          | record Start(Object any)       | at /any: unsupported type
      String computeText() t  | Probe(int size) {} String computeText() t | constructor without parameters
      String computeText() t  | @Upcaster Start up(State old) { return null; } String computeText() t | must be static
      String computeText() t  | record A() {} @Upcaster static A up(A a) { return a; } String computeText() t | does not lead to an event
      """)
  void refusesInvalidDeclarations(String original, String replacement, String message) {
    assertRefused(ReleaseCompiler.compileRelease(SOURCE.replace(original, replacement)), message);
  }

  @Test
  void refusesAmbiguousAndDamagedJars() {
    assertRefused(
        ReleaseCompiler.compileRelease(SOURCE, "package other;" + SOURCE),
        "also declares version 1");
    assertRefused(
        ReleaseCompiler.compileRelease(SOURCE, "package other;" + SOURCE.replace("probe", "other")),
        "one application name");
    assertRefused("text".getBytes(UTF_8), "Expected a JAR");
    assertRefused(Arrays.copyOf(ReleaseCompiler.compileRelease(SOURCE), 200), "not a valid JAR");
    Map<String, byte[]> classes = ReleaseCompiler.compileClasses(SOURCE);
    assertRefused(
        ReleaseCompiler.createJar(Map.of("out/Probe.class", classes.get("Probe.class"))),
        "expected the class at Probe.class");
    classes.remove("State.class");
    assertRefused(ReleaseCompiler.createJar(classes), "State");
  }

  @ParameterizedTest
  @ValueSource(strings = {"io.pinlog.engine.Release", "com.fasterxml.jackson.core.JsonParser"})
  void hidesPinlogAndItsLibraries(String className) {
    assertThat(runStep(compileWithBody("return Class.forName(\"" + className + "\").getName();")))
        .contains("ClassNotFoundException");
  }

  @Test
  void eachReleaseSeesItsOwnNestedLibraryAndResources() {
    for (String version : List.of("one", "two")) {
      Map<String, byte[]> entries =
          ReleaseCompiler.compileClasses(
              replaceBody(
                  "return Library.getName() + new String(Probe.class.getResourceAsStream(\"/table.txt\").readAllBytes());"),
              "class Library { static String getName() { return \"" + version + "\"; } }");
      byte[] library =
          ReleaseCompiler.createJar(
              Map.of(
                  "Library.class",
                  entries.remove("Library.class"),
                  "table.txt",
                  version.getBytes(UTF_8)));
      entries.put("lib/library.jar", library);
      assertThat(runStep(Release.load(ReleaseCompiler.createJar(entries))))
          .contains(version + version);
    }
  }

  @Test
  void interruptEndsAnInfiniteLoop() {
    Release release = compileWithBody("while (true) {}");
    FutureTask<String> step = new FutureTask<>(() -> runStep(release));
    Thread thread = new Thread(step);
    thread.setDaemon(true);
    thread.start();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                Stream.of(thread.getStackTrace())
                    .anyMatch(frame -> frame.getMethodName().equals("computeText")));
    thread.interrupt();
    assertThatThrownBy(() -> step.get(1, TimeUnit.MINUTES))
        .hasMessageContaining("the deadline was exceeded at Probe.computeText");
  }

  @Test
  void stackOverflowFailsOnlyTheStep() {
    assertThatThrownBy(() -> runStep(compileWithBody("return computeText();")))
        .isInstanceOf(PinlogException.class)
        .hasMessageContaining("StackOverflowError");
  }

  @Test
  void testerDetectsNondeterminismAndStatesWithoutRoundTrip() {
    assertThatThrownBy(
            () -> runStep(compileWithBody("return java.util.UUID.randomUUID().toString();")))
        .hasMessageContaining("expected the replay to give the state");
    String source = SOURCE.replace("(String text) {}", "(String text) { State { text += '!'; } }");
    assertThatThrownBy(() -> runStep(Release.load(ReleaseCompiler.compileRelease(source))))
        .hasMessageContaining("does not survive a JSON round trip");
  }

  @Test
  void classLoaderIsCollectedAfterUse() {
    WeakReference<ClassLoader> loader = useRelease();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              System.gc();
              return loader.get() == null;
            });
  }

  private static WeakReference<ClassLoader> useRelease() {
    Release release = Release.load(ReleaseCompiler.compileRelease(Ledgers.readSource()));
    try (WorkflowTester tester = WorkflowTester.fromRelease(release)) {
      tester.sendSignal(Ledgers.STREAM_ID, Ledgers.createPayload("Put", 1, "{'keys':'a'}"));
      Ledgers.runRandomSteps(tester, 1, 30);
    }
    return new WeakReference<>(
        release.getWorkflow("ledger", 1).getRootClasses().get(0).getClassLoader());
  }

  private static String replaceBody(String body) {
    return SOURCE.replace("return \"ok\";", body);
  }

  private static Release compileWithBody(String body) {
    return Release.load(ReleaseCompiler.compileRelease(replaceBody(body)));
  }

  private static String runStep(Release release) {
    try (WorkflowTester tester = WorkflowTester.fromRelease(release)) {
      tester.sendSignal("probe/1", "Start", 1, "{}");
      return tester.getStateJson("probe/1");
    }
  }

  private static void assertRefused(byte[] jar, String message) {
    assertThatThrownBy(() -> Release.load(jar))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            PinlogException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.RELEASE_REFUSED));
  }

  @Test
  void holdsFilesCompressedAndEqualLibrariesOnce() {
    byte[] table = new byte[1 << 20];
    new Random(1).nextBytes(table);
    Map<String, byte[]> entries = ReleaseCompiler.compileClasses(Ledgers.readSource());
    entries.put("lib/table.jar", ReleaseCompiler.createJar(Map.of("table", table)));
    entries.put("zeros", new byte[20 << 20]);
    byte[] jar = ReleaseCompiler.createJar(entries);
    ReleaseArchive first = Release.load(jar).getArchive();
    ReleaseArchive second = Release.load(jar).getArchive();

    assertThat(first.getAllocatedBytes()).isBetween(1L << 20, 2L << 20);
    assertThat(second.getAllocatedBytes()).isLessThan(1 << 20);
    assertThat(second.readEntry("zeros")).hasSize(20 << 20);
    assertThat(second.readEntry("table")).isEqualTo(table).isEqualTo(first.readEntry("table"));
  }

  @Test
  void refusesReleaseAboveTheUncompressedLimit() {
    Map<String, byte[]> entries = ReleaseCompiler.compileClasses(Ledgers.readSource());
    byte[] library = ReleaseCompiler.createJar(Map.of("zeros", new byte[16 << 20]));
    for (int index = 0; index < 32; index++) {
      entries.put("lib/" + index + ".jar", library);
    }

    assertThatThrownBy(() -> Release.load(ReleaseCompiler.createJar(entries)))
        .hasMessageContaining("at most 536870912 uncompressed bytes");
  }
}
