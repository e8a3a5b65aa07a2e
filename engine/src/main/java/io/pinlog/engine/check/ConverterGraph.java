package io.pinlog.engine.check;

import com.google.protobuf.ByteString;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.DowncasterManifest;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.UpcasterManifest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private final Map<SchemaKey, List<Edge>> edgesBySource = new HashMap<>();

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

  /** Returns whether {@code schema} leads to one readable event, as a delivered payload must. */
  public boolean canAdmitEvent(SchemaKey schema, Predicate<SchemaKey> isReadable) {
    return hasRoute(schema, isReadable, /* allowsLists= */ false, new HashMap<>());
  }

  /** Returns whether {@code schema} leads to any number of readable events. */
  public boolean canConvertEvent(SchemaKey schema, Predicate<SchemaKey> isReadable) {
    return hasRoute(schema, isReadable, /* allowsLists= */ true, new HashMap<>());
  }

  private boolean hasRoute(
      SchemaKey schema,
      Predicate<SchemaKey> isReadable,
      boolean allowsLists,
      Map<SchemaKey, Boolean> results) {
    if (isReadable.test(schema)) {
      return true;
    }
    Boolean knownResult = results.putIfAbsent(schema, false);
    if (knownResult != null) {
      return knownResult;
    }
    for (Edge edge : edgesBySource.computeIfAbsent(schema, this::findEdges)) {
      boolean isUsable = allowsLists || !edge.returnsList();
      for (SchemaKey target : edge.targets()) {
        isUsable = isUsable && hasRoute(target, isReadable, allowsLists, results);
      }
      if (isUsable) {
        results.put(schema, true);
        return true;
      }
    }
    return false;
  }

  private List<Edge> findEdges(SchemaKey source) {
    return Suppliers.listConverterReleases(deployment, streamType, source.name(), source.version())
        .stream()
        .flatMap(release -> listEdges(manifests.apply(release)).stream())
        .filter(edge -> edge.source().equals(source) && edge.streamType().equals(streamType))
        .toList();
  }
}
