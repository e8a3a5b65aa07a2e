package io.pinlog.engine.schema;

import com.fasterxml.jackson.databind.JavaType;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.UpcasterManifest;
import io.pinlog.engine.json.Codecs;
import io.pinlog.engine.json.PayloadCodec;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Describes upcasters for a release's manifest. */
public final class Manifests {
  private Manifests() {}

  /** Describes those of {@code upcasters} that lead to the events of {@code reader}. */
  public static List<UpcasterManifest> describeUpcasters(
      Codecs codecs, List<Converter> upcasters, PayloadReader reader) {
    List<UpcasterManifest> manifests = new ArrayList<>();
    for (Converter upcaster : upcasters) {
      if (reader.canReadClass(upcaster.getSourceClass())) {
        UpcasterManifest.Builder manifest =
            UpcasterManifest.newBuilder()
                .setSource(describeName(codecs, upcaster.getSourceClass()))
                .setReturnsList(upcaster.method().getReturnType() == List.class);
        listResultClasses(codecs, upcaster)
            .forEach(result -> manifest.addTargets(describeName(codecs, result)));
        manifests.add(manifest.build());
      }
    }
    return manifests;
  }

  /** Describes the events of {@code eventType}, and those that {@code upcasters} turn into them. */
  public static List<EventSchema> describeSources(
      Codecs codecs, JavaType eventType, List<Converter> upcasters) {
    Set<Class<?>> classes =
        new LinkedHashSet<>(Codecs.listConcreteClasses(eventType.getRawClass()));
    int previousCount = 0;
    while (previousCount < classes.size()) {
      previousCount = classes.size();
      for (Converter upcaster : upcasters) {
        if (listResultClasses(codecs, upcaster).stream().anyMatch(classes::contains)) {
          classes.add(upcaster.getSourceClass());
        }
      }
    }
    return classes.stream().map(type -> codecs.getEventCodec(type).describeSchema()).toList();
  }

  private static List<Class<?>> listResultClasses(Codecs codecs, Converter upcaster) {
    return Codecs.listConcreteClasses(upcaster.getResultClass(codecs));
  }

  private static EventSchema describeName(Codecs codecs, Class<?> type) {
    PayloadCodec codec = codecs.getEventCodec(type);
    return EventSchema.newBuilder().setType(codec.name()).setSchemaVersion(codec.version()).build();
  }
}
