package io.pinlog.worker.deploy.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.core.testing.KnownIssue;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Deploys of one branch need no flag when some of their bytecode recurs by coincidence. */
class LinearEditTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.util.*;
      import java.util.function.*;
      record Pay(long cents) {}
      @Workflow(type = "claim", application = "freight", version = 1, startsOn = Pay.class)
      class ClaimLogic implements Logic<Pay, Pay> {
        public Pay applyEvent(Pay state, Pay event, Context context) { return event; }
      }
      @Effect(type = "claim", name = "pay")
      class PayHandler implements EffectHandler<Pay, Pay> {
        public Pay runEffect(Pay pay, EffectContext context) { return new Pay($EXPRESSION); }
        public Pay createFailureEvent(Pay pay, String message) { return null; }
      }
      """;

  /** The handler evaluates {@code expression}. */
  record Step(String classes, String expression) {}

  private final ApplicationModel model = new ApplicationModel();
  private int deployCount;

  static Stream<Arguments> listHistories() {
    String price = "class Price { int cents; String currency; # }";
    String getter = "String getCurrency() { return currency; }";
    String codes = "class Price { final List<String> codes = List.of(\"EUR\"); # }";
    String logger =
        "class Price { static final System.Logger LOG = System.getLogger(\"\"); # static Object get() { return LOG; } }";
    return Stream.of(
        createHistory(
            "a getter that is deleted and written again",
            new Step(price.replace("#", getter), "new Price().getCurrency()"),
            new Step(price.replace("#", "int getTax() { return cents; }"), "new Price().getTax()"),
            new Step(
                price.replace("#", getter + "int getVat() { return cents; }"),
                "new Price().getCurrency() + new Price().getVat()")),
        createHistory(
            "a class that is renamed back",
            Stream.of("Fee", "Levy", "Fee")
                .map(
                    name ->
                        new Step(
                            "class " + name + " { int cents; int get() { return cents; } }",
                            "new " + name + "().get()"))
                .toArray(Step[]::new)),
        createHistory(
            "a parameter that is added and removed",
            new Step(price.replace("#", "static int get() { return 1; }"), "Price.get()"),
            new Step(
                price.replace("#", "static int get(boolean isFree) { return isFree ? 0 : 1; }"),
                "Price.get(true)"),
            new Step(price.replace("#", "static int get() { return 1; }"), "Price.get()")),
        createHistory(
            "a constructor that delegates for a time",
            "class Price { final int cents; # }",
            "new Price(1)",
            "Price(int cents) { this.cents = cents; }",
            "String note; Price(int cents) { this(cents, \"\"); } Price(int cents, String note) { this.cents = cents; this.note = note; }",
            "long tax; Price(int cents) { this.cents = cents; tax = cents / 5; }"),
        createHistory(
            "a null check of a component whose index changes",
            "record Payee#",
            "new Payee(\"a\", \"b\")",
            "(String iban, String name) { Payee { Objects.requireNonNull(iban); } }",
            "(String bank, String account) { Payee { Objects.requireNonNull(account); } }",
            "(String account, String note) { Payee { Objects.requireNonNull(account); } }"),
        createHistory(
            "a component that returns to its index",
            "record Payee(#) {}",
            "new Payee(\"a\", \"b\")",
            "String id, String name",
            "String tenant, String id",
            "String id, String title"),
        createHistory(
            "a removed statement that only reads a field",
            codes,
            "new Price()",
            "",
            "int limit = 3; Price() { System.out.println(codes); }",
            "long timeoutMs = 4;"),
        createHistory(
            "a removed second statement that only reads a field",
            codes,
            "new Price()",
            "{ System.out.println(codes); }",
            "int limit = 3; { System.out.println(codes); System.out.print(codes); }",
            "long timeoutMs = 4; { System.out.println(codes); }"),
        createHistory(
            "a removed log statement",
            logger,
            "Price.get()",
            "",
            "static final String URL = System.getProperty(\"url\"); static { LOG.log(System.Logger.Level.INFO, URL); }",
            "static final String HOST = System.getProperty(\"host\");"),
        createHistory(
            "a deprecation that is added and removed",
            "# class Price { # int cents; # int get() { return cents; } }",
            "new Price().get()",
            "",
            "@Deprecated",
            ""),
        // The first forms compile as the second ones do with javac 17.
        createHistory(
            "a call of Object's method on an interface",
            "class Price { static Object get(Runnable task) { return #.toString(); } }",
            "Price.get(null)",
            "((Object) task)",
            "task",
            "((Object) task)"),
        createHistory(
            "a reference to Object's method on an interface",
            "class Price { static Function<Runnable, String> get() { return #::toString; } }",
            "Price.get()",
            "Object",
            "Runnable",
            "Object"));
  }

  @ParameterizedTest
  @MethodSource("listHistories")
  void historyNeedsNoFlag(List<Step> steps) {
    deploySteps(steps);
  }

  @Test
  @KnownIssue(symptom = "in bank.Rates.get()I")
  void upgradeOfAShadedLibraryWithAnUpstreamRevertNeedsNoFlag() {
    List<Integer> rates = List.of(1, 2, 1);
    for (int version = 0; version < rates.size(); version++) {
      Map<String, byte[]> entries =
          ReleaseCompiler.compileClasses(
              formatSource(new Step("", "bank.Rates.get()")),
              "package bank; public class Rates { public static int get() { return %d; } }"
                  .formatted(rates.get(version)));
      entries.put(
          "META-INF/maven/bank/rates/pom.properties",
          ("groupId=bank\nartifactId=rates\nversion=1." + version).getBytes(UTF_8));
      deployEntries(entries);
    }
  }

  @Test
  @KnownIssue(symptom = "Expecting code to raise a throwable")
  void branchWithoutAParameterCheckThatCameWithAFieldNeedsAFlag() {
    String price = "class Price { %s Price(String code) { Objects.requireNonNull(code%s); } }";
    Step faulty = new Step(price.formatted("", ""), "new Price(null)");
    Step fixed = new Step(price.formatted("int limit;", ", \"code\""), "new Price(null)");
    deploySteps(List.of(faulty, fixed));

    assertThatThrownBy(() -> deploySteps(List.of(faulty))).hasMessageContaining("could lose a fix");
  }

  private static Arguments createHistory(String name, Step... steps) {
    return argumentSet(name, List.of(steps));
  }

  /** Each of {@code forms} is the next content of the placeholder in {@code template}. */
  private static Arguments createHistory(
      String name, String template, String expression, String... forms) {
    return argumentSet(
        name,
        Stream.of(forms).map(form -> new Step(template.replace("#", form), expression)).toList());
  }

  private String formatSource(Step step) {
    return SOURCE.replace(
            "$EXPRESSION", ++deployCount + " + Objects.hashCode(" + step.expression() + ")")
        + step.classes();
  }

  private void deploySteps(List<Step> steps) {
    steps.forEach(step -> deployEntries(ReleaseCompiler.compileClasses(formatSource(step))));
  }

  private void deployEntries(Map<String, byte[]> entries) {
    Release release = Release.load(ReleaseCompiler.createJar(entries));
    model.analyzedManifests.put(
        release.getId(), ReleaseChecks.createManifest(release, /* includesPermits= */ false));
    ReleaseManifest.Builder manifest = ReleaseChecks.createManifest(release).toBuilder();
    model.startDeploy(manifest).completeJobs();
    assertThat(model.state.getDeployment().getCurrentRelease()).isEqualTo(manifest.getRelease());
  }
}
