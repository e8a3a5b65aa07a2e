package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.DeferredFinalization;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Runs the planners with releases that differ in their decisions and their results, and follows the
 * result of each closed stream.
 */
class ClosedResultModelTest {
  private static final int SEED_COUNT = Integer.getInteger("pinlog.seedCount", 5_000);

  /** It rolls back to a finalized generation of a release that is a former shadow again. */
  private static final int RARE_SEED = 53_489;

  private static final int STEP_COUNT = 14;

  /** What a release does with the only input. A closed history is a decision. */
  private record Behavior(int decision, int result) {}

  @Test
  void onlyARollbackChangesAResultAndItRestoresThatOfItsTarget() {
    for (int seed :
        IntStream.concat(IntStream.range(0, SEED_COUNT), IntStream.of(RARE_SEED)).toArray()) {
      Simulation simulation = new Simulation(seed);
      try {
        for (int stepIndex = 0; stepIndex < STEP_COUNT; stepIndex++) {
          simulation.runStep();
        }
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Seed " + seed + ": " + simulation.trace, e);
      }
    }
  }

  private static final class Simulation {
    private final Random random;
    private final ApplicationModel model = new ApplicationModel();
    private final Map<ByteString, Behavior> behaviors = new HashMap<>();
    private final Map<Integer, StreamRecord> steps = new HashMap<>();
    private final List<String> trace = new ArrayList<>();

    /** The result of each history that had not diverged, at the end of each generation. */
    private final Map<Long, Map<Integer, Integer>> resultsByGeneration = new HashMap<>();

    private Map<Integer, Integer> results = new HashMap<>();

    Simulation(long seed) {
      random = new Random(seed);
      model.startDeploy(createRelease()).completeJobs();
    }

    void runStep() {
      model.timeMs++;
      long generation = model.state.getDeployment().getGeneration();
      resultsByGeneration.put(generation, Map.copyOf(Maps.filterKeys(results, this::isCurrent)));
      Map<Integer, Integer> expected = new HashMap<>(results);
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> model.startTakeover(createRelease()).completeJobs();
        case 3 -> {
          long target = 1 + random.nextLong(generation);
          trace.add("rollback --to " + target);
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
          model.reportMismatch(generation).completeJobs();
        }
        default -> closeStream();
      }
      Map<Integer, Integer> found = new HashMap<>();
      results.keySet().forEach(decision -> found.put(decision, computeResult(decision)));
      assertThat(found.entrySet()).containsAll(expected.entrySet());
      results = found;
    }

    private ReleaseManifest.Builder createRelease() {
      String name = "r" + behaviors.size();
      Behavior behavior = new Behavior(random.nextInt(3) / 2, random.nextInt(3) / 2);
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
        steps.put(decision, StreamRecord.newBuilder().setTimeMs(model.timeMs).build());
        results.put(
            decision,
            findResult(Deployments.listShadows(assignment), decision)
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

    private int computeResult(int decision) {
      return behaviors.get(selectRelease(decision)).result();
    }

    /** Mirrors {@code ShadowQueries}, and fails if no release replays the history. */
    private ByteString selectRelease(int decision) {
      VersionAssignment assignment = getAssignment();
      return Stream.of(
              Lists.newArrayList(
                  Baselines.listBaselines(
                      assignment, /* isOpen= */ false, () -> Stream.of(steps.get(decision)))),
              List.of(assignment.getRelease()),
              Baselines.listWithdrawn(assignment, () -> Stream.of(steps.get(decision))))
          .flatMap(List::stream)
          .filter(release -> canReplay(release, decision))
          .findFirst()
          .orElseThrow();
    }

    /** Mirrors {@code ReplayTask} and {@code DivergenceCheck}. */
    private boolean passesFinalization(int decision) {
      VersionAssignment assignment = getAssignment();
      if (canReplay(assignment.getRelease(), decision)) {
        return computeResult(decision) == behaviors.get(assignment.getRelease()).result();
      }
      return Stream.concat(
              Stream.of(assignment.getShadowRelease()).filter(shadow -> !shadow.isEmpty()),
              assignment.getDeferredFinalizationsList().stream()
                  .filter(deferred -> !deferred.getRestored())
                  .map(DeferredFinalization::getShadowRelease))
          .noneMatch(shadow -> canReplay(shadow, decision));
    }

    private Optional<Integer> findResult(List<ByteString> releases, int decision) {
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
