package io.pinlog.cli.stream;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TextTable;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.server.http.ApiJson;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "read", description = "Print a stream's records as they are stored.")
final class ReadCommand extends ClientCommand {
  private static final int MAX_DATA_LENGTH = 100;

  @Parameters(paramLabel = "TYPE/KEY", description = "The stream.")
  private String streamId = "";

  @Option(
      names = "--from",
      paramLabel = "POSITION",
      description = "The first position. Default: 0.")
  private long fromPosition;

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "The maximum record count. Default: 1000. A page also ends at 1 MiB.")
  private int maxRecordCount;

  @Option(
      names = "--upcast",
      description = "Print each input in its current shape: zero or more events for each record.")
  private boolean upcast;

  @Option(
      names = "--archived",
      description = "Read one stream that a retention policy has archived.")
  private boolean archived;

  @Override
  protected void runCommand(PinlogClient client) {
    ReadStreamResponse page =
        Futures.await(
            new StoreClient(client)
                .readStream(
                    ReadStreamRequest.newBuilder()
                        .setStreamId(streamId)
                        .setFromPosition(fromPosition)
                        .setMaxRecordCount(maxRecordCount)
                        .setUpcast(upcast)
                        .setArchived(archived)
                        .build()));
    ObjectNode json = ApiJson.formatRecordPage(page);
    TextTable table =
        new TextTable("POSITION", "EPOCH", "KIND", "TYPE", "SCHEMA", "REQUEST ID", "DATA");
    for (int index = 0; index < page.getRecordsCount(); index++) {
      StreamRecord record = page.getRecords(index);
      for (Payload payload :
          upcast ? page.getUpcast(index).getEventsList() : List.of(record.getPayload())) {
        table.addRow(
            record.getPosition(),
            record.getEpoch(),
            record.getKind(),
            abbreviateText(payload.getType()),
            payload.getSchemaVersion(),
            abbreviateText(record.getRequestId()),
            payload.getData().isValidUtf8()
                ? abbreviateText(payload.getData().toStringUtf8())
                : "(" + payload.getData().size() + " binary bytes)");
      }
    }
    printResult(json, table.toString());
    if (page.hasNext() && !isJson()) {
      printProgress(
          "The stream has %d records. Continue with --from %d."
              .formatted(page.getHead().getNextPosition(), page.getNext()));
    }
  }

  /** Also replaces control characters, which a terminal would interpret. */
  private static String abbreviateText(String text) {
    StringBuilder result = new StringBuilder();
    text.codePoints()
        .limit(MAX_DATA_LENGTH)
        .forEach(
            codePoint ->
                result.appendCodePoint(Character.isISOControl(codePoint) ? ' ' : codePoint));
    return result.length() < text.length() ? result + "..." : result.toString();
  }
}
