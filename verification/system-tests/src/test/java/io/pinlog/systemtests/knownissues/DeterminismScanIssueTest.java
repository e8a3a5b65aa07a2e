package io.pinlog.systemtests.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.core.testing.KnownIssue;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The scan has false positives and false negatives. */
class DeterminismScanIssueTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.util.*;
      record Filed(String name) {}
      class Claim { Map<String, List<String>> documents = new TreeMap<>(); String result; }
      @Workflow(type = "claim", version = 1, startsOn = Filed.class)
      class ClaimLogic implements Logic<Claim, Filed> {
        static final List<String> DEFAULTS = new ArrayList<>(List.of("CMR"));
        static final Map<String, Integer> FEES = Map.of("fuel", 5, "toll", 5);
        public Claim createInitialState() { return new Claim(); }
        public Claim applyEvent(Claim claim, Filed filed, Context context) {
          BODY
          return claim;
        }
      }
      """;

  @Test
  @KnownIssue(symptom = "DEFAULTS is mutable static state")
  void acceptsAChangeOfAValueBesideAConstant() {
    assertThat(
            findNondeterminism(
                """
                claim.documents.put("default", DEFAULTS);
                claim.documents.computeIfAbsent("own", key -> new ArrayList<>()).add(filed.name());
                """))
        .isEmpty();
  }

  /** Whether two parts of a state are one object can change when the engine copies the state. */
  @Test
  @KnownIssue(symptom = "finding of the scan")
  void refusesAnIdentityComparisonInAComparator() {
    assertThat(
            findNondeterminism(
                """
                Comparator<List<String>> order = (left, right) -> left == right ? 0 : 1;
                claim.result = "" + order.compare(claim.documents.get("a"), claim.documents.get("b"));
                """))
        .as("finding of the scan")
        .isPresent();
  }

  /** The order of {@code Map.of} differs between JVMs, and decides the tie. */
  @Test
  @KnownIssue(symptom = "finding of the scan")
  void refusesATieInTheSortOfAHashOrder() {
    assertThat(
            findNondeterminism(
                "claim.result = FEES.keySet().stream().sorted(Comparator.comparing(String::length)).toList().get(0);"))
        .as("finding of the scan")
        .isPresent();
  }

  private static Optional<String> findNondeterminism(String body) {
    return ReleaseChecks.findNondeterminism(
        Release.load(ReleaseCompiler.compileRelease(SOURCE.replace("BODY", body))));
  }
}
