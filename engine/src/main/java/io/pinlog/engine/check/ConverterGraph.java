package io.pinlog.engine.check;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.DowncasterManifest;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.UpcasterManifest;
import io.pinlog.engine.schema.ConversionRoutes;
import io.pinlog.engine.schema.ConversionRoutes.Access;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Predicts from manifests which conversions a generation can run. Not thread-safe. */
public final class ConverterGraph {
  /** An upcaster or downcaster. Each of its results has one of the schemas in {@code targets}. */
  public record Edge(
      String streamType, SchemaKey source, Set<SchemaKey> targets, boolean returnsList) {}

  private final Deployment deployment;
  private final String streamType;
  private final Function<ByteString, ReleaseManifest> manifests;

  public ConverterGraph(
      Deployment deployment, String streamType, Function<ByteString, ReleaseManifest> manifests) {
    this.deployment = deployment;
    this.streamType = streamType;
    this.manifests = manifests;
  }

  public static List<Edge> listEdges(ReleaseManifest release) {
    return List.copyOf(listFingerprints(release).keySet());
  }

  /** Returns the fingerprint of the first converter of each edge. */
  public static Map<Edge, ByteString> listFingerprints(ReleaseManifest release) {
    Map<Edge, ByteString> edges = new LinkedHashMap<>();
    for (LogicManifest logic : release.getLogicList()) {
      for (DowncasterManifest downcaster : logic.getDowncastersList()) {
        edges.putIfAbsent(
            new Edge(
                logic.getStreamType(),
                new SchemaKey(downcaster.getSource()),
                Set.of(new SchemaKey(downcaster.getTarget())),
                false),
            downcaster.getFingerprint());
      }
      for (UpcasterManifest upcaster : logic.getUpcastersList()) {
        edges.putIfAbsent(
            new Edge(
                logic.getStreamType(),
                new SchemaKey(upcaster.getSource()),
                SchemaKey.collectKeys(upcaster.getTargetsList()),
                upcaster.getReturnsList()),
            upcaster.getFingerprint());
      }
    }
    return edges;
  }

  /** Returns whether {@code schema} converts to events that each of {@code readers} reads. */
  public boolean canAdmitEvent(SchemaKey schema, List<LogicManifest> readers) {
    return createLogicRoutes(readers).hasRoute(schema.createPayload());
  }

  /** Finds the result of a downcaster from {@code schema} that {@code reader} would upcast. */
  Optional<SchemaKey> findForbiddenTarget(SchemaKey schema, LogicManifest reader) {
    return createLogicRoutes(List.of(reader))
        .findForbiddenTarget(schema.createPayload())
        .map(SchemaKey::new);
  }

  /** Returns whether {@code schema} converts to events that {@code projector} reads or ignores. */
  public boolean canProjectEvent(SchemaKey schema, ProjectorManifest projector) {
    Function<Payload, Access> receiver =
        event ->
            !ConversionRoutes.containsSchema(projector.getEventsList(), event)
                ? Access.NONE
                : ConversionRoutes.containsSchema(projector.getUpcastEventsList(), event)
                    ? Access.UPCAST
                    : Access.DIRECT;
    ConversionRoutes.Lookup lookup =
        new ConversionRoutes.Lookup() {
          @Override
          public Optional<ReleaseManifest> findRelease(boolean isUpcaster, Payload source) {
            return ConverterGraph.this.findRelease(isUpcaster, source);
          }

          @Override
          public List<Payload> listUnavailableTargets(Payload source) {
            return new Bindings(deployment, manifests)
                .listUnavailableTargets(streamType, new SchemaKey(source));
          }
        };
    ConversionRoutes routes =
        new ConversionRoutes(streamType, lookup, receiver, /* allowsLists= */ true);
    Predicate<String> isConsumed =
        name -> projector.getEventsList().stream().anyMatch(event -> event.getType().equals(name));
    return routes.hasRoute(
        schema.createPayload(), event -> !routes.mayConvertTo(event, isConsumed));
  }

  private ConversionRoutes createLogicRoutes(List<LogicManifest> readers) {
    boolean isFourthLevel = deployment.hasBindingTable();
    return new ConversionRoutes(
        streamType,
        this::findRelease,
        ConversionRoutes.describeLogic(readers, isFourthLevel),
        /* allowsLists= */ isFourthLevel);
  }

  private Optional<ReleaseManifest> findRelease(boolean isUpcaster, Payload schema) {
    return new Bindings(deployment, manifests)
        .findConverter(isUpcaster, streamType, new SchemaKey(schema))
        .map(manifests);
  }
}
