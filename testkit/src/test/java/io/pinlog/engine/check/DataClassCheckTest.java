package io.pinlog.engine.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.EngineVersions;
import io.pinlog.engine.Release;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataClassCheckTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.util.*;
      import java.util.stream.*;
      record Add(int amount) {}
      record Bid(int cents) implements Comparable<Bid> {
        public int compareTo(Bid other) { return Integer.compare(cents, other.cents); }
      }
      enum Priority { LOW, HIGH }
      enum Grade { A, B }
      record Holder(FIELD items) {}
      @Workflow(type = "sample", version = 1, startsOn = Add.class)
      class Sample implements Logic<STATE, Add> {
        public STATE applyEvent(STATE state, Add add, Context context) { BODY }
      }
      """;
  private static final String ANNOTATION =
      """
      package com.fasterxml.jackson.annotation;
      @java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME)
      public @interface JsonIgnore {}
      """;

  @ParameterizedTest(name = "{1} {2}")
  @CsvSource(
      delimiter = '|',
      value = {
        "false | Set<Bid> | new TreeSet<>()",
        "false | Set<Integer> | new TreeSet<>(Comparator.<Integer>reverseOrder())",
        "false | Set<Integer> | new TreeSet<Integer>().descendingSet()",
        "false | Set<Integer> | Collections.unmodifiableSet(new LinkedHashSet<>())",
        "false | Set<Integer> | Stream.of(2, 1).collect(Collectors.toCollection(LinkedHashSet::new))",
        "false | Map<Integer, Integer> | Stream.of(2, 1).collect(Collectors.toMap(n -> n, n -> n, Integer::sum, LinkedHashMap::new))",
        "false | Map<String, Integer> | new TreeMap<>(String.CASE_INSENSITIVE_ORDER)",
        "false | List<Map<String, Integer>> | List.of(new LinkedHashMap<>())",
        "false | Set<Priority> | Collections.unmodifiableSet(EnumSet.noneOf(Priority.class))",
        "true | Set<Grade> | EnumSet.noneOf(Grade.class)",
        "true | Set<Priority> | new HashSet<>()",
        "true | Set<Integer> | new TreeSet<>()",
        "true | Map<String, Bid> | new TreeMap<>()",
        "true | List<Bid> | new ArrayList<>(new TreeSet<Bid>(Comparator.reverseOrder()))"
      })
  void refusesCollectionsWhoseOrderWouldChange(boolean accepted, String type, String value) {
    for (Release release :
        List.of(
            compileRelease(type, "Holder", "return new Holder(" + value + ");"),
            compileRelease(
                type, "String", "context.emitEvent(new Holder(" + value + ")); return \"\";"))) {
      if (accepted) {
        assertThatCode(() -> ReleaseChecks.checkDeterminism(release)).doesNotThrowAnyException();
      } else {
        assertThatThrownBy(() -> ReleaseChecks.checkDeterminism(release))
            .hasMessageContaining("Holder.items " + Hazard.DISCARDED_ORDER.getExplanation());
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Set<Priority> | EnumSet.noneOf(Priority.class)",
        "Map<Priority, Long> | new EnumMap<>(Priority.class)",
        "Map<Priority, Long> | new TreeMap<>()"
      })
  void onlyAStateOfTheSecondEngineVersionKeepsTheOrderOfEnums(String type, String value) {
    String creation =
        "Holder holder = new Holder(" + value + "); context.logInfo(\"\" + holder.items());";
    Release stored = compileRelease(type, "Holder", creation + "return holder;");
    Release emitted =
        compileRelease(type, "Holder", creation + "context.emitEvent(holder); return holder;");
    Release completed =
        compileRelease(type, "Holder", creation + "return context.completeWorkflow(holder);");

    assertThat(ReleaseChecks.findNondeterminism(stored)).isEmpty();
    assertThat(ReleaseChecks.findNondeterminism(completed)).isEmpty();
    assertThat(ReleaseChecks.findNondeterminism(stored, logic -> EngineVersions.FIRST_VERSION))
        .get()
        .asString()
        .contains(Hazard.DISCARDED_ORDER.getExplanation());
    assertThat(ReleaseChecks.findNondeterminism(emitted))
        .get()
        .asString()
        .contains(Hazard.DISCARDED_ORDER.getExplanation());
  }

  @Test
  void refusesOrderedCollectionAsWholeState() {
    Release release = compileRelease("int", "Set<Bid>", "return new TreeSet<>();");
    assertThatThrownBy(() -> ReleaseChecks.checkDeterminism(release))
        .hasMessageContaining(Hazard.DISCARDED_ORDER.getExplanation());
  }

  @Test
  void refusesAnnotationsThatWouldBeIgnored() {
    Release release =
        compileRelease(
            "@com.fasterxml.jackson.annotation.JsonIgnore String", "Holder", "return state;");
    assertThatThrownBy(() -> ReleaseChecks.checkDeterminism(release))
        .hasMessageContaining("@JsonIgnore on Holder.items");
  }

  private static Release compileRelease(String fieldType, String stateType, String body) {
    return Release.load(
        ReleaseCompiler.compileRelease(
            SOURCE.replace("FIELD", fieldType).replace("STATE", stateType).replace("BODY", body),
            ANNOTATION));
  }
}
