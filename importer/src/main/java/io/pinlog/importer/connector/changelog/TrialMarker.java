package io.pinlog.importer.connector.changelog;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.config.Exemptions;
import io.pinlog.importer.config.ImportMapping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A marker that was computed while the legacy writers ran, in a file beside the log. The log does
 * not show the source's columns and types, so only such a marker tells what the real one can prove
 * before the writers stop for it.
 */
final class TrialMarker {
  private final ImportMapping mapping;
  private final Path path;

  TrialMarker(ImportMapping mapping, ImportMapping.ChangeLog settings) {
    this.mapping = mapping;
    this.path = Path.of(settings.path() + ".trial");
  }

  /**
   * Returns what the cutover must wait for if the file has no marker. Throws if a real marker with
   * its columns would stop the cutover.
   *
   * @param hasCaughtUp the totals cover the whole snapshot, once and without redeliveries
   */
  Optional<String> checkMarker(
      Exemptions exemptions,
      LogFormat format,
      Supplier<Map<Long, Long>> totalsReader,
      boolean hasCaughtUp) {
    LogEvent event;
    try {
      event =
          new EnvelopeDecoder(mapping, format)
              .decodeEvent(new LogFile.Line(0, ByteString.copyFrom(Files.readAllBytes(path))));
    } catch (NoSuchFileException e) {
      return Optional.of(describeRequest());
    } catch (IOException | PinlogException e) {
      // Its program may still be writing the file.
      return Optional.of(describeRequest() + ". That file is unreadable: " + e.getMessage());
    }
    if (!(event instanceof LogEvent.Marker marker)) {
      return Optional.of(describeRequest());
    }
    try {
      MarkerComparison comparison =
          new MarkerComparison(mapping, exemptions, format, marker, totalsReader.get());
      if (hasCaughtUp) {
        comparison.requireLoggedData();
      }
      comparison.requireVerifiable();
      return Optional.empty();
    } catch (PinlogException e) {
      throw e.getCode() != ErrorCode.INVALID_ARGUMENT
          ? e
          : new PinlogException(
              e.getCode(),
              "Keep the legacy writers running. By the trial marker %s, %s"
                  .formatted(path, e.getFailure().getMessage()),
              e);
    }
  }

  private String describeRequest() {
    return "a trial marker: while the legacy writers run, save the line that the SQL of pinlog import marker-sql prints as "
        + path
        + ". Do that only once whatever appends the real marker generates that SQL when the cutover asks, because a marker without the cutover's cutoverId is skipped";
  }
}
