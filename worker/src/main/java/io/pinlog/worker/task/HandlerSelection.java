package io.pinlog.worker.task;

import com.google.protobuf.ByteString;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.EffectManifest;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.check.ConverterGraph;
import io.pinlog.engine.check.HandlerReleases;
import io.pinlog.engine.check.SchemaCheck;
import io.pinlog.engine.check.SchemaKey;
import io.pinlog.worker.logic.ReleaseCache;
import io.pinlog.worker.stream.TaskContext;
import io.pinlog.worker.task.EffectRunner.Handler;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Chooses an effect's handler before it runs, so that its stream can read whatever it returns. */
final class HandlerSelection {
  private HandlerSelection() {}

  /**
   * Returns the first supplier that reads the request and has only deliverable results. Otherwise
   * returns the last one that reads the request, which is the closest to the stream's own release.
   */
  static Optional<Handler> findHandler(ReleaseCache releases, TaskContext context, Task task) {
    String streamType = StreamIds.getType(task.getStreamId());
    Decision decision = task.getDecision();
    Iterator<ByteString> suppliers =
        HandlerReleases.listReleases(
                context.deployment(),
                streamType,
                context.assignment(),
                decision.getName(),
                id -> releases.getRelease(id).getManifest())
            .iterator();
    Handler handler = null;
    while (suppliers.hasNext()) {
      ByteString id = suppliers.next();
      Release release = releases.getRelease(id);
      Optional<Handler> candidate = findInRelease(release, decision);
      if (candidate.isEmpty()) {
        continue;
      }
      EffectManifest effect =
          SchemaCheck.findEffect(release.getManifest(), decision.getName()).orElseThrow();
      handler = candidate.get();
      // A handler may declare results that it never returns to the logic of its own release.
      boolean isOwnAndCurrent =
          id.equals(context.assignment().getRelease())
              && id.equals(context.deployment().getCurrentRelease())
              && context.assignment().getShadowRelease().isEmpty();
      if (isOwnAndCurrent || canDeliverResults(releases, context, streamType, effect)) {
        break;
      }
    }
    // After a rollback, only a withdrawn release may have the handler of an effect that it
    // scheduled.
    return Optional.ofNullable(handler)
        .or(
            () ->
                context.assignment().getWithdrawnReleasesList().reversed().stream()
                    .flatMap(id -> findInRelease(releases.getRelease(id), decision).stream())
                    .findFirst());
  }

  private static Optional<Handler> findInRelease(Release release, Decision decision) {
    return release
        .findEffect(decision.getName())
        .filter(effect -> effect.canReadRequest(decision.getPayload()))
        .map(effect -> new Handler(release.getId(), effect));
  }

  private static boolean canDeliverResults(
      ReleaseCache releases, TaskContext context, String streamType, EffectManifest effect) {
    VersionAssignment assignment = context.assignment();
    List<WorkflowDefinition> readers =
        Stream.of(assignment.getRelease(), assignment.getShadowRelease())
            .filter(id -> !id.isEmpty())
            .map(
                id -> releases.getRelease(id).getWorkflow(streamType, assignment.getLogicVersion()))
            .toList();
    Predicate<SchemaKey> isReadable =
        schema ->
            readers.stream().allMatch(reader -> reader.canReadPayload(schema.createPayload()));
    ConverterGraph converters =
        new ConverterGraph(
            context.deployment(), streamType, id -> releases.getRelease(id).getManifest());
    return effect.getResultsList().stream()
        .allMatch(result -> converters.canAdmitEvent(new SchemaKey(result), isReadable));
  }
}
