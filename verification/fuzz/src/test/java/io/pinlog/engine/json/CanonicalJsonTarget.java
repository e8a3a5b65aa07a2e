package io.pinlog.engine.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.fuzz.FuzzTarget;
import io.pinlog.fuzz.Seeds;
import io.pinlog.sdk.JsonValue;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * A decoded value of any supported type has a canonical encoding that decodes to an equal value.
 */
public final class CanonicalJsonTarget implements FuzzTarget {
  enum Priority {
    LOW,
    HIGH
  }

  sealed interface Tree {}

  record Leaf(String text) implements Tree {}

  record Branch(List<Tree> children) implements Tree {}

  record Numbers(
      byte int8,
      short int16,
      int int32,
      long int64,
      float float32,
      double float64,
      BigInteger integer,
      Set<BigDecimal> decimals) {}

  record Times(
      Instant instant,
      Duration duration,
      Period period,
      LocalDate date,
      LocalTime time,
      LocalDateTime local,
      Set<OffsetDateTime> offsets) {}

  record Sample(
      Optional<Numbers> numbers,
      Optional<Times> times,
      Optional<Tree> tree,
      Optional<Map<UUID, Priority>> priorities,
      Optional<Map<Double, Boolean>> flags,
      Optional<List<JsonValue>> values) {}

  private final Codec codec = new Codecs().getEventCodec(Sample.class).codec();

  @Override
  public List<byte[]> createSeeds() throws IOException {
    return Seeds.readLines("values.jsonl");
  }

  @Override
  public boolean checkInput(byte[] input) {
    Object value;
    try {
      value = codec.decodeJson(ByteString.copyFrom(input));
    } catch (JsonException e) {
      return false;
    }
    ByteString canonical = codec.encodeJson(value);
    Object restored = codec.decodeJson(canonical);
    assertThat(restored).isEqualTo(value);
    assertThat(codec.encodeJson(restored)).isEqualTo(canonical);
    return true;
  }
}
