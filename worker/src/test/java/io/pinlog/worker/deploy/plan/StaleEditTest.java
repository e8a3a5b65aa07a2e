package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.core.testing.KnownIssue;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The stale check for each kind of edit that Java has. */
class StaleEditTest {
  /** Each of {@code forms} is the next content of the placeholder in {@code template}. */
  record Edit(String name, String template, List<String> forms) {
    Edit(String name, String template, String... forms) {
      this(name, template, List.of(forms));
    }

    String formatCode(int index) {
      return template.replace("#", forms.get(index));
    }

    @Override
    public String toString() {
      return name;
    }
  }

  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.time.*;
      import java.util.*;
      import java.util.function.*;
      record Filed(long cents) {}
      record FiledV0(long cents) {}
      record Pay(long cents) {}
      @Workflow(type = "claim", application = "freight", version = 1, startsOn = Filed.class)
      class ClaimLogic implements Logic<Filed, Filed> {
        public Filed applyEvent(Filed state, Filed event, Context context) { return event; }
        @Upcaster
        static Filed convert(FiledV0 old) { return new Filed(Fees.computeTotal()); }
      }
      @Effect(type = "claim", name = "pay" /*SETTINGS*/)
      class PayHandler implements EffectHandler<Pay, Filed> {
        public Filed runEffect(Pay pay, EffectContext context) { return new Filed(Fees.computeTotal()); }
        public Filed createFailureEvent(Pay pay, String message) { return null; }
      }
      @Projection(type = "claim", name = "totals", version = 1, ignoresStateChanges = true)
      class Totals implements Projector<Filed, Long> {
        public void applyEvent(Filed filed, RecordInfo record, Rows<Long> rows) {
          rows.mergeRow("all", Fees.computeTotal());
        }
        public Long mergeRows(Long left, Long right) { return left + right; }
      }
      class Fees {
        static long computeTotal() { return computeDiscount() + Objects.toString(getFee()).length(); }
        static long computeDiscount() { /*DISCOUNT*/ }
        /*CODE*/
      }
      """;

  /** It renumbers the lambdas, the local classes and the enum cases of the methods after it. */
  private static final String OTHER_CHANGE =
      """
      class Rate { long get() { return 1; } }
      LongSupplier lambda = () -> new Rate().get();
      LongSupplier anonymous = new LongSupplier() { public long getAsLong() { return 2; } };
      return switch (DayOfWeek.of(1)) {
        case SUNDAY, TUESDAY -> lambda.getAsLong();
        default -> anonymous.getAsLong();
      };
      """;

  private static final String FEE = "static Object getFee() { return new Fee().get(); } ";
  private static final String OBJECT = "static Object getFee() { return new Fee(); } ";
  private static final String RECORD = "static Object getFee() { return new Fee(1); } ";
  private static final String BASE = "static class Base { long get() { return 1; } } ";
  private static final String OVERRIDE = "long get() { return 2; }";
  private static final String TO_STRING = "public String toString() { return \"\"; }";
  private static final String FLAT =
      "static class Flat { long get() { return 1; } " + TO_STRING + " }";

  private static Path library;

  private final ApplicationModel model = new ApplicationModel();

  @BeforeAll
  static void createLibrary(@TempDir Path directory) throws IOException {
    library =
        Files.write(
            directory.resolve("bank.jar"),
            ReleaseCompiler.compileRelease(
                "class Bank { long getRate() { return 1; } long get() { return getRate(); } }"));
  }

  static Stream<Edit> listFixes() {
    return Stream.of(
        createBodyEdit("a constant", "return #;", "1", "2"),
        createBodyEdit("a concatenation", "return \"#\" + DayOfWeek.of(1);", "a", "b"),
        createBodyEdit(
            "a caught type",
            "try { return Month.of(1); } catch (# e) { return 0; }",
            "ArithmeticException",
            "DateTimeException"),
        createBodyEdit("a lambda", "return Optional.of(1).map(x -> #);", "1", "2"),
        createBodyEdit(
            "swapped lambdas",
            "return List.<LongSupplier>of(#).get(0).getAsLong();",
            "() -> 1, () -> 2",
            "() -> 2, () -> 1"),
        createBodyEdit(
            "a method reference",
            "return Optional.of(1L).map(#);",
            "Math::abs",
            "Math::negateExact"),
        createBodyEdit(
            "an anonymous class",
            "return new Object() { long get() { return #; } }.get();",
            "1",
            "2"),
        createBodyEdit(
            "an override in an anonymous class", "return new Object() { # };", "", TO_STRING),
        createBodyEdit(
            "a local class",
            "class Rate { Rate copy() { return new Rate(); } long get() { return #; } } return new Rate().copy().get();",
            "1",
            "2"),
        createBodyEdit(
            "a static method of a local record",
            "record Rate() { static long get() { return #; } } return Rate.get();",
            "1",
            "2"),
        createSwitchEdit("a case of a foreign enum", "case # -> 1;", "MONDAY", "TUESDAY"),
        createSwitchEdit(
            "swapped cases of a foreign enum",
            "#",
            "case MONDAY -> 1; case FRIDAY -> 2;",
            "case FRIDAY -> 1; case MONDAY -> 2;"),
        createBodyEdit(
            "a case around another switch",
            "return switch (switch (Month.of(1)) { case MAY -> DayOfWeek.MONDAY; default -> DayOfWeek.FRIDAY; }) { case # -> 1; default -> 0; };",
            "MONDAY",
            "TUESDAY"),
        createBodyEdit(
            "a guarded case",
            "return switch ((Object) DayOfWeek.of(1)) { case DayOfWeek.# -> 1; case Long x when x > 0 -> 2; default -> 0; };",
            "MONDAY",
            "TUESDAY"),
        new Edit(
            "an added override", FEE + BASE + "static class Fee extends Base { # }", "", OVERRIDE),
        new Edit(
            "a removed override", FEE + BASE + "static class Fee extends Base { # }", OVERRIDE, ""),
        new Edit(
            "an override of a default method",
            FEE
                + "interface Base { default long get() { return 1; } } static class Fee implements Base { # }",
            "",
            "public " + OVERRIDE),
        new Edit(
            "a hiding static method",
            "static Object getFee() { return Fee.get(); } static class Base { static long get() { return 1; } } static class Fee extends Base { # }",
            "",
            "static " + OVERRIDE),
        new Edit("an added override of the JDK", OBJECT + "static class Fee { # }", "", TO_STRING),
        new Edit("a removed override of the JDK", OBJECT + "static class Fee { # }", TO_STRING, ""),
        new Edit(
            "an added override of a library",
            FEE + "static class Fee extends Bank { # }",
            "",
            "long getRate() { return 2; }"),
        new Edit(
            "a callback of a library",
            FEE + "static class Fee extends Bank { long getRate() { return #; } }",
            "2",
            "3"),
        new Edit(
            "an added overload",
            "static Object getFee() { return get(1); } static long get(long x) { return 1; } #",
            "",
            "static long get(int x) { return 2; }"),
        new Edit(
            "an added record constructor",
            RECORD + "record Fee(long cents) { # }",
            "",
            "Fee { cents++; }"),
        new Edit(
            "a record's constructor",
            RECORD + "record Fee(long cents) { Fee { cents += #; } }",
            "1",
            "2"),
        new Edit("a record's toString", RECORD + "record Fee(long cents) { # }", "", TO_STRING),
        new Edit(
            "a record's hashCode",
            RECORD + "record Fee(long cents) { # }",
            "public int hashCode() { return 0; }",
            ""),
        new Edit(
            "an added field initializer",
            FEE + "static class Fee { long cents #; long get() { return cents; } }",
            "",
            "= 1"),
        new Edit(
            "an added static initializer",
            "static Object getFee() { return 1; } #",
            "",
            "static { Month.of(1); }"),
        new Edit(
            "a constructor's call with an added field",
            FEE
                + "static class Fee { BitSet bits = new BitSet(); long get() { return bits.length(); } # }",
            "",
            "int index = 1; Fee() { bits.set(index); }"),
        new Edit(
            "a static block's call with an added field",
            "static final List<Object> FEES = new ArrayList<>(); static Object getFee() { return FEES; } #",
            "static { FEES.add(1); }",
            "static final Long EURO = 2L; static { FEES.add(EURO); }"),
        new Edit(
            "a static block's array element with an added field",
            "static final long[] FEES = {0}; static Object getFee() { return FEES[0]; } #",
            "static { FEES[0] = 1; }",
            "static final Long EURO = 2L; static { FEES[0] = EURO; }"),
        new Edit(
            "a static block's call of a method with an added field",
            "static final List<Object> FEES = new ArrayList<>(); static void addFee(Object fee) { FEES.add(fee); } static Object getFee() { return FEES; } #",
            "static { addFee(1); }",
            "static final Long EURO = 2L; static { addFee(1); addFee(EURO); }"),
        new Edit(
            "a static block's call of the JDK with an added field",
            "static Object getFee() { return 1; } #",
            "static { Month.of(1); }",
            "static final Long EURO = 2L; static { Month.of(2); }"),
        new Edit(
            "an argument of an enum constant",
            "enum Fee { #; final int cents; Fee(int cents) { this.cents = cents; } } static Object getFee() { return Fee.EURO.cents; }",
            "EURO(1)",
            "EURO(2)"),
        new Edit(
            "swapped enum constants",
            "enum Fee { # } static Object getFee() { return Fee.EURO.ordinal(); }",
            "EURO, YEN",
            "YEN, EURO"),
        new Edit(
            "a case of a nested enum",
            "enum Fee { EURO, YEN } static Object getFee() { return switch (Fee.EURO) { case # -> 1; default -> 0; }; }",
            "EURO",
            "YEN"),
        new Edit(
            "swapped initializers",
            FEE + "static class Fee { long a, b; { # } long get() { return a; } }",
            "a = b; b = 1;",
            "b = 1; a = b;"),
        new Edit(
            "a static field",
            "static final Object FEE = List.of(#); static Object getFee() { return FEE; }",
            "1",
            "2"),
        new Edit(
            "the body of an enum constant",
            "enum Fee { EURO { long get() { return #; } }; abstract long get(); } static Object getFee() { return Fee.EURO.get(); }",
            "1",
            "2"),
        new Edit(
            "an added enum constant",
            "enum Fee { # } static Object getFee() { return Fee.values().length; }",
            "EURO",
            "EURO, YEN"),
        new Edit(
            "a marker interface", OBJECT + "static class Fee # {}", "", "implements Cloneable"),
        new Edit(
            "a field's modifier", OBJECT + "static class Fee { # long cents; }", "", "volatile"),
        new Edit(
            "a field's annotation",
            OBJECT
                + "@java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME) @interface Masked {} static class Fee { # long cents; }",
            "",
            "@Masked"),
        new Edit(
            "a method's modifier", "static # Object getFee() { return 1; }", "", "synchronized"));
  }

  /** Each ends with a structure that the code has had before, but restores no behavior. */
  static Stream<Edit> listRefactorings() {
    return Stream.of(
        new Edit(
            "an extracted and inlined method",
            "#",
            "static Object getFee() { return 1; }",
            "static Object getFee() { return get(); } static long get() { return 2; }",
            "static Object getFee() { return 3; }"),
        new Edit(
            "an added and removed overload",
            "static long get(long x) { return x; } static Object getFee() { return get(1L) + #; }",
            "1",
            "get(\"\"); } static long get(String x) { return 2",
            "3"),
        new Edit(
            "an added and removed class",
            BASE + "static Object getFee() { return #; }",
            "new Base().get()",
            "new Fee().get(); } static class Fee extends Base { "
                + OVERRIDE
                + " } static long get() { return 0",
            "new Base().get() + 1"),
        new Edit(
            "an override that is pulled up",
            FEE + "#",
            BASE + "static class Fee extends Base {}",
            BASE + "static class Fee extends Base { " + OVERRIDE + " }",
            "static class Base { " + OVERRIDE + " } static class Fee extends Base {}"),
        new Edit(
            "an added and removed constant",
            "static final Object FEE = List.of(1); #",
            "static Object getFee() { return FEE; }",
            "static final Object TAX = List.of(2); static Object getFee() { return List.of(FEE, TAX); }",
            "static Object getFee() { return List.of(FEE); }"),
        new Edit(
            "an added and removed only constant",
            "#",
            "static Object getFee() { return 1; }",
            "static final Object TAX = List.of(2); static Object getFee() { return TAX; }",
            "static Object getFee() { return 3; }"),
        new Edit(
            "an added and removed field",
            FEE + "static class Fee { # long cents = 1; }",
            "long get() { return cents; }",
            "long tax = 2; long get() { return cents + tax; }",
            "long get() { return cents + 3; }"),
        new Edit(
            "an enum constant that is replaced in two steps",
            "enum Fee { # } static Object getFee() { return Fee.CASH; }",
            "CARD, WIRE, CASH",
            "CARD, WIRE, TRANSFER, CASH",
            "CARD, TRANSFER, CASH"),
        new Edit(
            "a switch over a nested enum whose constant is replaced",
            "enum Fee { # } static Object getFee() { return switch (Fee.CARD) { case CASH -> 1; default -> 0; }; }",
            "CARD, WIRE, CASH",
            "CARD, WIRE, TRANSFER, CASH",
            "CARD, TRANSFER, CASH"),
        new Edit(
            "an added and removed collection that is filled from another",
            "static final List<Long> FEES = List.of(1L); # static final Long TAX = 1L;",
            "static Object getFee() { return List.of(FEES, TAX); }",
            "static final Set<Object> ALL = new HashSet<>(); static { ALL.add(FEES); FEES.forEach(ALL::add); } static Object getFee() { return List.of(ALL, TAX); }",
            "static Object getFee() { return List.of(TAX, FEES); }"),
        createTemporaryFieldEdit("a loop", "for (int day = 0; day < 5; day++) DAYS.add(day);"),
        createTemporaryFieldEdit(
            "a static call", "addDay(1); } static void addDay(int day) { DAYS.add(day);"),
        createTemporaryFieldEdit("a call of the JDK", "Collections.addAll(DAYS, 1);"),
        new Edit(
            "an added and removed field in another's loop",
            "static final Set<Long> FEES = new HashSet<>(); #",
            "static { for (long day = 0; day < 5; day++) FEES.add(day); } static Object getFee() { return FEES; }",
            "static final Set<Long> DAYS = new HashSet<>(); static { for (long day = 0; day < 5; day++) { DAYS.add(day); FEES.add(day); } } static Object getFee() { return DAYS; }",
            "static { for (long day = 0; day < 5; day++) FEES.add(day); } static Object getFee() { return List.of(FEES); }"),
        new Edit(
            "an added and removed constant of an instance",
            FEE + "static class Fee { # long cents = 1; }",
            "long get() { return cents; }",
            "final long tax = 2; long get() { return cents + tax; }",
            "long get() { return cents + 3; }"),
        new Edit(
            "a method that is renamed, and renamed back",
            "#",
            "static Object getFee() { return get(); } static long get() { return 1; }",
            "static Object getFee() { return read(); } static long read() { return 1; }",
            "static Object getFee() { return get() + 1; } static long get() { return 1; }"),
        new Edit(
            "a class that is unused for a time",
            "static class Fee { static long get() { return 1; } } #",
            "static Object getFee() { return Fee.get(); }",
            "static Object getFee() { return read(); } static long read() { return 2; }",
            "static Object getFee() { return Fee.get() + 1; }"),
        new Edit(
            "a record's name that is used again",
            "#",
            "record Fee(long cents) {} static Object getFee() { return new Fee(1).cents(); }",
            "static Object getFee() { return read(); } static long read() { return 2; }",
            "record Fee(long cents) {} static Object getFee() { return new Fee(3).cents(); }"),
        new Edit(
            "a new class with the name of one that got an override",
            "#",
            FEE + "static class Fee { long get() { return 1; } }",
            FEE + "static class Fee { long get() { return 1; } " + TO_STRING + " }",
            "static Object getFee() { return read(); } static long read() { return new Flat().get(); } "
                + FLAT,
            "static Object getFee() { return new Fee().add(new Flat()); } static class Fee { long add(Flat flat) { return flat.get() + 2; } } "
                + FLAT),
        new Edit(
            "a method that is changed, renamed, and renamed back",
            "#",
            "static Object getFee() { return get(); } static long get() { return 1; }",
            "static Object getFee() { return get(); } static long get() { return 2; }",
            "static Object getFee() { return read(); } static long read() { return 2; }",
            "static Object getFee() { return get() + 1; } static long get() { return 2; }"),
        new Edit(
            "a toggle that is enabled, removed, and used again",
            "#",
            "static Object getFee() { return isNew() ? 2 : 1; } static boolean isNew() { return false; }",
            "static Object getFee() { return isNew() ? 2 : 1; } static boolean isNew() { return true; }",
            "static Object getFee() { return 2; }",
            "static Object getFee() { return isNew() ? 3 : 2; } static boolean isNew() { return false; }"),
        new Edit(
            "an added and removed record component",
            "#",
            "record Fee(long cents) {} static Object getFee() { return new Fee(1); }",
            "record Fee(long tax, long cents) {} static Object getFee() { return new Fee(1, 2); }",
            "record Fee(long cents) {} static Object getFee() { return new Fee(3); }"),
        new Edit(
            "a class that is instantiated for a time",
            "static class Fee { static long get() { return 1; } "
                + TO_STRING
                + " } static Object getFee() { return #; }",
            "Fee.get()",
            "new Fee()",
            "Fee.get() + 1"));
  }

  @ParameterizedTest
  @MethodSource("listFixes")
  void branchWithoutTheFixNeedsAFlagAndItsMergeDoesNot(Edit fix) throws IOException {
    deployRelease(createSource(fix.formatCode(0), "return 0;"));
    deployRelease(createSource(fix.formatCode(1), "return 0;"));

    assertRefused(
        createSource(fix.formatCode(0), OTHER_CHANGE), "handler/claim/pay", "projector/totals/1");
    deployRelease(createSource(fix.formatCode(1), OTHER_CHANGE));
    // This restores the numbers of the compiler.
    deployRelease(createSource(fix.formatCode(1), "return 1;"));
  }

  @ParameterizedTest
  @MethodSource("listRefactorings")
  void refactoringNeedsNoFlag(Edit refactoring) throws IOException {
    for (int index = 0; index < refactoring.forms().size(); index++) {
      deployRelease(createSource(refactoring.formatCode(index), "return 0;"));
    }
  }

  @Test
  void branchThatAddsAConstantCannotHideTheFixOfAnother() throws IOException {
    String code = "static final Object FEE = List.of(%d); static Object getFee() { return FEE; }";
    deployRelease(createSource(code.formatted(1), "return 0;"));
    deployRelease(createSource(code.formatted(2), "return 0;"));

    assertRefused(
        createSource("static final Long TAX = 5L; " + code.formatted(1), "return TAX;"),
        "handler/claim/pay@1, in Fees.FEE",
        "upcaster/claim/FiledV0/1, in Fees.FEE");
  }

  @ParameterizedTest
  @CsvSource({"getFee, readFee", "Fees, Charges"})
  void branchWithoutTheFixOfARenamedMemberNeedsAFlag(String oldName, String newName)
      throws IOException {
    String faulty = "static Object getFee() { return 1; }";
    String fixed = "static Object getFee() { return 2; }";
    deployRelease(createSource(faulty, "return 0;"));
    deployRelease(createSource(fixed, "return 0;"));
    deployRelease(createSource(fixed, "return 0;").replace(oldName, newName));

    // The branch has edited every caller of the renamed member.
    assertRefused(
        createSource(faulty, "return 0;")
            .replace("computeTotal()", "computeTotal(1)")
            .replace("long computeTotal(1)", "long computeTotal(int count)"),
        "handler/claim/pay@1, in Fees.getFee");
    deployRelease(createSource(fixed, "return 1;").replace(oldName, newName));
  }

  @Test
  void branchWithoutTheOverrideOfARenamedClassNeedsAFlag() throws IOException {
    String code =
        "static Object getFee() { return new Fee().get() + #; } static class Fee { long get() { return 1; } ";
    String fixed = code.replace("#", "0") + TO_STRING + " }";
    deployRelease(createSource(code.replace("#", "0") + "}", "return 0;"));
    deployRelease(createSource(fixed, "return 0;"));
    deployRelease(createSource(fixed.replaceAll("\\bFee\\b", "Flat"), "return 0;"));

    // The branch has edited the only user of the class.
    assertRefused(createSource(code.replace("#", "1") + "}", "return 0;"), "Fees$Fee.toString");
  }

  @Test
  @KnownIssue(symptom = "Expecting code to raise a throwable")
  void branchThatEditsEveryMethodOfARenamedClassKeepsItsOverride() throws IOException {
    String code =
        "static Object getFee() { return new Fee().get() + #; } static class Fee { long get() { return #; } ";
    String fixed = code.replace("#", "0") + TO_STRING + " }";
    deployRelease(createSource(code.replace("#", "0") + "}", "return 0;"));
    deployRelease(createSource(fixed, "return 0;"));
    deployRelease(createSource(fixed.replaceAll("\\bFee\\b", "Flat"), "return 0;"));

    assertRefused(createSource(code.replace("#", "1") + "}", "return 0;"), "Fees$Fee.toString");
  }

  /** The 66 deploys change four methods each, and the first of them is the fix. */
  @Test
  @KnownIssue(symptom = "Expecting code to raise a throwable")
  void jarThatPrecedes65VersionsOfAHandlerNeedsAFlag() throws IOException {
    String code =
        """
        static Object getFee() { return getBase() + getTax() + getToll() + #; }
        static long getBase() { return #; }
        static long getTax() { return #; }
        static long getToll() { return #; }
        """;
    for (int version = 0; version <= 66; version++) {
      deployRelease(createSource(code.replace("#", Integer.toString(version)), "return 0;"));
    }

    assertRefused(createSource(code.replace("#", "0"), "return 0;"), "handler/claim/pay@1");
  }

  @Test
  void branchWithAnEffectsEarlierSettingNeedsAFlag() throws IOException {
    String code = "static Object getFee() { return 1; }";
    deployRelease(createSource(code, "return 0;"));
    deployRelease(createSource(code, "return 0;").replace("/*SETTINGS*/", ", maxAttempts = 1"));

    assertRefused(
        createSource(code, "return 0;").replace("/*SETTINGS*/", ", timeoutMs = 5000"),
        "PayHandler @Effect.maxAttempts");
  }

  private static Edit createTemporaryFieldEdit(String name, String statements) {
    return new Edit(
        "an added and removed field that " + name + " fills",
        "# static final Long TAX = 1L;",
        "static Object getFee() { return TAX; }",
        "static final Set<Integer> DAYS = new HashSet<>(); static { "
            + statements
            + " } static Object getFee() { return DAYS; }",
        "static Object getFee() { return TAX + 1; }");
  }

  private static Edit createBodyEdit(String name, String body, String before, String after) {
    return new Edit(name, "static Object getFee() { " + body + " }", before, after);
  }

  private static Edit createSwitchEdit(String name, String cases, String before, String after) {
    return createBodyEdit(
        name, "return switch (DayOfWeek.of(1)) { " + cases + " default -> 0; };", before, after);
  }

  private static String createSource(String code, String discount) {
    return SOURCE.replace("/*CODE*/", code).replace("/*DISCOUNT*/", discount);
  }

  private void assertRefused(String source, String... expectedTexts) throws IOException {
    ReleaseManifest.Builder branch = compileRelease(source);
    assertThatThrownBy(() -> model.startTakeover(branch))
        .hasMessageContaining("could lose a fix")
        .hasMessageContainingAll(expectedTexts);
  }

  private void deployRelease(String source) throws IOException {
    ReleaseManifest.Builder release = compileRelease(source);
    // The logic's fingerprint covers its upcaster.
    model.startTakeover(release).completeJobs();
    assertThat(model.state.getDeployment().getCurrentRelease()).isEqualTo(release.getRelease());
  }

  private ReleaseManifest.Builder compileRelease(String source) throws IOException {
    Release release = Release.load(ReleaseCompiler.compileRelease(List.of(library), source));
    model.analyzedManifests.put(
        release.getId(), ReleaseChecks.createManifest(release, /* includesPermits= */ false));
    return ReleaseChecks.createManifest(release).toBuilder();
  }
}
