package io.pinlog.importer.connector.changelog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.fuzz.FuzzTarget;
import io.pinlog.fuzz.Seeds;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.LegacyPayloads;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The row image of an accepted change has exactly the values in the log. */
public final class EnvelopeTarget implements FuzzTarget {
  private static final ImportMapping MAPPING =
      new ImportMapping(
          "fuzz",
          "claim/legacy:",
          new ImportMapping.ChangeLog("", null, true, Map.of("claims", List.of("id"))),
          List.of(new ImportMapping.Table("claims", List.of("id"))));

  @Override
  public List<byte[]> createSeeds() throws IOException {
    return Seeds.readLines("change-log.jsonl");
  }

  @Override
  public boolean checkInput(byte[] input) throws IOException {
    boolean accepted = checkFormat(input, LogFormat.THIRD_LEVEL);
    return checkFormat(input, new LogFormat(true, true, Map.of())) || accepted;
  }

  private static boolean checkFormat(byte[] input, LogFormat format) throws IOException {
    LogEvent event;
    try {
      event =
          new EnvelopeDecoder(MAPPING, format)
              .decodeEvent(new LogFile.Line(0, ByteString.copyFrom(input)));
    } catch (PinlogException e) {
      assertThat(e.getCode()).isIn(ErrorCode.INVALID_ARGUMENT, ErrorCode.IMPORT_GAP);
      return false;
    }
    // Only the before image has no placeholders for the decoder to replace. A schema decodes
    // decimals.
    if (!LegacyPayloads.EXACT_READER.readTree(input).has("schema")
        && event instanceof LogEvent.Change logged
        && logged.change().before() != null) {
      assertThat(LegacyPayloads.EXACT_READER.readTree(input).findValues("before"))
          .contains(
              LegacyPayloads.EXACT_READER.readTree(logged.change().before().json().toByteArray()));
    }
    return true;
  }
}
