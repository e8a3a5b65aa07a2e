package io.pinlog.cli.workflow;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.StreamHead;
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

@Command(name = "list", description = "List workflows, in slot order.")
final class ListCommand extends ClientCommand {
  @Mixin private WorkflowFilter filter = new WorkflowFilter();
  @Mixin private PageOptions paging = new PageOptions();

  @Override
  protected void runCommand(PinlogClient client) {
    int limit = paging.getLimit();
    StreamPager pager = new StreamPager(client, Futures::await);
    List<StreamHead> heads = new ArrayList<>();
    ByteString cursor = paging.parseCursor();
    ListStreamsRequest.Builder request = filter.createRequest(client);
    do {
      ListStreamsResponse page =
          pager.readPage(request.setCursor(cursor).build(), limit - heads.size());
      page.getHeadsList().stream().filter(filter::matchesWorkflow).forEach(heads::add);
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

  record Listing(JsonNode workflows, boolean truncated, @Nullable String cursor) {}
}
