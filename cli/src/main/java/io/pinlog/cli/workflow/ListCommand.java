package io.pinlog.cli.workflow;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TextTable;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StreamPager;
import io.pinlog.server.http.ApiJson;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "list", description = "List workflows, in slot order.")
final class ListCommand extends ClientCommand {
  private enum Status {
    OPEN,
    PARKED,
    COMPLETED,
    CANCELLED
  }

  @Option(names = "--type", paramLabel = "TYPE", description = "Only this workflow type.")
  private String streamType = "";

  @Option(
      names = "--status",
      paramLabel = "STATUS",
      description = "Only this status: ${COMPLETION-CANDIDATES}.")
  private @Nullable Status status;

  @Option(
      names = "--logic-version",
      paramLabel = "N",
      split = ",",
      description = "Only these logic versions.")
  private List<Integer> logicVersions = new ArrayList<>();

  @Mixin private PageOptions paging = new PageOptions();

  @Override
  protected void runCommand(PinlogClient client) {
    int limit = paging.getLimit();
    StreamPager pager = new StreamPager(client, Futures::await);
    List<StreamHead> heads = new ArrayList<>();
    ByteString cursor = paging.parseCursor();
    do {
      ListStreamsResponse page =
          pager.readPage(createFilter().setCursor(cursor).build(), limit - heads.size());
      page.getHeadsList().stream().filter(this::matchesWorkflow).forEach(heads::add);
      cursor = page.getCursor();
    } while (!cursor.isEmpty() && heads.size() < limit);
    boolean truncated = !cursor.isEmpty();
    String nextCursor = truncated ? ApiJson.formatCursor(cursor) : null;
    TextTable table =
        new TextTable("WORKFLOW", "STATUS", "POSITION", "LOGIC", "SCHEMA", "PARKING REASON");
    for (StreamHead head : heads) {
      table.addRow(
          head.getStreamId(),
          ApiJson.formatStatus(head),
          head.getNextPosition() - 1,
          head.getPin().getLogicVersion(),
          head.getPin().getSchemaVersion(),
          head.getParking().getReason());
    }
    printResult(
        new Listing(ApiJson.formatList(heads, ApiJson::formatHead), truncated, nextCursor),
        table.toString());
    if (truncated) {
      printProgress("More workflows may match. Continue with --cursor " + nextCursor);
    }
  }

  private ListStreamsRequest.Builder createFilter() {
    var filter =
        ListStreamsRequest.newBuilder()
            .setStreamType(streamType)
            .addAllLogicVersions(logicVersions);
    if (status == Status.PARKED) {
      filter.setParkedOnly(true);
    } else if (status != null) {
      filter.addStatuses(StreamStatus.valueOf("STREAM_" + status.name()));
    }
    return filter;
  }

  /** A stream that is used without the workflow SDK has no engine version. */
  private boolean matchesWorkflow(StreamHead head) {
    return head.getPin().getEngineVersion() != 0
        && (status == null || ApiJson.formatStatus(head).equals(status.name()));
  }

  record Listing(JsonNode workflows, boolean truncated, @Nullable String cursor) {}
}
