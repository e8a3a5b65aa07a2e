package io.pinlog.cli.workflow;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.SearchRequest;
import io.pinlog.api.v1.SearchResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TextTable;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.SearchClient;
import io.pinlog.client.StreamPager;
import io.pinlog.server.http.ApiJson;
import io.pinlog.server.http.SearchJson;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "list", description = "List workflows in slot order, or search them with --where.")
final class ListCommand extends ClientCommand {
  @Mixin private WorkflowFilter filter = new WorkflowFilter();
  @Mixin private PageOptions paging = new PageOptions();

  @Option(
      names = "--where",
      paramLabel = "EXPRESSION",
      description = "Search an index of --type, as in \"customer = 'X' AND cents > 100\".")
  private @Nullable String expression;

  @Option(names = "--count", description = "With --where: print the number of matches.")
  private boolean count;

  @Option(
      names = "--allow-incomplete",
      description =
          "With --where: do not fail for workflows whose query result could not be indexed.")
  private boolean allowIncomplete;

  @Override
  protected void runCommand(PinlogClient client) {
    if (expression != null) {
      searchWorkflows(client, expression);
      return;
    } else if (count || allowIncomplete) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected --where with " + (count ? "--count" : "--allow-incomplete"));
    }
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
    printResult(
        new Listing(ApiJson.formatList(heads, ApiJson::formatHead), truncated, nextCursor),
        formatHeads(heads));
    if (truncated) {
      printProgress("More workflows may match. Continue with --cursor " + nextCursor);
    }
  }

  /** A person at a command line expects the changes that they have just made. */
  private void searchWorkflows(PinlogClient client, String where) {
    SearchClient search = new SearchClient(client);
    SearchRequest.Builder request =
        SearchJson.createRequest(filter.createRequest(client).build(), where)
            .setCount(count)
            .setAllowIncomplete(allowIncomplete)
            .setConsistent(true);
    SearchResponse.Builder result = SearchResponse.newBuilder().setCursor(paging.parseCursor());
    do {
      request
          .setCursor(result.getCursor())
          .setMaxStreamCount(paging.getLimit() - result.getHeadsCount());
      SearchResponse page = search.searchWorkflows(request.build());
      result.mergeFrom(page).setCursor(page.getCursor());
      request.setConsistent(false);
    } while (!result.getCursor().isEmpty() && result.getHeadsCount() < paging.getLimit());
    boolean truncated = !result.getCursor().isEmpty();
    printResult(
        SearchJson.formatPage(result.build()).put("truncated", truncated),
        count ? String.valueOf(result.getCount()) : formatHeads(result.getHeadsList()));
    result
        .getMissingCountsMap()
        .forEach(
            (field, missingCount) -> {
              if (missingCount > 0) {
                printProgress("%,d workflows have no value for %s".formatted(missingCount, field));
              }
            });
    if (result.getIncomplete()) {
      printProgress("The result is incomplete: some workflows could not be indexed");
    }
    if (truncated) {
      printProgress(
          "More workflows may match. Continue with --cursor "
              + ApiJson.formatCursor(result.getCursor()));
    }
  }

  private static String formatHeads(List<StreamHead> heads) {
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
    return table.toString();
  }

  record Listing(JsonNode workflows, boolean truncated, @Nullable String cursor) {}
}
