package io.pinlog.cli;

import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A UTF-8 file with one stream ID on each line. */
public final class StreamIdFile {
  public static final String OPTION_DESCRIPTION =
      "A file with one TYPE/KEY on each line, or - for standard input.";

  private StreamIdFile() {}

  /** Returns the distinct IDs, of which there is at least one. Ignores blank lines. */
  public static List<String> readStreamIds(PinlogClient client, Path file) throws IOException {
    byte[] bytes =
        file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file);
    List<String> lines =
        TextFiles.decodeText(file, bytes).lines().map(String::stripLeading).toList();
    Set<String> streamIds = new LinkedHashSet<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      try {
        if (!line.isEmpty()) {
          streamIds.add(resolveLine(new StoreClient(client), line));
        }
      } catch (PinlogException e) {
        throw new PinlogException(
            e.getCode(), "%s, line %d: %s".formatted(file, index + 1, e.getMessage()), e);
      }
    }
    if (streamIds.isEmpty()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, file + ": expected a stream ID, found none");
    }
    return List.copyOf(streamIds);
  }

  /** A key may end with whitespace, so the existing streams decide whether that is padding. */
  private static String resolveLine(StoreClient store, String line) {
    String stripped = line.stripTrailing();
    if (stripped.equals(line) || !hasStream(store, line)) {
      StreamIds.validateStreamId(stripped);
      return stripped;
    }
    if (hasStream(store, stripped)) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "expected one stream, found both \"%s\" and \"%s\"; remove the trailing whitespace, or pass that ID as an argument"
              .formatted(stripped, line));
    }
    return line;
  }

  private static boolean hasStream(StoreClient store, String streamId) {
    try {
      StreamIds.validateStreamId(streamId);
      return Futures.await(store.loadHead(streamId)).getHead().getNextPosition() > 0;
    } catch (PinlogException e) {
      return switch (e.getCode()) {
        case STREAM_DELETED -> true;
        case INVALID_ARGUMENT, LIMIT_EXCEEDED, NOT_FOUND -> false;
        default -> throw e;
      };
    }
  }
}
