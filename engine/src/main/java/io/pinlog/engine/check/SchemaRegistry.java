package io.pinlog.engine.check;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.DowncasterManifest;
import io.pinlog.api.v1.EffectManifest;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.OutputManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.RegisteredSchema;
import io.pinlog.api.v1.ReleaseManifest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The shape of every event that an application has deployed, by stream type, name and schema
 * version. Shapes are never removed, because records outlive their releases. A key has several
 * shapes only if Pinlog 0.1.0 accepted them, or if they are signals for different receivers.
 */
public final class SchemaRegistry {
  private record Key(String streamType, SchemaKey schema, boolean outgoing) {}

  private final Map<Key, Set<EventSchema>> schemasByKey = new LinkedHashMap<>();

  /**
   * Returns the stored shapes and those of the committed deployment. A release that never commits
   * therefore registers nothing, and a state without stored shapes needs no conversion.
   */
  public static SchemaRegistry loadRegistry(
      ApplicationState state, Function<ByteString, ReleaseManifest> manifests) {
    SchemaRegistry registry = new SchemaRegistry();
    state
        .getSchemasList()
        .forEach(
            stored ->
                registry.addSchema(
                    stored.getStreamType(), stored.getSchema(), stored.getOutgoing()));
    Deployments.getReferencedReleases(state.getDeployment())
        .forEach(release -> registry.addRelease(manifests.apply(release)));
    return registry;
  }

  public List<RegisteredSchema> listSchemas() {
    List<RegisteredSchema> registered = new ArrayList<>();
    schemasByKey.forEach(
        (key, schemas) -> {
          for (EventSchema schema : schemas) {
            registered.add(
                RegisteredSchema.newBuilder()
                    .setStreamType(key.streamType())
                    .setSchema(schema)
                    .setOutgoing(key.outgoing())
                    .build());
          }
        });
    return registered;
  }

  /**
   * Describes each shape of {@code release} that contradicts the registry or the release itself.
   */
  public List<String> findConflicts(ReleaseManifest release, List<LogicManifest> foreignLogic) {
    SchemaRegistry candidate = new SchemaRegistry();
    candidate.addRelease(release);
    Set<EventSchema> receivedSchemas =
        Stream.concat(release.getLogicList().stream(), foreignLogic.stream())
            .flatMap(
                receiver ->
                    receiver.getEventsList().stream()
                        .filter(event -> canSendSignal(release, event, receiver.getStreamType())))
            .collect(Collectors.toSet());
    List<String> conflicts = new ArrayList<>();
    candidate.schemasByKey.forEach(
        (key, schemas) -> {
          Set<EventSchema> registered = schemasByKey.getOrDefault(key, Set.of());
          // A sender may always adopt the shape that its receiver reads.
          List<String> newShapes =
              schemas.stream()
                  .filter(
                      schema ->
                          !registered.contains(schema)
                              && !(key.outgoing() && receivedSchemas.contains(schema)))
                  .map(EventSchema::getShape)
                  .toList();
          String subject =
              "%s%s of %s"
                  .formatted(
                      key.outgoing() ? "The outgoing signal " : "", key.schema(), key.streamType());
          if (!newShapes.isEmpty() && !registered.isEmpty()) {
            conflicts.add(
                "%s has changed its shape: expected %s, found %s. Give the new shape a higher schema version."
                    .formatted(
                        subject,
                        List.copyOf(registered).get(registered.size() - 1).getShape(),
                        newShapes.get(0)));
          } else if (newShapes.size() > 1 && !key.outgoing()) {
            conflicts.add(
                "%s has two shapes in this release: %s and %s. Give one of them another @Schema name or version."
                    .formatted(subject, newShapes.get(0), newShapes.get(1)));
          }
        });
    return conflicts;
  }

  private static boolean canSendSignal(
      ReleaseManifest release, EventSchema signal, String receiverType) {
    return release.getLogicList().stream()
        .flatMap(logic -> logic.getOutputsList().stream())
        .anyMatch(
            output ->
                output.getKind() == DecisionKind.SEND_SIGNAL
                    && output.getSchema().equals(signal)
                    && (output.getTarget().isEmpty() || output.getTarget().equals(receiverType)));
  }

  public void addRelease(ReleaseManifest release) {
    for (LogicManifest logic : release.getLogicList()) {
      String streamType = logic.getStreamType();
      addSchemas(streamType, logic.getEventsList());
      for (DowncasterManifest downcaster : logic.getDowncastersList()) {
        addSchemas(streamType, List.of(downcaster.getSource(), downcaster.getTarget()));
      }
      for (OutputManifest output : logic.getOutputsList()) {
        addSchema(streamType, output.getSchema(), output.getKind() == DecisionKind.SEND_SIGNAL);
      }
    }
    for (EffectManifest effect : release.getEffectsList()) {
      addSchemas(effect.getStreamType(), effect.getRequestsList());
      addSchemas(effect.getStreamType(), effect.getResultsList());
    }
    for (ProjectorManifest projector : release.getProjectorsList()) {
      addSchemas(projector.getProjection().getStreamType(), projector.getEventsList());
    }
  }

  private void addSchemas(String streamType, List<EventSchema> schemas) {
    schemas.forEach(schema -> addSchema(streamType, schema, /* outgoing= */ false));
  }

  private void addSchema(String streamType, EventSchema schema, boolean outgoing) {
    schemasByKey
        .computeIfAbsent(
            new Key(streamType, new SchemaKey(schema), outgoing), unused -> new LinkedHashSet<>())
        .add(schema);
  }
}
