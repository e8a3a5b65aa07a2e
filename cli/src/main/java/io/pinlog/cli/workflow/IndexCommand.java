package io.pinlog.cli.workflow;

import com.google.auto.service.AutoService;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.IndexStatus;
import io.pinlog.api.v1.SearchIndex;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TextTable;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.SearchClient;
import io.pinlog.server.http.ApiJson;
import io.pinlog.server.http.SearchJson;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pinlog index}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "index",
    description = "Manage the indexes that `workflow list --where` searches.",
    subcommands = {
      IndexCommand.CreateIndex.class,
      IndexCommand.ListIndexes.class,
      IndexCommand.DeleteIndex.class
    })
public final class IndexCommand implements TopLevelCommand {
  abstract static class NamedIndexCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "TYPE", description = "The workflow type.")
    String streamType = "";

    @Parameters(index = "1", paramLabel = "NAME", description = "The index.")
    String name = "";
  }

  @Command(
      name = "create",
      description = "Index fields of a type's query results, and wait until that is built.",
      footer = "Example: pinlog index create claim by-claimant --fields claimant,amountCents")
  static final class CreateIndex extends NamedIndexCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final int POLLS_PER_PROGRESS_LINE = 10;

    @Option(
        names = "--fields",
        required = true,
        split = ",",
        paramLabel = "FIELD",
        description = "The fields. Join the names of a nested one with dots.")
    private List<String> fields = new ArrayList<>();

    @Override
    protected void runCommand(PinlogClient client) throws InterruptedException {
      SearchClient search = new SearchClient(client);
      IndexStatus status =
          search.createIndex(
              SearchIndex.newBuilder()
                  .setStreamType(streamType)
                  .setName(name)
                  .addAllFields(fields.stream().map(String::strip).toList())
                  .build());
      for (int pollCount = 1; !status.getBuilt(); pollCount++) {
        if (status.getAbsentPartitionCount() > 0) {
          throw new PinlogException(
              ErrorCode.CONFLICT, "Index %s was deleted during its build".formatted(name));
        } else if (pollCount % POLLS_PER_PROGRESS_LINE == 0) {
          printProgress("Indexed %,d workflows".formatted(status.getStreamCount()));
        }
        Thread.sleep(POLL_INTERVAL);
        status = search.getIndex(streamType, name);
      }
      printResult(SearchJson.formatIndex(status), formatStatuses(List.of(status)));
    }
  }

  @Command(name = "list", description = "List the indexes.")
  static final class ListIndexes extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "TYPE", description = "Only this workflow type.")
    private String streamType = "";

    @Override
    protected void runCommand(PinlogClient client) {
      List<IndexStatus> statuses = new SearchClient(client).listIndexes(streamType);
      printResult(
          Map.of("indexes", ApiJson.formatList(statuses, SearchJson::formatIndex)),
          formatStatuses(statuses));
    }
  }

  @Command(name = "delete", description = "Delete an index. Its rows go in the background.")
  static final class DeleteIndex extends NamedIndexCommand {
    @Override
    protected void runCommand(PinlogClient client) {
      SearchClient search = new SearchClient(client);
      // A misspelled name must not look like a success.
      IndexStatus status = search.getIndex(streamType, name);
      search.deleteIndex(streamType, name);
      printResult(
          ApiJson.formatMessage(status.getIndex()),
          "Deleted the index %s of %s".formatted(name, streamType));
    }
  }

  private static String formatStatuses(List<IndexStatus> statuses) {
    TextTable table = new TextTable("TYPE", "INDEX", "FIELDS", "WORKFLOWS", "STATUS");
    for (IndexStatus status : statuses) {
      table.addRow(
          status.getIndex().getStreamType(),
          status.getIndex().getName(),
          String.join(",", status.getIndex().getFieldsList()),
          status.getStreamCount(),
          status.getAbsentPartitionCount() > 0
              ? "interrupted: create or delete it again"
              : status.getBuilt() ? "ready" : "building");
    }
    return table.toString();
  }
}
