package io.pinlog.engine.schema;

import io.pinlog.api.v1.DowncasterManifest;
import io.pinlog.api.v1.Payload;
import io.pinlog.engine.json.Codecs;
import io.pinlog.engine.json.PayloadCodec;
import io.pinlog.engine.loading.UserCode;
import io.pinlog.sdk.Downcaster;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The downcasters of one logic version. */
public final class Downcasters {
  private record Edge(PayloadCodec source, PayloadCodec target, Converter converter) {}

  private final Map<Class<?>, Edge> edgesBySource = new LinkedHashMap<>();

  public Downcasters(Codecs codecs, List<Class<?>> converterClasses) {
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

  /** Finds the downcaster from the schema of {@code payload}. */
  public Optional<Converter> findConverter(Payload payload) {
    return edgesBySource.values().stream()
        .filter(edge -> edge.source().matchesPayload(payload))
        .map(Edge::converter)
        .findFirst();
  }

  public List<Class<?>> listSourceClasses() {
    return List.copyOf(edgesBySource.keySet());
  }

  public List<DowncasterManifest> createManifests() {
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
