package io.pinlog.engine.json;

import io.pinlog.sdk.JsonValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates values of a type, for probing a field whose own value has nothing to alter. It calls no
 * user code, so a constructor may refuse a sample.
 */
final class SampleValues {
  /** The number of nested containers and objects in a sample. */
  static final int MAX_DEPTH = 4;

  private static final List<JsonValue> SCALARS =
      Stream.concat(
              Stream.of(JsonValue.of(1), JsonValue.of(2), JsonValue.of(true), JsonValue.of(false)),
              Stream.of("1", "2").map(JsonValue::of))
          .toList();

  /** For the types that admit none of {@link #SCALARS}. */
  private static final List<String> FORMATTED_TEXTS =
      List.of(
          "2001-01-01T01:01:01Z",
          "2001-01-01",
          "2001-01-01T01:01:01",
          "01:01:01",
          "P1D",
          "00000000-0000-0000-0000-000000000001",
          "AQ==");

  private SampleValues() {}

  /** Returns distinct values in the shape of {@code codec}, with canonical scalars. */
  static List<JsonValue> listSamples(@Nullable Codec codec) {
    return listSamples(codec, MAX_DEPTH);
  }

  private static List<JsonValue> listSamples(@Nullable Codec codec, int maxDepth) {
    if (codec == null || maxDepth == 0) {
      return List.of();
    }
    List<JsonValue> samples = new ArrayList<>(listScalars(codec));
    samples.addAll(codec.listSampleVariants());
    JsonValue sample = codec.createSampleJson(maxDepth);
    samples.add(sample);
    for (JsonValue element : listSamples(codec.findChild(""), maxDepth - 1)) {
      if (codec.isMap()) {
        sample.asMap().keySet().forEach(key -> samples.add(JsonValue.of(Map.of(key, element))));
      } else {
        samples.add(JsonValue.of(List.of(element)));
      }
    }
    return samples.stream().filter(value -> !value.isNull()).distinct().toList();
  }

  /** Returns the scalar samples that {@code codec} admits. */
  static List<JsonValue> listScalars(Codec codec) {
    List<JsonValue> samples =
        convertCandidates(
            codec,
            Stream.concat(SCALARS.stream(), codec.listOtherTexts("").stream().map(JsonValue::of)));
    return samples.isEmpty()
        ? convertCandidates(codec, FORMATTED_TEXTS.stream().map(JsonValue::of))
        : samples;
  }

  private static List<JsonValue> convertCandidates(Codec codec, Stream<JsonValue> candidates) {
    return candidates.flatMap(candidate -> convertCandidate(codec, candidate)).toList();
  }

  private static Stream<JsonValue> convertCandidate(Codec codec, JsonValue candidate) {
    try {
      Object value = codec.decodeJson(JsonValueCodec.INSTANCE.encodeJson(candidate));
      return Stream.of(JsonValueCodec.parseJson(codec.encodeJson(value)));
    } catch (JsonException e) {
      return Stream.empty();
    }
  }
}
