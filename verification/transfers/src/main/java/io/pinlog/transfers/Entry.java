package io.pinlog.transfers;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;

/** A change of a balance, independent of the schema version that carried it. */
record Entry(String id, long cents, boolean byCard) {
  private static final Set<String> EVENT_NAMES = Set.of("Credit", "Repayment", "Refund", "Debit");
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /**
   * Resolves its deserializer now. Later it would take a lock that concurrent simulations share.
   */
  private static final ObjectReader READER = MAPPER.readerFor(JsonNode.class);

  static boolean isEntry(Payload payload) {
    return EVENT_NAMES.contains(payload.getType());
  }

  static Entry decodePayload(Payload payload) {
    JsonNode json = parseJson(payload.getData());
    long cents =
        switch (payload.getSchemaVersion()) {
          case 1 -> json.required("cents").asLong();
          case 2 -> json.required("mills").asLong() / 10;
          default -> json.required("tens").asLong() * 10 + json.required("ones").asLong();
        };
    return new Entry(
        json.required("id").asText(), cents, json.path("channel").asText().equals("card"));
  }

  static Payload createCredit(String id, long cents, int schemaVersion) {
    return createPayload(
        "Credit",
        schemaVersion,
        switch (schemaVersion) {
          case 1 -> ImmutableMap.of("id", id, "cents", cents);
          case 2 -> ImmutableMap.of("id", id, "mills", cents * 10, "channel", "card");
          default ->
              ImmutableMap.of("id", id, "tens", cents / 10, "ones", cents % 10, "channel", "card");
        });
  }

  static Payload createPayload(String type, int schemaVersion, ImmutableMap<String, ?> fields) {
    return Payload.newBuilder()
        .setType(type)
        .setSchemaVersion(schemaVersion)
        .setData(ByteString.copyFromUtf8(MAPPER.valueToTree(fields).toString()))
        .build();
  }

  static JsonNode parseJson(ByteString json) {
    try {
      return READER.readValue(json.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
