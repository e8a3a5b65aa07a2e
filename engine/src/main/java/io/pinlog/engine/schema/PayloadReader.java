package io.pinlog.engine.schema;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.Payload;
import io.pinlog.engine.json.Codecs;
import io.pinlog.engine.json.PayloadCodec;
import io.pinlog.engine.loading.UserCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The one upcasting path: decodes a payload, and upcasts it until every result is an instance of a
 * target class. Logic, migrated states, history reads, effects and projections all use it.
 */
public final class PayloadReader {
  private record SchemaKey(String name, int version) {}

  private final Map<SchemaKey, PayloadCodec> codecsBySchema = new HashMap<>();
  // The current schema version of each name, which most payloads have.
  private final Map<String, PayloadCodec> codecsByName = new HashMap<>();
  private final Set<Class<?>> readableClasses = new HashSet<>();
  private final Map<Class<?>, Converter> upcastersBySource = new HashMap<>();

  /**
   * Uses each upcaster whose results lead to {@code targets}. An upcaster is added only once all
   * its result types are readable, so every chain terminates.
   */
  public PayloadReader(
      Codecs codecs,
      List<PayloadCodec> targets,
      List<Converter> upcasters,
      Function<Class<?>, PayloadCodec> sourceCodecs) {
    targets.forEach(this::addCodec);
    int previousCount = 0;
    while (previousCount < readableClasses.size()) {
      previousCount = readableClasses.size();
      for (Converter upcaster : upcasters) {
        if (!canReadClass(upcaster.getSourceClass()) && canReadResults(codecs, upcaster)) {
          addCodec(sourceCodecs.apply(upcaster.getSourceClass()));
          upcastersBySource.put(upcaster.getSourceClass(), upcaster);
        }
      }
    }
    Set<Class<?>> sources = new HashSet<>();
    for (Converter upcaster : upcasters) {
      UserCode.checkDeclaration(
          sources.add(upcaster.getSourceClass()),
          "expected one upcaster of " + upcaster.getSourceClass().getName() + ", found several");
    }
  }

  private boolean canReadResults(Codecs codecs, Converter upcaster) {
    Class<?> element = upcaster.getResultClass(codecs);
    return canReadClass(element)
        || readableClasses.containsAll(Codecs.listConcreteClasses(element));
  }

  private void addCodec(PayloadCodec codec) {
    PayloadCodec previous = codecsBySchema.put(new SchemaKey(codec.name(), codec.version()), codec);
    if (previous != null && previous.type() != codec.type()) {
      throw new PinlogException(
          ErrorCode.RELEASE_REFUSED,
          "%s and %s both declare %s with schema version %s"
              .formatted(
                  previous.type().getName(),
                  codec.type().getName(),
                  codec.name(),
                  codec.version()));
    }
    readableClasses.add(codec.type());
    codecsByName.putIfAbsent(codec.name(), codec);
  }

  public boolean canReadClass(Class<?> type) {
    return readableClasses.contains(type);
  }

  public @Nullable PayloadCodec findCodec(String name, int version) {
    PayloadCodec codec = codecsByName.get(name);
    return codec == null || codec.version() == version
        ? codec
        : codecsBySchema.get(new SchemaKey(name, version));
  }

  public boolean canReadPayload(Payload payload) {
    return findCodec(payload.getType(), payload.getSchemaVersion()) != null;
  }

  public boolean needsUpcasting(Payload payload) {
    return upcastersBySource.containsKey(getCodec(payload).type());
  }

  /** Throws {@code UNKNOWN_VERSION} if the name or the schema version is unknown. */
  public PayloadCodec getCodec(Payload payload) {
    PayloadCodec codec = findCodec(payload.getType(), payload.getSchemaVersion());
    if (codec != null) {
      return codec;
    }
    List<Integer> versions =
        codecsBySchema.keySet().stream()
            .filter(key -> key.name().equals(payload.getType()))
            .map(SchemaKey::version)
            .sorted()
            .toList();
    throw new PinlogException(
        ErrorCode.UNKNOWN_VERSION,
        versions.isEmpty()
            ? "expected an event type in %s, found \"%.200s\""
                .formatted(
                    codecsBySchema.keySet().stream()
                        .map(SchemaKey::name)
                        .distinct()
                        .sorted()
                        .toList(),
                    payload.getType())
            : "expected %s with a schema version in %s, found %s"
                .formatted(payload.getType(), versions, payload.getSchemaVersion()));
  }

  public List<Object> readPayload(Payload payload) throws ReflectiveOperationException {
    List<Object> results = new ArrayList<>(1);
    readPayload(getCodec(payload), payload, results);
    return results;
  }

  /** Adds the events of {@code payload} to {@code results}. */
  public void readPayload(PayloadCodec codec, Payload payload, List<Object> results)
      throws ReflectiveOperationException {
    upcastValue(codec.decodePayload(payload), results);
  }

  private void upcastValue(Object value, List<Object> results) throws ReflectiveOperationException {
    Converter upcaster = upcastersBySource.get(value.getClass());
    if (upcaster == null) {
      results.add(value);
      return;
    }
    Object converted = upcaster.convertValue(value);
    for (Object element : converted instanceof List<?> list ? list : List.of(converted)) {
      upcastValue(requireNonNull(element, "An upcaster returned a null element"), results);
    }
  }

  public List<PayloadCodec> listCodecs() {
    return codecsBySchema.values().stream()
        .sorted(Comparator.comparing(PayloadCodec::name).thenComparingInt(PayloadCodec::version))
        .toList();
  }

  public List<EventSchema> describeSchemas() {
    return listCodecs().stream().map(PayloadCodec::describeSchema).toList();
  }
}
