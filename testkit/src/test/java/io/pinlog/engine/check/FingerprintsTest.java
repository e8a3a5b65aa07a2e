package io.pinlog.engine.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.engine.Release;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.Map;
import org.junit.jupiter.api.Test;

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
