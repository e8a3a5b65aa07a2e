package io.pinlog.transfers;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionRelease;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Predicts whether an open account parks on a state that a reset or migration stored under a
 * release which a rollback then withdrew. It derives those writers from the application's rollouts,
 * and never reads the deployment's {@code withdrawn_writers}.
 */
final class StoredStateModel {
  enum Expectation {
    NO_WITHDRAWN_STATE,
    /** The serving releases compute the same state. */
    MUST_CONTINUE,
    /** A serving release computes another state, but a former one may compute the same. */
    MAY_PARK,
    /** The release that the last rollback restored computes another state. */
    MUST_PARK;

    boolean allowsParking() {
      return this == MAY_PARK || this == MUST_PARK;
    }
  }

  /**
   * @param isLatest whether the rollback undid a takeover without a shadow, and is the last change
   *     of the version's release
   * @param generationIndex the index of the rollback in the generations
   */
  private record Withdrawal(ByteString withdrawnRelease, boolean isLatest, int generationIndex) {}

  private static final Set<RecordKind> INPUT_KINDS =
      Set.of(RecordKind.SIGNAL, RecordKind.TIMER_FIRED, RecordKind.EFFECT_FINISHED);

  private final AccountReleases releases;
  private final Deployment deployment;
  private final Supplier<List<GenerationRecord>> generations;

  /** {@code generations} supplies every generation of the application, from 1. */
  StoredStateModel(
      AccountReleases releases,
      Deployment deployment,
      Supplier<List<GenerationRecord>> generations) {
    this.releases = releases;
    this.deployment = deployment;
    this.generations = generations;
  }

  Expectation getExpectation(Account account) {
    return account.isClosed()
        ? Expectation.NO_WITHDRAWN_STATE
        : getExpectation(account.steps.stream().map(Account.Step::record).toList());
  }

  /** Returns whether the account is parked because of the state in its last pin record. */
  static boolean isParkedOnStoredState(Account account) {
    StreamRecord start = account.steps.get((int) account.head.getPinPosition()).record();
    String reason = account.head.getParking().getReason();
    // The second code is that of a shadow which must not read the state.
    return (reason.startsWith(ErrorCode.DIGEST_MISMATCH + ": ")
            || (reason.startsWith(ErrorCode.UNKNOWN_VERSION + ": ")
                && reason.contains("The previous release must also execute")))
        && reason.contains(
            "at position %d: expected a %s record".formatted(start.getPosition(), start.getKind()));
  }

  private Expectation getExpectation(List<StreamRecord> records) {
    List<StreamRecord> segment = getLastSegment(records);
    StreamRecord start = segment.getFirst();
    if (start.getPosition() == 0) {
      return Expectation.NO_WITHDRAWN_STATE;
    }
    Map<ByteString, Withdrawal> writers = findWriters(start.getPin().getLogicVersion());
    Withdrawal withdrawal = writers.get(start.getRelease());
    if (withdrawal == null
        || segment.stream()
            .anyMatch(record -> isLogicStep(record) && !writers.containsKey(record.getRelease()))) {
      return Expectation.NO_WITHDRAWN_STATE;
    }
    List<ByteString> readers =
        listReaders(start)
            .filter(reader -> !reader.equals(start.getRelease()))
            .filter(reader -> !reader.equals(withdrawal.withdrawnRelease()))
            .toList();
    if (readers.isEmpty()) {
      return Expectation.NO_WITHDRAWN_STATE;
    }
    boolean isReset = start.getKind() == RecordKind.RESET;
    long sourcePosition = isReset ? start.getReset().getTargetPosition() : start.getPosition() - 1;
    List<StreamRecord> source = records.subList(0, (int) sourcePosition + 1);
    List<StreamRecord> sourceSegment = getLastSegment(source);
    Expectation sourceExpectation = getExpectation(source);
    // Each input converts the state to the executing variant's unit, and a migration keeps it.
    if (start.getReset().getReappliedCount() > 0
        || sourceSegment.stream().anyMatch(record -> INPUT_KINDS.contains(record.getKind()))) {
      int storedUnits =
          Entry.parseJson(start.getPayload().getData()).required("unitsPerCent").asInt();
      Stream<ByteString> executors =
          isReset ? readers.stream() : listReaders(sourceSegment.getFirst()).limit(1);
      if (executors.anyMatch(
          release -> releases.getRelease(release).variant().getUnitsPerCent() != storedUnits)) {
        boolean hasOneExecutor =
            isReset
                || (!sourceExpectation.allowsParking()
                    && hasOneExecutor(sourceSegment, withdrawal));
        return withdrawal.isLatest() && hasOneExecutor
            ? Expectation.MUST_PARK
            : Expectation.MAY_PARK;
      }
    }
    // The restored release cannot repeat a reset whose target it must not read.
    if (isReset && withdrawal.isLatest() && sourceExpectation == Expectation.MUST_PARK) {
      return Expectation.MUST_PARK;
    }
    return sourceExpectation.allowsParking() ? Expectation.MAY_PARK : Expectation.MUST_CONTINUE;
  }

  /**
   * Returns whether one release has served the version of {@code segment} since {@code withdrawal},
   * and cannot diverge from its records. No other release may then compute a migration's source.
   */
  private boolean hasOneExecutor(List<StreamRecord> segment, Withdrawal withdrawal) {
    List<GenerationRecord> history = generations.get();
    StreamRecord start = segment.getFirst();
    return listReplacedReleases(
                history.subList(withdrawal.generationIndex() + 1, history.size()),
                start.getPin().getLogicVersion())
            .isEmpty()
        && Stream.concat(
                listReaders(start).limit(1),
                segment.stream()
                    .filter(StoredStateModel::isLogicStep)
                    .map(StreamRecord::getRelease))
            .noneMatch(release -> releases.getRelease(release).variant().isFaulty());
  }

  /** Returns the withdrawal of each release of {@code logicVersion} that a rollback has undone. */
  private Map<ByteString, Withdrawal> findWriters(int logicVersion) {
    List<GenerationRecord> history = generations.get();
    Map<ByteString, Withdrawal> writers = new HashMap<>();
    // Only the last takeover's shadow runs. A rollback restores none, and the next takeover ends
    // it.
    boolean isLastTakeover = false;
    for (int index = 1; index < history.size(); index++) {
      GenerationRecord generation = history.get(index);
      List<VersionRelease> replaced = listReplacedReleases(List.of(generation), logicVersion);
      if (replaced.isEmpty()) {
        isLastTakeover &= !isTakeover(generation);
        continue;
      }
      writers.replaceAll(
          (_, earlier) ->
              new Withdrawal(earlier.withdrawnRelease(), false, earlier.generationIndex()));
      VersionRelease previous = replaced.getFirst();
      boolean wasFinalized = !previous.getRelease().isEmpty() && previous.getShadowsCount() == 0;
      boolean hadShadow = isLastTakeover && previous.getShadowsCount() > 0;
      boolean servedAlone = !previous.getRelease().isEmpty() && !hadShadow;
      isLastTakeover = isTakeover(generation);
      if (generation.getRequest().hasRollback()) {
        long target = generation.getRequest().getRollback().getToGeneration();
        if (target == 0) {
          target = history.get(index - 1).getParentGeneration();
        }
        List<VersionRelease> undone =
            listReplacedReleases(history.subList((int) target, index + 1), logicVersion);
        ByteString restored = undone.getFirst().getRelease();
        // A shadow has compared every state that its takeover stored.
        boolean restoresShadow =
            hadShadow && previous.getShadowsList().getLast().getShadowRelease().equals(restored);
        for (VersionRelease writer : restoresShadow ? List.<VersionRelease>of() : undone) {
          Withdrawal withdrawal =
              new Withdrawal(
                  servedAlone ? previous.getRelease() : writer.getRelease(),
                  servedAlone && !restored.isEmpty(),
                  index);
          if (writer.getRelease().equals(previous.getRelease())) {
            writers.put(writer.getRelease(), withdrawal);
          } else {
            writers.putIfAbsent(writer.getRelease(), withdrawal);
          }
        }
        writers.remove(restored);
      } else if (wasFinalized) {
        // The release was deployed again, so the next takeover compares its successor with it.
        writers.remove(previous.getRelease());
      }
    }
    return writers;
  }

  private static boolean isTakeover(GenerationRecord generation) {
    return generation.getRequest().hasDeploy()
        && generation.getPreviousReleasesList().stream()
            .anyMatch(previous -> !previous.getRelease().isEmpty());
  }

  private static List<VersionRelease> listReplacedReleases(
      List<GenerationRecord> generations, int logicVersion) {
    return generations.stream()
        .flatMap(generation -> generation.getPreviousReleasesList().stream())
        .filter(previous -> previous.getLogicVersion() == logicVersion)
        .toList();
  }

  /** Returns the release that replays the segment which {@code start} begins, then its shadow. */
  private Stream<ByteString> listReaders(StreamRecord start) {
    VersionAssignment assignment =
        Deployments.findReplayAssignment(
            deployment, deployment.getApplication(), start.getPin().getLogicVersion());
    return assignment == null
        ? Stream.empty()
        : Stream.of(assignment.getRelease(), assignment.getShadowRelease())
            .filter(release -> !release.isEmpty());
  }

  private static boolean isLogicStep(StreamRecord record) {
    return record.getKind() == RecordKind.SIGNAL
        || record.getKind() == RecordKind.TIMER_FIRED
        || (record.getKind() == RecordKind.EFFECT_FINISHED && record.getDecisionsCount() > 0)
        || record.hasCompletion();
  }

  private static List<StreamRecord> getLastSegment(List<StreamRecord> records) {
    int startIndex = records.size() - 1;
    while (!records.get(startIndex).hasPin()) {
      startIndex--;
    }
    return records.subList(startIndex, records.size());
  }
}
