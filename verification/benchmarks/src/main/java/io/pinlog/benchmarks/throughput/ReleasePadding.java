package io.pinlog.benchmarks.throughput;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.pinlog.testkit.ReleaseCompiler;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Classes that no step uses, which give a release about 400 KB. No two releases share one. */
final class ReleasePadding {
  private static final int CLASS_COUNT = 128;
  private static final int METHOD_COUNT = 52;
  private static final String VERSION_FORMAT = "version-%09d";

  private final Map<String, byte[]> classes =
      ReleaseCompiler.compileClasses(
          IntStream.range(0, CLASS_COUNT)
              .mapToObj(ReleasePadding::createSource)
              .toArray(String[]::new));

  /** Returns the class files by JAR entry name. */
  Map<String, byte[]> createClasses(int version) {
    Map<String, byte[]> copies = new TreeMap<>(classes);
    copies.replaceAll(
        (_, bytes) ->
            new String(bytes, ISO_8859_1)
                .replace(VERSION_FORMAT.formatted(0), VERSION_FORMAT.formatted(version))
                .getBytes(ISO_8859_1));
    return copies;
  }

  private static String createSource(int classIndex) {
    SplittableRandom random = new SplittableRandom(classIndex);
    StringBuilder source =
        new StringBuilder(
            "class Rule%d { static final String VERSION = \"%s\";"
                .formatted(classIndex, VERSION_FORMAT.formatted(0)));
    for (int index = 0; index < METHOD_COUNT; index++) {
      source.append(
          "static String check%x(long value) { return value > %dL ? \"%x%x\" : VERSION; }"
              .formatted(
                  random.nextInt(), random.nextLong(), random.nextLong(), random.nextLong()));
    }
    return source.append('}').toString();
  }
}
