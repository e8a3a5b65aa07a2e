package io.pinlog.engine.check;

import io.pinlog.api.PinlogException;
import io.pinlog.engine.Release;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Prints the scan's verdict on typical uses of third-party libraries. Its argument is a directory
 * with the JARs that journal/determinism-scan.md lists.
 */
public final class LibrarySurvey {
  private record Use(String library, String expression) {}

  private static final List<Use> DETERMINISTIC_USES =
      List.of(
          new Use("guava", "com.google.common.collect.ImmutableList.of(1, 2).reverse()"),
          new Use(
              "guava",
              "com.google.common.collect.ImmutableMap.of(Color.RED, 1, Color.GREEN, 2).keySet().asList()"),
          new Use(
              "guava",
              "com.google.common.base.Splitter.on(',').trimResults().splitToList(\"a, b\")"),
          new Use("guava", "com.google.common.math.LongMath.divide(7, 2, RoundingMode.HALF_EVEN)"),
          new Use("guava", "com.google.common.collect.Range.closed(1, 5).contains(3)"),
          new Use("guava", "com.google.common.hash.Hashing.sha256().hashInt(1).toString()"),
          new Use("guava", "com.google.common.base.Preconditions.checkNotNull(add, \"%s\", 1)"),
          new Use("commons-lang3", "org.apache.commons.lang3.StringUtils.leftPad(\"7\", 5, '0')"),
          new Use(
              "commons-lang3", "org.apache.commons.lang3.StringUtils.abbreviate(\"abcdefgh\", 5)"),
          new Use("commons-lang3", "org.apache.commons.lang3.tuple.Pair.of(1, 2).getLeft()"),
          new Use(
              "commons-lang3", "org.apache.commons.lang3.math.Fraction.getFraction(2, 4).reduce()"),
          new Use("commons-codec", "org.apache.commons.codec.digest.DigestUtils.sha256Hex(\"a\")"),
          new Use(
              "commons-codec",
              "new org.apache.commons.codec.binary.Base32().encodeAsString(new byte[3])"),
          new Use(
              "commons-collections4",
              "org.apache.commons.collections4.ListUtils.partition(List.of(1, 2, 3), 2)"),
          new Use(
              "commons-collections4",
              "org.apache.commons.collections4.CollectionUtils.union(List.of(1), List.of(2))"),
          new Use("commons-math3", "org.apache.commons.math3.util.Precision.round(1.234, 2)"),
          new Use(
              "commons-math3",
              "new org.apache.commons.math3.stat.descriptive.DescriptiveStatistics(new double[] {1, 2}).getMean()"),
          new Use("joda-money", "org.joda.money.Money.parse(\"USD 2.50\").multipliedBy(3)"),
          new Use(
              "gson", "com.google.gson.JsonParser.parseString(\"[1]\").getAsJsonArray().size()"),
          new Use(
              "libphonenumber",
              "com.google.i18n.phonenumbers.PhoneNumberUtil.getInstance().isPossibleNumber(\"044 668 18 00\", \"CH\")"));
  private static final List<Use> NONDETERMINISTIC_USES =
      List.of(
          new Use("guava", "com.google.common.base.Stopwatch.createStarted().elapsed()"),
          new Use("guava", "com.google.common.collect.Sets.newHashSet(Color.values()).toString()"),
          new Use("guava", "com.google.common.base.Joiner.on(',').join(Set.of(1, 2))"),
          new Use("guava", "com.google.common.hash.Hashing.goodFastHash(32).hashInt(1)"),
          new Use(
              "commons-lang3",
              "org.apache.commons.lang3.RandomStringUtils.insecure().nextNumeric(4)"),
          new Use("commons-lang3", "org.apache.commons.lang3.StringUtils.upperCase(\"i\")"),
          new Use("commons-lang3", "org.apache.commons.lang3.SystemUtils.USER_NAME"),
          new Use(
              "commons-math3", "new org.apache.commons.math3.random.MersenneTwister().nextInt()"));

  private LibrarySurvey() {}

  public static void main(String[] arguments) throws IOException {
    for (List<Use> uses : List.of(DETERMINISTIC_USES, NONDETERMINISTIC_USES)) {
      int acceptedCount = 0;
      for (Use use : uses) {
        acceptedCount += scanUse(Path.of(arguments[0]), use) ? 1 : 0;
      }
      System.out.printf("Accepted %d of %d%n", acceptedCount, uses.size());
    }
  }

  private static boolean scanUse(Path directory, Use use) throws IOException {
    List<Path> libraries;
    try (Stream<Path> files = Files.list(directory)) {
      libraries =
          files.filter(file -> file.getFileName().toString().startsWith(use.library())).toList();
    }
    Release release =
        Release.load(
            ReleaseCompiler.compileRelease(
                libraries,
                DeterminismScanTest.SOURCE.formatted("return " + use.expression() + ";", "")));
    long startNanos = System.nanoTime();
    String refusal = null;
    try {
      ReleaseChecks.checkDeterminism(release);
    } catch (PinlogException e) {
      refusal = e.getMessage();
    }
    System.out.printf(
        "%s (%d ms): %s%n",
        use.expression(),
        (System.nanoTime() - startNanos) / 1_000_000,
        refusal == null ? "accepted" : refusal);
    return refusal == null;
  }
}
