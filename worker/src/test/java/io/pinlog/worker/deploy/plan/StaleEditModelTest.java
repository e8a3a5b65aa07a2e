package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random linear histories of edits need no flag, and a branch without one of their fixes does. Each
 * edit of a body writes a new literal, so no history reverts one.
 */
class StaleEditModelTest {
  private static final int DEPLOY_COUNT = 25;

  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.util.*;
      record Pay(long cents) {}
      @Workflow(type = "claim", application = "freight", version = 1, startsOn = Pay.class)
      class ClaimLogic implements Logic<Pay, Pay> {
        public Pay applyEvent(Pay state, Pay event, Context context) { return event; }
      }
      class Loader {
        void fill(List<Object> values, int value) { values.add(value); }
        static void register(int value) {}
      }
      class Utilities { $UTILITIES }
      $CLASSES
      @Effect(type = "claim", name = "pay")
      class PayHandler implements EffectHandler<Pay, Pay> {
        static final Loader LOADER = new Loader();
        static final List<Object> BASE = List.of(1);
        $MEMBERS
        public Pay runEffect(Pay pay, EffectContext context) { return new Pay($SUM); }
        public Pay createFailureEvent(Pay pay, String message) { return null; }
      }
      """;

  private static final String LIST = "STATIC final List<Object> NAME = new ArrayList<>(); ";

  /** A field, with the statements that initialize it. */
  private static final List<String> FIELD_TEMPLATES =
      List.of(
          "STATIC final Long NAME = VALUEL;",
          "STATIC final long NAME = Long.parseLong(\"VALUE\");",
          "final long NAME = VALUE;",
          "STATIC final Long NAME = Boolean.getBoolean(\"\") ? VALUEL : 0L;",
          "STATIC final Long NAME; STATIC { long value = VALUE; NAME = value; }",
          "STATIC final Long NAME; STATIC { Long value; try { value = VALUEL; } catch (RuntimeException e) { value = 0L; } NAME = value; }",
          "STATIC final Object NAME; STATIC { var values = new ArrayList<>(); values.add(VALUE); NAME = List.copyOf(values); }",
          "STATIC final int[] NAME = new int[5]; STATIC { for (int index = 0; index < 5; index++) NAME[index] = VALUE; }",
          "STATIC long NAME; STATIC { setNAME(VALUE); } STATIC void setNAME(int value) { NAME = value; }",
          "STATIC final Long NAME = INITIALL; STATIC { Loader.register(VALUE); }",
          "STATIC final Long NAME = VALUEL; STATIC { System.out.println(BASE); }",
          "STATIC final Long NAME = VALUEL; STATIC { BASE.contains(NAME); }",
          LIST + "STATIC { NAME.add(VALUE); }",
          LIST + "STATIC { for (int day = 0; day < VALUE; day++) NAME.add(day); }",
          LIST + "STATIC { for (Object value : BASE) NAME.add(value + \"VALUE\"); }",
          LIST + "STATIC { if (BASE.size() < VALUE) NAME.add(1); }",
          LIST + "STATIC { BASE.forEach(value -> NAME.add(VALUE)); }",
          LIST + "STATIC { Collections.addAll(NAME, VALUE); }",
          LIST + "STATIC { LOADER.fill(NAME, VALUE); }",
          LIST + "STATIC { addNAME(VALUE); } STATIC void addNAME(int value) { NAME.add(value); }");

  private record Field(int id, int templateIndex, boolean isStatic, int initialValue, int value) {
    String getName() {
      return "field" + id;
    }

    String formatDeclaration() {
      return FIELD_TEMPLATES
          .get(templateIndex)
          .replace("STATIC", isStatic ? "static" : "")
          .replace("NAME", getName())
          .replace("INITIAL", Integer.toString(initialValue))
          .replace("VALUE", Integer.toString(value));
    }
  }

  /** Its few names and signatures recur. */
  private record Method(int id, int nameIndex, int parameterCount, int value) {
    String getName() {
      return "compute" + id + "v" + nameIndex;
    }

    String formatDeclaration() {
      return "static long %s(%s) { return %d; }"
          .formatted(
              getName(),
              String.join(", ", List.of("int a", "int b").subList(0, parameterCount)),
              value);
    }

    String formatCall() {
      return "%s(%s)"
          .formatted(getName(), String.join(", ", List.of("1", "2").subList(0, parameterCount)));
    }
  }

  private final ApplicationModel model = new ApplicationModel();
  private final List<Field> fields = new ArrayList<>();
  private final List<Method> methods = new ArrayList<>();
  private final List<Method> deletedMethods = new ArrayList<>();
  private final List<String> deployedSources = new ArrayList<>();
  private int lastValue = 1_000;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("pinlog.staleEditSeedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void onlyBranchesWithoutAFixNeedAFlag(int seed) {
    Random random = new Random(seed * 7_919L);
    fields.add(createField(random, ++lastValue));
    methods.add(new Method(++lastValue, 0, 0, lastValue));
    deploySource(createSource(random));
    while (deployedSources.size() < DEPLOY_COUNT) {
      String branch = createSource(random);
      boolean isFix = random.nextInt(3) == 0;
      if (isFix) {
        applyFix(random);
      } else {
        applyEdit(random);
      }
      deploySource(createSource(random));
      if (isFix) {
        if (random.nextBoolean()) {
          renameMethod(random);
          deploySource(createSource(random));
        }
        ReleaseManifest.Builder release = compileRelease(branch);
        assertThatThrownBy(() -> model.startDeploy(release), "%s after %s", branch, deployedSources)
            .hasMessageContaining("could lose a fix");
      }
    }
  }

  /**
   * Corrects a method, or corrects an initializer and adds a field. A fix that also renames its
   * method is a known issue.
   */
  private void applyFix(Random random) {
    if (random.nextBoolean()) {
      int index = random.nextInt(methods.size());
      Method method = methods.get(index);
      methods.set(
          index, new Method(method.id(), method.nameIndex(), method.parameterCount(), ++lastValue));
      return;
    }
    int index = random.nextInt(fields.size());
    Field field = fields.get(index);
    fields.set(
        index,
        new Field(
            field.id(),
            field.templateIndex(),
            field.isStatic(),
            field.initialValue(),
            ++lastValue));
    fields.add(
        random.nextInt(fields.size() + 1),
        new Field(++lastValue, 0, field.isStatic(), lastValue, lastValue));
  }

  private void applyEdit(Random random) {
    int fieldIndex = random.nextInt(fields.size());
    switch (random.nextInt(12)) {
      case 0, 1, 2 ->
          fields.add(random.nextInt(fields.size() + 1), createField(random, ++lastValue));
      case 3, 4, 5 -> {
        // The removal of the latest field restores the most.
        Field latest = fields.stream().reduce((a, b) -> a.id() > b.id() ? a : b).orElseThrow();
        if (fields.size() > 1) {
          fields.remove(random.nextBoolean() ? latest : fields.get(fieldIndex));
        }
      }
      case 6 -> fields.set(fieldIndex, createField(random, fields.get(fieldIndex).id()));
      case 7 -> renameMethod(random);
      case 8 -> methods.add(new Method(++lastValue, 0, random.nextInt(3), lastValue));
      case 9, 10 -> {
        deletedMethods.add(methods.remove(random.nextInt(methods.size())));
        if (methods.isEmpty() || random.nextBoolean()) {
          methods.add(new Method(++lastValue, 0, 0, lastValue));
        }
      }
      default -> {
        renameMethod(random);
        if (!deletedMethods.isEmpty()) {
          methods.add(deletedMethods.removeLast());
        }
      }
    }
  }

  private void renameMethod(Random random) {
    int index = random.nextInt(methods.size());
    Method method = methods.get(index);
    methods.set(
        index, new Method(method.id(), random.nextInt(3), random.nextInt(3), method.value()));
  }

  private Field createField(Random random, int id) {
    return new Field(
        id, random.nextInt(FIELD_TEMPLATES.size()), random.nextBoolean(), ++lastValue, lastValue);
  }

  /** The caller of all members is new in each source, and calls one of three constant utilities. */
  private String createSource(Random random) {
    StringBuilder members = new StringBuilder();
    StringBuilder sum = new StringBuilder(++lastValue + " + Utilities.get" + random.nextInt(3));
    sum.append("() + new Price(1).cents + new Payee(\"a\", \"b\").id().length()");
    for (Field field : fields) {
      members.append(field.formatDeclaration()).append('\n');
      sum.append(" + Objects.hashCode(").append(field.getName()).append(')');
    }
    for (Method method : methods) {
      members.append(method.formatDeclaration()).append('\n');
      sum.append(" + ").append(method.formatCall());
    }
    StringBuilder utilities = new StringBuilder();
    for (int index = 0; index < 3; index++) {
      utilities.append("static long get%d() { return %d; } ".formatted(index, index));
    }
    return SOURCE
        .replace("$UTILITIES", utilities)
        .replace("$CLASSES", createClasses(random))
        .replace("$MEMBERS", members)
        .replace("$SUM", sum);
  }

  /** Each class has a new field in each source, and one of two constructors. */
  private String createClasses(Random random) {
    String constructors =
        random.nextBoolean()
            ? "Price(int cents) { this.cents = cents; }"
            : "Price(int cents) { this(cents, 2); } Price(int cents, int value) { this.cents = cents; NAME = value; }";
    String components = random.nextBoolean() ? "String id, String NAME" : "String NAME, String id";
    return "class Price { int cents, NAME; %s } record Payee(%s) { Payee { Objects.requireNonNull(id); } }"
        .formatted(constructors, components)
        .replace("NAME", "field" + ++lastValue);
  }

  private void deploySource(String source) {
    ReleaseManifest.Builder release = compileRelease(source);
    assertThatCode(() -> model.startDeploy(release).completeJobs())
        .as("%s after %s", source, deployedSources)
        .doesNotThrowAnyException();
    deployedSources.add(source);
  }

  private ReleaseManifest.Builder compileRelease(String source) {
    Release release = Release.load(ReleaseCompiler.compileRelease(source));
    model.analyzedManifests.put(
        release.getId(), ReleaseChecks.createManifest(release, /* includesPermits= */ false));
    return ReleaseChecks.createManifest(release).toBuilder();
  }
}
