package io.pinlog.engine.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.engine.loading.ReleaseArchive;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClassPathCheckTest {
  private static final String SOURCE =
      """
      class Tariff { static long getRate() { return %d; } }
      class Quote { Object compute(io.pinlog.sdk.Context context) { return new long[][] {{Tariff.getRate(), context.getKey().length(), 1L << 40}}; } }
      """;

  private final Map<String, byte[]> classes = ReleaseCompiler.compileClasses(SOURCE.formatted(1));

  @Test
  void missingClassIsNamedUnlessALibraryHasIt() {
    byte[] tariff = classes.remove("Tariff.class");
    assertThat(listWarnings()).singleElement().asString().contains("that it lacks", ": Tariff.");

    addLibrary(tariff);
    assertThat(listWarnings()).isEmpty();
  }

  @Test
  void duplicateClassIsNamedOnlyIfItsCopiesDiffer() {
    addLibrary(classes.get("Tariff.class"));
    assertThat(listWarnings()).isEmpty();

    addLibrary(ReleaseCompiler.compileClasses(SOURCE.formatted(2)).get("Tariff.class"));
    assertThat(listWarnings()).singleElement().asString().contains("one name").endsWith("Tariff");
  }

  private void addLibrary(byte[] tariff) {
    classes.put("lib/tariffs.jar", ReleaseCompiler.createJar(Map.of("Tariff.class", tariff)));
  }

  private List<String> listWarnings() {
    return ClassPathCheck.listWarnings(ReleaseArchive.parseJar(ReleaseCompiler.createJar(classes)));
  }
}
