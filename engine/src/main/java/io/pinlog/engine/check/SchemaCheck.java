package io.pinlog.engine.check;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.DowncasterManifest;
import io.pinlog.api.v1.EffectManifest;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Checks a release's event schemas against the releases that are already deployed. */
public final class SchemaCheck {
  private record SchemaKey(String streamType, String eventType, int schemaVersion) {
    SchemaKey(String streamType, EventSchema schema) {
      this(streamType, schema.getType(), schema.getSchemaVersion());
    }

    @Override
    public String toString() {
      return eventType + " (schema version " + schemaVersion + ")";
    }
  }

  private final ReleaseManifest candidate;
  private final Map<SchemaKey, String> candidateShapes = new HashMap<>();
  private final Map<SchemaKey, Set<SchemaKey>> downcastTargets = new HashMap<>();

  /** By cause, so that a thousand live versions report one changed shape once. */
  private final Map<String, String> violations = new LinkedHashMap<>();

  private SchemaCheck(ReleaseManifest candidate) {
    this.candidate = candidate;
    for (LogicManifest logic : candidate.getLogicList()) {
      String streamType = logic.getStreamType();
      logic.getEventsList().forEach(event -> addCandidateShape(streamType, event));
      for (DowncasterManifest downcaster : logic.getDowncastersList()) {
        addCandidateShape(streamType, downcaster.getTarget());
        downcastTargets
            .computeIfAbsent(
                new SchemaKey(streamType, downcaster.getSource()), key -> new HashSet<>())
            .add(new SchemaKey(streamType, downcaster.getTarget()));
      }
    }
    for (EffectManifest effect : candidate.getEffectsList()) {
      effect
          .getRequestsList()
          .forEach(request -> addCandidateShape(effect.getStreamType(), request));
      effect.getResultsList().forEach(result -> addCandidateShape(effect.getStreamType(), result));
    }
  }

  /**
   * Returns the reasons why deploying {@code candidate} must not turn {@code current} into {@code
   * next}.
   *
   * @param manifests returns the manifest of any release in {@code current}
   */
  public static List<String> findViolations(
      ReleaseManifest candidate,
      Deployment current,
      Deployment next,
      Function<ByteString, ReleaseManifest> manifests) {
    SchemaCheck check = new SchemaCheck(candidate);
    for (StreamTypeDeployment type : current.getStreamTypesList()) {
      for (VersionAssignment assignment : type.getVersionsList()) {
        ReleaseManifest release = manifests.apply(assignment.getRelease());
        LogicManifest logic = getLogic(release, type.getStreamType(), assignment.getLogicVersion());
        check.checkShapes(logic, logic.getEventsList());
        VersionAssignment nextAssignment =
            requireNonNull(
                Deployments.findAssignment(
                    next, type.getStreamType(), assignment.getLogicVersion()));
        if (nextAssignment.getRelease().equals(candidate.getRelease())) {
          check.checkTakeover(logic);
        } else if (next.getCurrentRelease().equals(candidate.getRelease())) {
          release.getEffectsList().forEach(effect -> check.checkEffect(logic, effect));
        }
      }
    }
    return List.copyOf(check.violations.values());
  }

  /** Returns a logic version's part of {@code release}, which must implement it. */
  public static LogicManifest getLogic(
      ReleaseManifest release, String streamType, int logicVersion) {
    return release.getLogicList().stream()
        .filter(
            logic ->
                logic.getStreamType().equals(streamType) && logic.getLogicVersion() == logicVersion)
        .findFirst()
        .orElseThrow();
  }

  private void addCandidateShape(String streamType, EventSchema schema) {
    SchemaKey key = new SchemaKey(streamType, schema);
    String otherShape = candidateShapes.putIfAbsent(key, schema.getShape());
    if (otherShape != null && !otherShape.equals(schema.getShape())) {
      addViolation(
          "%s of %s has two shapes in this release".formatted(key, streamType),
          ": %s and %s.".formatted(otherShape, schema.getShape()));
    }
  }

  private void checkShapes(LogicManifest logic, List<EventSchema> deployedSchemas) {
    for (EventSchema deployed : deployedSchemas) {
      SchemaKey key = new SchemaKey(logic.getStreamType(), deployed);
      String shape = candidateShapes.get(key);
      if (shape != null && !shape.equals(deployed.getShape())) {
        addViolation(
            "%s of %s has changed its shape".formatted(key, logic.getStreamType()),
            ": expected %s, found %s. Give the new shape a higher schema version."
                .formatted(deployed.getShape(), shape));
      }
    }
  }

  /** Histories and pending timers may hold any input that the deployed logic reads. */
  private void checkTakeover(LogicManifest deployed) {
    Set<SchemaKey> readable =
        listReadableSchemas(
            getLogic(candidate, deployed.getStreamType(), deployed.getLogicVersion()));
    for (SchemaKey key : listReadableSchemas(deployed)) {
      if (!readable.contains(key)) {
        addViolation(
            "%s version %d can no longer read %s"
                .formatted(deployed.getStreamType(), deployed.getLogicVersion(), key),
            ". Keep the event, or add an upcaster.");
      }
    }
  }

  /** The candidate's handler is about to replace {@code deployedEffect} for {@code logic}. */
  private void checkEffect(LogicManifest logic, EffectManifest deployedEffect) {
    String streamType = logic.getStreamType();
    Set<SchemaKey> readable = listReadableSchemas(logic);
    // A version that reads no result of its own release's handler does not schedule the effect.
    boolean scheduled =
        deployedEffect.getResultsCount() == 0
            || deployedEffect.getResultsList().stream()
                .anyMatch(result -> readable.contains(new SchemaKey(streamType, result)));
    if (!scheduled || !deployedEffect.getStreamType().equals(streamType)) {
      return;
    }
    for (EffectManifest effect : candidate.getEffectsList()) {
      if (effect.getName().equals(deployedEffect.getName())) {
        checkShapes(logic, deployedEffect.getRequestsList());
        effect.getResultsList().stream()
            .map(result -> new SchemaKey(streamType, result))
            .filter(result -> !isDeliverable(result, readable, new HashSet<>()))
            .forEach(
                result ->
                    addViolation(
                        "Effect %s can return %s".formatted(effect.getName(), result),
                        ", which %s version %d cannot read. Add a downcaster."
                            .formatted(streamType, logic.getLogicVersion())));
      }
    }
  }

  private boolean isDeliverable(SchemaKey schema, Set<SchemaKey> readable, Set<SchemaKey> visited) {
    return readable.contains(schema)
        || (visited.add(schema)
            && downcastTargets.getOrDefault(schema, Set.of()).stream()
                .anyMatch(target -> isDeliverable(target, readable, visited)));
  }

  private void addViolation(String cause, String detail) {
    violations.putIfAbsent(cause, cause + detail);
  }

  private static Set<SchemaKey> listReadableSchemas(LogicManifest logic) {
    return logic.getEventsList().stream()
        .map(event -> new SchemaKey(logic.getStreamType(), event))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
