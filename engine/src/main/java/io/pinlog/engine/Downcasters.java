package io.pinlog.engine;

import io.pinlog.api.v1.DowncasterManifest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.json.Codecs;
import io.pinlog.engine.json.PayloadCodec;
import io.pinlog.sdk.Downcaster;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The downcasters of one logic version. */
final class Downcasters {
  private record Edge(PayloadCodec source, PayloadCodec target, Converter converter) {}

  private final Map<Class<?>, Edge> edgesBySource = new LinkedHashMap<>();

  Downcasters(Codecs codecs, List<Class<?>> converterClasses) {
    for (Converter converter : Converter.findConverters(converterClasses, Downcaster.class)) {
      Class<?> source = converter.getSourceClass();
      Edge edge =
          new Edge(
              codecs.getEventCodec(source),
              codecs.getEventCodec(converter.method().getReturnType()),
              converter);
      UserCode.checkDeclaration(
          edgesBySource.put(source, edge) == null,
          "expected one downcaster of " + source.getName() + ", found several");
    }
  }

  /** Follows the chain from the input's payload to the first shape that {@code target} reads. */
  Optional<Payload> downcastPayload(StreamRecord input, WorkflowDefinition target) {
    List<Edge> chain = new ArrayList<>();
    Edge edge =
        edgesBySource.values().stream()
            .filter(candidate -> candidate.source().matchesPayload(input.getPayload()))
            .findFirst()
            .orElse(null);
    while (edge != null && !chain.contains(edge)) {
      chain.add(edge);
      if (target.getEventReader().findCodec(edge.target().name(), edge.target().version())
          != null) {
        if (input.getKind() == RecordKind.SIGNAL) {
          WorkflowDefinition.checkSignalClass(chain.get(0).source().type());
        }
        return Optional.of(UserCode.callLogic(() -> applyChain(chain, input.getPayload())));
      }
      edge = edgesBySource.get(edge.target().type());
    }
    return Optional.empty();
  }

  private static Payload applyChain(List<Edge> chain, Payload payload)
      throws ReflectiveOperationException {
    Object event = chain.get(0).source().decodePayload(payload);
    for (Edge edge : chain) {
      event = edge.converter().convertValue(event);
    }
    return chain.get(chain.size() - 1).target().encodePayload(event);
  }

  List<Class<?>> listSourceClasses() {
    return List.copyOf(edgesBySource.keySet());
  }

  List<DowncasterManifest> createManifests() {
    return edgesBySource.values().stream()
        .map(
            edge ->
                DowncasterManifest.newBuilder()
                    .setSource(edge.source().describeSchema())
                    .setTarget(edge.target().describeSchema())
                    .build())
        .toList();
  }
}
