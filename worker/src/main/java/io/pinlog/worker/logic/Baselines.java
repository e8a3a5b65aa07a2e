package io.pinlog.worker.logic;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.DeferredFinalization;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.QueryCheck;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.UnverifiedRelease;
import io.pinlog.api.v1.VersionAssignment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The releases whose query result a takeover must keep for one stream until it is finalized.
 *
 * <p>The first of them that replays the stream has its verified result. Each later shadow takes its
 * place if it keeps that result, except for the fields that the takeovers between the two have
 * named. The serving release is compared with the last that has done so. A release that only lacks
 * time or memory is never passed over.
 */
public final class Baselines {
  /** The reason of the failure of a comparison that could not be made. */
  public static final String NOT_COMPARED = "NOT_COMPARED";

  public static final Baselines NONE = fromShadows(List.of());

  /**
   * The release that answers for a stream, unless the serving release keeps its result.
   *
   * @param acceptedFields the fields in which the serving release may differ from it
   * @param firstRelease the first release that replays the stream
   */
  public record Baseline<T>(
      ByteString release, T state, List<String> acceptedFields, ByteString firstRelease) {
    public boolean isFirst() {
      return release.equals(firstRelease);
    }
  }

  /**
   * What decided for a diverged stream in the generation that a rollback has restored.
   *
   * @param candidates the releases that were withdrawn then, in order
   * @param releases the restored shadows, and the release above them
   */
  private record RestoredChain(List<ByteString> candidates, List<ByteString> releases) {
    static final RestoredChain NONE = new RestoredChain(List.of(), List.of());
  }

  private final Iterable<ByteString> candidates;
  private final Supplier<RestoredChain> restoredChain;

  /** Oldest first, each with the check of the takeover that replaced it. */
  private final List<DeferredFinalization> shadows;

  private final List<String> requestedFields;

  private Baselines(
      Iterable<ByteString> candidates,
      Supplier<RestoredChain> restoredChain,
      List<DeferredFinalization> shadows,
      List<String> requestedFields) {
    this.candidates = candidates;
    this.restoredChain = restoredChain;
    this.shadows = shadows;
    this.requestedFields = requestedFields;
  }

  private static Baselines fromShadows(List<ByteString> releases) {
    return new Baselines(
        releases,
        () -> RestoredChain.NONE,
        releases.stream()
            .map(release -> DeferredFinalization.newBuilder().setShadowRelease(release).build())
            .toList(),
        List.of());
  }

  /** Returns {@link #NONE} if {@code release} is empty. */
  public static Baselines fromRelease(ByteString release) {
    return release.isEmpty() ? NONE : fromShadows(List.of(release));
  }

  /**
   * Returns the releases that computed a stream's query result before the takeovers that are not
   * finalized.
   *
   * <p>A history that a shadow fails on has diverged if it precedes that shadow's takeover, so the
   * withdrawn releases follow. Otherwise a later release has written it, and they must not decide.
   *
   * @param isOpen omits the former shadows, because their successors are verified on open streams
   * @param history blocks; is read only if a shadow fails on the stream
   */
  public static Baselines fromAssignment(
      VersionAssignment assignment, boolean isOpen, Supplier<Stream<StreamRecord>> history) {
    List<ByteString> formerShadows = Deployments.listFormerShadows(assignment);
    Supplier<LastStep> lastStep = createLastStepReader(history);
    List<Supplier<List<ByteString>>> groups = new ArrayList<>();
    List<DeferredFinalization> shadows = new ArrayList<>();
    if (!isOpen) {
      boolean hasWithdrawn = !formerShadows.containsAll(assignment.getWithdrawnReleasesList());
      for (DeferredFinalization deferred : assignment.getDeferredFinalizationsList()) {
        shadows.add(deferred);
        groups.add(() -> List.of(deferred.getShadowRelease()));
        groups.add(
            () ->
                hasWithdrawn && precedesTakeover(lastStep.get(), deferred)
                    ? orderWithdrawn(assignment, assignment.getWithdrawnReleasesList(), lastStep)
                        .stream()
                        .filter(release -> !formerShadows.contains(release))
                        .toList()
                    : List.of());
      }
    }
    if (assignment.hasQueryCheck() && !assignment.getShadowRelease().isEmpty()) {
      // No step that the current shadow fails on can commit.
      shadows.add(Deployments.listPendingFinalizations(assignment).getLast());
      groups.add(() -> List.of(assignment.getShadowRelease()));
      groups.add(() -> orderWithdrawn(assignment, assignment.getWithdrawnReleasesList(), lastStep));
    }
    return shadows.isEmpty()
        ? NONE
        : new Baselines(
            () -> groups.stream().flatMap(group -> group.get().stream()).distinct().iterator(),
            () -> isOpen ? RestoredChain.NONE : createRestoredChain(assignment, lastStep),
            shadows,
            List.of());
  }

  private static RestoredChain createRestoredChain(
      VersionAssignment assignment, Supplier<LastStep> lastStep) {
    List<DeferredFinalization> restored =
        assignment.getDeferredFinalizationsList().stream()
            .takeWhile(DeferredFinalization::getRestored)
            .toList();
    List<ByteString> formerShadows = Deployments.listFormerShadows(assignment);
    List<ByteString> withdrawn =
        restored.stream()
            .filter(deferred -> precedesTakeover(lastStep.get(), deferred))
            .limit(1)
            .flatMap(deferred -> deferred.getQueryCheck().getWithdrawnReleasesList().stream())
            .filter(assignment.getWithdrawnReleasesList()::contains)
            .filter(release -> !formerShadows.contains(release))
            .toList();
    return new RestoredChain(
        orderWithdrawn(assignment, withdrawn, lastStep),
        Stream.concat(
                Deployments.listShadows(assignment).stream(), Stream.of(assignment.getRelease()))
            .limit(restored.size() + 1L)
            .toList());
  }

  private static boolean precedesTakeover(LastStep step, DeferredFinalization takeover) {
    QueryCheck check = takeover.getQueryCheck();
    return step.precedesTakeover(check.getStartGeneration(), check.getStartTimeMs());
  }

  /** Also lets the serving release differ in {@code fields}. */
  public Baselines withRequestedFields(List<String> fields) {
    return new Baselines(candidates, restoredChain, shadows, fields);
  }

  /** Returns every release that may be the first to replay the stream, in order. May block. */
  public Iterable<ByteString> listCandidates() {
    return candidates;
  }

  /** Returns the releases that {@link #selectBaseline} replays unless the stream has diverged. */
  public List<ByteString> listShadows() {
    return Lists.transform(shadows, DeferredFinalization::getShadowRelease);
  }

  /**
   * Returns null if no release replays the stream. Fails with the reason {@link #NOT_COMPARED} if
   * one that could decide exceeds a limit or cannot be loaded.
   *
   * @param replay returns the state of a release, or throws a replay failure
   * @param comparison returns how the second state's query result differs from the first one's
   */
  public <T> @Nullable Baseline<T> selectBaseline(
      String streamId,
      Function<ByteString, T> replay,
      BiFunction<T, T, List<FieldChange>> comparison) {
    for (ByteString release : candidates) {
      int index = listShadows().indexOf(release);
      T state = callUnlessDiverged(streamId, release, index, () -> replay.apply(release));
      if (state != null) {
        Baseline<T> restored =
            index < 0 ? findRestoredBaseline(streamId, release, replay, comparison) : null;
        return restored != null
            ? restored
            : followSuccessors(streamId, release, index, state, replay, comparison);
      }
    }
    return null;
  }

  /**
   * A restored release gets back a diverged stream whose result it had kept, so it is compared with
   * what it took over from, and not with {@code latestRelease}, which came after it.
   */
  private <T> @Nullable Baseline<T> findRestoredBaseline(
      String streamId,
      ByteString latestRelease,
      Function<ByteString, T> replay,
      BiFunction<T, T, List<FieldChange>> comparison) {
    RestoredChain chain = restoredChain.get();
    for (ByteString release : chain.candidates()) {
      if (release.equals(latestRelease)) {
        return null;
      }
      T state = callUnlessDiverged(streamId, release, -1, () -> replay.apply(release));
      if (state == null) {
        continue;
      }
      for (int index = 0; index < chain.releases().size(); index++) {
        ByteString successor = chain.releases().get(index);
        List<FieldChange> changes =
            callUnlessDiverged(
                streamId, successor, index, () -> comparison.apply(state, replay.apply(successor)));
        if (changes != null
            && FieldChanges.listUnaccepted(changes, listNamedFields(-1, index)).isEmpty()) {
          return followSuccessors(streamId, release, -1, state, replay, comparison);
        }
      }
      return null;
    }
    return null;
  }

  private <T> Baseline<T> followSuccessors(
      String streamId,
      ByteString firstRelease,
      int firstIndex,
      T firstState,
      Function<ByteString, T> replay,
      BiFunction<T, T, List<FieldChange>> comparison) {
    Baseline<T> selected =
        new Baseline<>(firstRelease, firstState, listAcceptedFields(firstIndex), firstRelease);
    int selectedIndex = firstIndex;
    for (int index = firstIndex + 1; index < shadows.size(); index++) {
      ByteString release = shadows.get(index).getShadowRelease();
      T previous = selected.state();
      T state = callUnlessDiverged(streamId, release, index, () -> replay.apply(release));
      List<FieldChange> changes =
          state == null
              ? null
              : callUnlessDiverged(
                  streamId, release, index, () -> comparison.apply(previous, state));
      if (state != null
          && changes != null
          && FieldChanges.listUnaccepted(changes, listNamedFields(selectedIndex, index))
              .isEmpty()) {
        selected = new Baseline<>(release, state, listAcceptedFields(index), firstRelease);
        selectedIndex = index;
      }
    }
    return selected;
  }

  /** Also returns null if the serving release may change the whole result of {@code release}. */
  private <T> @Nullable T callUnlessDiverged(
      String streamId, ByteString release, int index, Supplier<T> code) {
    try {
      return code.get();
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
      boolean hasDiverged =
          HistoryReplayer.isDivergence(e) && e.getCode() != ErrorCode.RELEASE_REFUSED;
      if (hasDiverged || listAcceptedFields(index).contains(FieldChanges.ROOT_PATH)) {
        return null;
      }
      throw new PinlogException(
          Failure.newBuilder()
              .setCode(ErrorCode.LOGIC_FAILED)
              .setReason(NOT_COMPARED)
              .setMessage(
                  "Stream %s: expected the query result of release %.12s for a comparison, found none. %s"
                      .formatted(streamId, Hashes.formatHex(release), e.getMessage()))
              .build());
    }
  }

  public static boolean isUncompared(PinlogException error) {
    return error.getFailure().getReason().equals(NOT_COMPARED);
  }

  /** Returns the fields in which the serving release may differ from the shadow at the index. */
  private List<String> listAcceptedFields(int index) {
    return Stream.concat(listNamedFields(index, shadows.size()).stream(), requestedFields.stream())
        .toList();
  }

  /** A withdrawn release has the index -1, and precedes every takeover. */
  private List<String> listNamedFields(int fromIndex, int toIndex) {
    return shadows.subList(Math.max(0, fromIndex), toIndex).stream()
        .flatMap(shadow -> shadow.getQueryCheck().getAcceptedFieldsList().stream())
        .toList();
  }

  /**
   * Returns the withdrawn releases. The first that replays a diverged stream answers for it.
   *
   * @param history blocks; is read only if one of them was never finalized
   */
  public static List<ByteString> listWithdrawn(
      VersionAssignment assignment, Supplier<Stream<StreamRecord>> history) {
    return orderWithdrawn(
        assignment, assignment.getWithdrawnReleasesList(), createLastStepReader(history));
  }

  private static List<ByteString> orderWithdrawn(
      VersionAssignment assignment, List<ByteString> releases, Supplier<LastStep> lastStep) {
    List<ByteString> unverified =
        assignment.getUnverifiedReleasesList().stream()
            .filter(
                entry ->
                    lastStep
                        .get()
                        .precedesTakeover(entry.getStartGeneration(), entry.getStartTimeMs()))
            .map(UnverifiedRelease::getRelease)
            .toList();
    return releases.reversed().stream().sorted(Comparator.comparing(unverified::contains)).toList();
  }

  private static Supplier<LastStep> createLastStepReader(Supplier<Stream<StreamRecord>> history) {
    return Suppliers.memoize(() -> LastStep.fromRecords(history.get().iterator()));
  }
}
