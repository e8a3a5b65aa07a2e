package io.pinlog.engine.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.engine.Release;
import io.pinlog.engine.loading.ReleaseArchive;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.LocalDateTime;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FingerprintsTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      record Add(int amount) {}
      record Total(int sum) {}
      class Fees {
        static int computeFee(int amount) { int rate = 3; return rate * amount; }
        static int computeUnusedFee() { return 4; }
        static boolean hasRates() { return Fees.class.getResourceAsStream("/rates.csv") != null; }
      }
      @Workflow(type = "sample", version = 1, startsOn = Add.class)
      class Sample implements Logic<Total, Add> {
        public Total applyEvent(Total total, Add add, Context context) {
          return new Total(Fees.hasRates() ? Fees.computeFee(add.amount()) : 0);
        }
      }
      """;
  private static final String HANDLER_SOURCE =
      """
      import io.pinlog.sdk.*;
      record Add(int amount) { int computeTax() { return amount * 11; } }
      record Total(int sum) { int computeRounded() { return sum * 12; } }
      record Money(int euros) { int computeCents() { return euros * 13; } }
      sealed interface Request {}
      record Pay(java.util.List<Money> amounts, int fee) implements Request {
        Pay { fee = fee * 14; }
        int computeFee() { return fee * 15; }
        int computeUnusedFee() { return fee * 16; }
        public String toString() { return "fee " + fee * 17; }
      }
      @Workflow(type = "sample", version = 1, startsOn = Add.class)
      class Sample implements Logic<Total, Add> {
        public Total applyEvent(Total total, Add add, Context context) { return new Total(add.amount() * 18); }
      }
      @Effect(type = "sample", name = "pay")
      class Payer implements EffectHandler<Request, Add> {
        public Add runEffect(Request request, EffectContext context) {
          return request instanceof Pay pay
              ? new Add(pay.computeFee() + pay.amounts().get(0).computeCents() + ("" + pay).length())
              : null;
        }
        public Add createFailureEvent(Request request, String message) { return null; }
      }
      @Projection(type = "sample", name = "totals", version = 1)
      class Totals implements Projector<Add, Total> {
        public Total mergeRows(Total left, Total right) { return left; }
        public void applyEvent(Add add, RecordInfo record, Rows<Total> rows) {
          if (rows.findRow("a").orElseThrow().computeRounded() > add.computeTax()) rows.deleteRow("a");
        }
      }
      """;
  private static final Release HANDLER_RELEASE = loadRelease(HANDLER_SOURCE);
  private static final Map<String, String> RESOURCES = Map.of("rates.csv", "1", "notes.txt", "a");
  private static final ByteString ORIGINAL = computeFingerprint(SOURCE, RESOURCES);

  @Test
  void ignoresLineNumbers() {
    assertThat(computeFingerprint(SOURCE.replace("{", "{\n\n"), RESOURCES)).isEqualTo(ORIGINAL);
  }

  @Test
  void ignoresUnreachableCodeAndResources() {
    String source =
        SOURCE.replace(
                "return 4; }", "return 5; } static final int LIMIT = 1; static class Extra {}")
            + """
        @Workflow(type = "sample", version = 2, startsOn = Add.class)
        class Next implements Logic<Total, Add> {
          public Total applyEvent(Total total, Add add, Context context) { return new Total(Fees.computeUnusedFee()); }
        }
        """;
    assertThat(computeFingerprint(source, Map.of("rates.csv", "1", "notes.txt", "b")))
        .isEqualTo(ORIGINAL);
  }

  @Test
  void detectsChangedHelperMethod() {
    assertThat(computeFingerprint(SOURCE.replace("rate = 3", "rate = 2"), RESOURCES))
        .isNotEqualTo(ORIGINAL);
  }

  @Test
  void detectsChangedStateLayout() {
    assertThat(computeFingerprint(SOURCE.replace("int sum", "int total"), RESOURCES))
        .isNotEqualTo(ORIGINAL);
  }

  @Test
  void detectsChangedResource() {
    assertThat(computeFingerprint(SOURCE, Map.of("rates.csv", "2", "notes.txt", "a")))
        .isNotEqualTo(ORIGINAL);
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 12, 13, 14, 15, 16, 17, 18})
  void handlersAndProjectorsCoverOnlyTheReachableCodeOfDecodedClasses(int factor) {
    Release release = loadRelease(HANDLER_SOURCE.replace("* " + factor, "* 100"));
    ReleaseManifest original = ReleaseChecks.createManifest(HANDLER_RELEASE);
    ReleaseManifest changed = ReleaseChecks.createManifest(release);

    assertThat(!changed.getEffects(0).equals(original.getEffects(0)))
        .as("the handler differs")
        .isEqualTo(Set.of(13, 14, 15, 17).contains(factor));
    assertThat(!changed.getProjectors(0).equals(original.getProjectors(0)))
        .as("the projector differs")
        .isEqualTo(Set.of(11, 12).contains(factor));
  }

  @ParameterizedTest
  @ValueSource(ints = {13, 15})
  void keptResultFingerprintCoversCalledRequestMethods(int factor) {
    Release release = loadRelease(HANDLER_SOURCE.replace("* " + factor, "* 100"));
    assertThat(ReleaseChecks.computeHandlerFingerprint(release, "pay"))
        .isNotEqualTo(ReleaseChecks.computeHandlerFingerprint(HANDLER_RELEASE, "pay"));
  }

  @Test
  void keptResultFingerprintIgnoresUnusedRequestVariantsAndMethods() {
    Release release =
        loadRelease(
            HANDLER_SOURCE.replace("* 16", "* 100") + "record Cancel() implements Request {}");
    assertThat(ReleaseChecks.computeHandlerFingerprint(release, "pay"))
        .isEqualTo(ReleaseChecks.computeHandlerFingerprint(HANDLER_RELEASE, "pay"));
  }

  @Test
  void libraryHashCoversNamesAndContentsButNoTimestamps() throws IOException {
    assertThat(computeLibraryHash("rates", "10", 2020))
        .isEqualTo(computeLibraryHash("rates", "10", 2021))
        .isNotEqualTo(computeLibraryHash("rates", "11", 2020))
        .isNotEqualTo(computeLibraryHash("fees", "10", 2020));
  }

  private static ByteString computeLibraryHash(String name, String content, int year)
      throws IOException {
    ByteArrayOutputStream library = new ByteArrayOutputStream();
    try (ZipOutputStream output = new ZipOutputStream(library)) {
      ZipEntry entry = new ZipEntry(name);
      entry.setTimeLocal(LocalDateTime.of(year, 1, 1, 0, 0));
      output.putNextEntry(entry);
      output.write(content.getBytes(UTF_8));
    }
    byte[] jar = ReleaseCompiler.createJar(Map.of("lib/rates.jar", library.toByteArray()));
    return ReleaseArchive.parseJar(jar).computeLibraryHash();
  }

  private static Release loadRelease(String source) {
    return Release.load(ReleaseCompiler.createJar(ReleaseCompiler.compileClasses(source)));
  }

  private static ByteString computeFingerprint(String source, Map<String, String> resources) {
    Map<String, byte[]> entries = ReleaseCompiler.compileClasses(source);
    entries.put(
        "lib/fees.jar",
        ReleaseCompiler.createJar(Map.of("Fees.class", entries.remove("Fees.class"))));
    resources.forEach((name, content) -> entries.put(name, content.getBytes(UTF_8)));
    ReleaseManifest manifest =
        ReleaseChecks.createManifest(Release.load(ReleaseCompiler.createJar(entries)));
    return SchemaCheck.getLogic(manifest, "sample", 1).getFingerprint();
  }
}
