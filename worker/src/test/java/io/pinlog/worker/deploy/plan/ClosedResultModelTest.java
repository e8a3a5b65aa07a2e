package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.DeferredFinalization;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.worker.logic.Baselines;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the planners with releases that differ in their decisions and their results, and follows the
 * result of each closed stream.
 */
class ClosedResultModelTest {
  private static final int SEED_COUNT = Integer.getInteger("pinlog.seedCount", 5_000);

  /** It rolls back to a finalized generation of a release that is a former shadow again. */
  private static final int RARE_SEED = 53_489;

  /** It restores a release that had reproduced a diverged stream, and that lacks a later field. */
  private static final int RESTORED_CHAIN_SEED = 28_372;

  private static final int STEP_COUNT = 14;

  private static final List<String> FIELDS = List.of("total", "fee");

  /** What a release does with the only input. A closed history is a decision. */
  private record Behavior(int decision, Map<String, Integer> result) {}

  /**
   * With {@code changesFields}, releases also add and remove a field, and takeovers name some. At
   * feature level 5, the clock jumps in both directions.
   */
  @ParameterizedTest
  @CsvSource({"4, false", "4, true", "5, false", "5, true"})
  void onlyARollbackChangesAResultAndItRestoresThatOfItsTarget(
      int featureLevel, boolean changesFields) {
    for (int seed :
        IntStream.concat(IntStream.range(0, SEED_COUNT), IntStream.of(RARE_SEED)).toArray()) {
      runSeed(seed, featureLevel, changesFields);
    }
  }

  @Test
  void rollbackRestoresTheResultOfADivergedStreamThatItsTargetReproduced() {
    runSeed(RESTORED_CHAIN_SEED, FeatureLevels.FIFTH_LEVEL, /* changesFields= */ true);
  }

  /** A takeover below feature level 5 does not store the withdrawn releases of its time. */
  @Test
  void knownIssueRollbackToAFourthLevelTakeoverKeepsTheCurrentResult() {
    assertThatThrownBy(
            () ->
                runSeed(RESTORED_CHAIN_SEED, FeatureLevels.FOURTH_LEVEL, /* changesFields= */ true))
        .hasMessageFindingMatch("rollback --to \\d+]$")
        .cause()
        .hasMessageContaining("could not find the following");
  }

  private static void runSeed(int seed, int featureLevel, boolean changesFields) {
    Simulation simulation = new Simulation(seed, featureLevel, changesFields);
    try {
      for (int stepIndex = 0; stepIndex < STEP_COUNT; stepIndex++) {
        simulation.runStep();
      }
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("Seed " + seed + ": " + simulation.trace, e);
    }
  }

  private static final class Simulation {
    private final Random random;
    private final Random clock;
    private final boolean changesFields;
    private final ApplicationModel model = new ApplicationModel();
    private final Map<ByteString, Behavior> behaviors = new HashMap<>();
    private final Map<Integer, StreamRecord> steps = new HashMap<>();
    private final List<String> trace = new ArrayList<>();

    /** The result of each history that had not diverged, at the end of each generation. */
    private final Map<Long, Map<Integer, Map<String, Integer>>> resultsByGeneration =
        new HashMap<>();

    private Map<Integer, Map<String, Integer>> results = new HashMap<>();

    Simulation(long seed, int featureLevel, boolean changesFields) {
      model.featureLevel = featureLevel;
      clock = new Random(~seed);
      this.changesFields = changesFields;
      random = new Random(seed);
      model.startDeploy(createRelease()).completeJobs();
    }

    void runStep() {
      model.timeMs =
          model.featureLevel < FeatureLevels.FIFTH_LEVEL
              ? model.timeMs + 1
              : 1 + clock.nextInt(1_000);
      long generation = model.state.getDeployment().getGeneration();
      resultsByGeneration.put(generation, Map.copyOf(Maps.filterKeys(results, this::isCurrent)));
      Map<Integer, Map<String, Integer>> expected = new HashMap<>(results);
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> {
          List<String> named =
              FIELDS.stream().filter(_ -> changesFields && random.nextInt(4) == 0).toList();
          expected.replaceAll(
              (decision, result) -> {
                List<String> unapplied = listUnappliedFields(decision);
                return Maps.filterKeys(
                    result, key -> !named.contains(key) && !unapplied.contains(key));
              });
          model.startTakeover(createRelease(), named).completeJobs();
          trace.add("named " + named);
        }
        case 3 -> {
          long target = 1 + random.nextLong(generation);
          trace.add("rollback --to " + target);
          if (changesFields) {
            // The rollback also takes back what the unfinalized takeovers have added or named.
            List<String> named = listNamedFields(0);
            expected.replaceAll(
                (_, result) ->
                    Maps.filterKeys(result, key -> !key.equals("fee") && !named.contains(key)));
          }
          model.startRollback(target, false).completeJobs();
          // A history that is diverged afterwards keeps its result.
          expected.keySet().removeIf(this::isCurrent);
          expected.putAll(resultsByGeneration.get(target));
        }
        case 4 -> {
          if (results.keySet().stream().allMatch(this::passesFinalization)) {
            trace.add("finalize");
            model.startFinalization().completeJobs();
          }
        }
        case 5 -> {
          trace.add("mismatch");
          long takeover = model.state.getTakeoverGeneration();
          model.reportMismatch(generation).completeJobs();
          if (changesFields && takeover != 0) {
            // A reversal also takes back the fields that its takeover has added or named.
            expected.clear();
            expected.putAll(resultsByGeneration.get(takeover - 1));
          }
        }
        default -> closeStream();
      }
      Map<Integer, Map<String, Integer>> found = new HashMap<>();
      results.keySet().forEach(decision -> found.put(decision, computeResult(decision)));
      expected.forEach(
          (decision, result) -> {
            if (changesFields) {
              assertThat(found.get(decision).entrySet()).containsAll(result.entrySet());
            } else {
              assertThat(found.get(decision)).isEqualTo(result);
            }
          });
      found.forEach(this::checkTimeouts);
      results = found;
    }

    private ReleaseManifest.Builder createRelease() {
      String name = "r" + behaviors.size();
      int decision = random.nextInt(3) / 2;
      Map<String, Integer> result = new TreeMap<>(Map.of("total", random.nextInt(3) / 2));
      if (changesFields && random.nextBoolean()) {
        result.put("fee", random.nextInt(3) / 2);
      }
      Behavior behavior = new Behavior(decision, result);
      behaviors.put(ByteString.copyFromUtf8(name), behavior);
      trace.add("deploy " + name + " " + behavior);
      return ApplicationModel.createRelease(name, Map.of(1, name));
    }

    /** A step commits only if the shadow agrees. */
    private void closeStream() {
      VersionAssignment assignment = getAssignment();
      int decision = behaviors.get(assignment.getRelease()).decision();
      ByteString shadow = assignment.getShadowRelease();
      if (!results.containsKey(decision) && (shadow.isEmpty() || canReplay(shadow, decision))) {
        trace.add("close " + decision);
        steps.put(
            decision,
            StreamRecord.newBuilder()
                .setTimeMs(model.timeMs)
                .setGeneration(
                    assignment.getStoresGeneration()
                        ? model.state.getDeployment().getGeneration()
                        : 0)
                .build());
        results.put(
            decision,
            changesFields
                ? computeResult(decision)
                : findResult(Deployments.listShadows(assignment), decision)
                    .orElse(behaviors.get(assignment.getRelease()).result()));
      }
    }

    /** Returns false for a diverged history, which the last withdrawn release answers for. */
    private boolean isCurrent(int decision) {
      VersionAssignment assignment = getAssignment();
      ByteString release = selectRelease(decision);
      return release.equals(assignment.getRelease())
          || Deployments.listShadows(assignment).contains(release);
    }

    /** A takeover's fields may still change while the stream has the result from before it. */
    private List<String> listUnappliedFields(int decision) {
      VersionAssignment assignment = getAssignment();
      ByteString release = selectRelease(decision);
      return release.equals(assignment.getRelease())
          ? List.of()
          : listNamedFields(Math.max(0, Deployments.listShadows(assignment).indexOf(release)));
    }

    private List<String> listNamedFields(int firstTakeoverIndex) {
      return Deployments.listPendingFinalizations(getAssignment()).stream()
          .skip(firstTakeoverIndex)
          .flatMap(pending -> pending.getQueryCheck().getAcceptedFieldsList().stream())
          .toList();
    }

    private Map<String, Integer> computeResult(int decision) {
      return behaviors.get(selectRelease(decision)).result();
    }

    /** A baseline that times out may fail the query, but must not change its result. */
    private void checkTimeouts(int decision, Map<String, Integer> expected) {
      for (ByteString release : createBaselines(decision).listCandidates()) {
        try {
          assertThat(behaviors.get(selectRelease(decision, release)).result()).isEqualTo(expected);
        } catch (PinlogException e) {
          assertThat(Baselines.isUncompared(e)).isTrue();
        }
      }
    }

    private ByteString selectRelease(int decision) {
      return selectRelease(decision, ByteString.EMPTY);
    }

    /** Mirrors {@code ShadowQueries}, and fails if no release replays the history. */
    private ByteString selectRelease(int decision, ByteString slowRelease) {
      VersionAssignment assignment = getAssignment();
      ByteString serving = assignment.getRelease();
      Baselines.Baseline<ByteString> baseline = selectBaseline(decision, slowRelease);
      if (baseline != null) {
        List<FieldChange> changes = compareResults(baseline.release(), serving);
        return canReplay(serving, decision)
                && FieldChanges.listUnaccepted(changes, baseline.acceptedFields()).isEmpty()
            ? serving
            : baseline.release();
      }
      return Stream.concat(
              Stream.of(serving),
              Baselines.listWithdrawn(assignment, () -> Stream.of(steps.get(decision))).stream())
          .filter(release -> canReplay(release, decision))
          .findFirst()
          .orElseThrow();
    }

    private Baselines.@Nullable Baseline<ByteString> selectBaseline(
        int decision, ByteString slowRelease) {
      return createBaselines(decision)
          .selectBaseline(
              "claim/a",
              release -> {
                if (release.equals(slowRelease)) {
                  throw new PinlogException(
                      ErrorCode.LOGIC_FAILED, "timeout", new InterruptedException());
                } else if (!canReplay(release, decision)) {
                  throw new PinlogException(ErrorCode.DIGEST_MISMATCH, "another decision");
                }
                return release;
              },
              this::compareResults);
    }

    private Baselines createBaselines(int decision) {
      return Baselines.fromAssignment(
          getAssignment(), /* isOpen= */ false, () -> Stream.of(steps.get(decision)));
    }

    private List<FieldChange> compareResults(ByteString older, ByteString newer) {
      Map<String, Integer> newResult = behaviors.get(newer).result();
      return behaviors.get(older).result().entrySet().stream()
          .filter(field -> !field.getValue().equals(newResult.get(field.getKey())))
          .map(field -> FieldChange.newBuilder().setPath(field.getKey()).build())
          .toList();
    }

    /** Mirrors {@code ReplayTask} and {@code DivergenceCheck}. */
    private boolean passesFinalization(int decision) {
      VersionAssignment assignment = getAssignment();
      if (canReplay(assignment.getRelease(), decision)) {
        return selectRelease(decision).equals(assignment.getRelease());
      }
      Baselines.Baseline<ByteString> baseline = selectBaseline(decision, ByteString.EMPTY);
      if (baseline != null
          && !compareResults(baseline.release(), baseline.firstRelease()).isEmpty()) {
        return false;
      }
      return Stream.concat(
              Stream.of(assignment.getShadowRelease()).filter(shadow -> !shadow.isEmpty()),
              assignment.getDeferredFinalizationsList().stream()
                  .filter(deferred -> !deferred.getRestored())
                  .map(DeferredFinalization::getShadowRelease))
          .noneMatch(shadow -> canReplay(shadow, decision));
    }

    private Optional<Map<String, Integer>> findResult(List<ByteString> releases, int decision) {
      return releases.stream()
          .filter(release -> canReplay(release, decision))
          .findFirst()
          .map(release -> behaviors.get(release).result());
    }

    private boolean canReplay(ByteString release, int decision) {
      return behaviors.get(release).decision() == decision;
    }

    private VersionAssignment getAssignment() {
      return model.getStreamType().getVersions(0);
    }
  }
}
