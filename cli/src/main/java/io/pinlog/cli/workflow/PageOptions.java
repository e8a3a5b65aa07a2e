package io.pinlog.cli.workflow;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.server.http.ApiJson;
import picocli.CommandLine.Option;

/** The options of a listing that can be continued. */
final class PageOptions {
  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most rows to show. Default: 1000.")
  private int limit = 1000;

  @Option(
      names = "--cursor",
      paramLabel = "CURSOR",
      description = "Continue after the page that printed this cursor. Use the same filters.")
  private String cursorText = "";

  int getLimit() {
    if (limit < 1) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected a positive --limit, found " + limit);
    }
    return limit;
  }

  ByteString parseCursor() {
    try {
      return ApiJson.parseCursor(cursorText);
    } catch (IllegalArgumentException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected the --cursor of an earlier page, found \"%.200s\"".formatted(cursorText),
          e);
    }
  }
}
