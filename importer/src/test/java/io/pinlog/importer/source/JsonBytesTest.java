package io.pinlog.importer.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class JsonBytesTest {
  @Test
  void imagesAndFingerprintsUseJacksonsText() throws IOException {
    ObjectNode row =
        (ObjectNode)
            LegacyPayloads.EXACT_READER.readTree(
                "{\"a\":-1,\"b\":1.50E+30,\"c\":{\"\\n\":[true,null],\"x\":{},\"y\":null},\"d\":false}");
    row.put(
        "e",
        new String(
            IntStream.concat(IntStream.range(0, 0x2100), IntStream.of(0x1F69A)).toArray(),
            0,
            0x2101));
    assertThat(JsonBytes.encodeJson(row).toStringUtf8()).isEqualTo(row.toString());
    assertThat(RowSet.computeFingerprint("claims", row))
        .isEqualTo(RowSet.computeFingerprint("claims" + List.copyOf(row.properties())));
  }
}
