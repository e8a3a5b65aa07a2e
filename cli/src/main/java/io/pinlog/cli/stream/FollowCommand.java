package io.pinlog.cli.stream;

import com.google.common.primitives.Longs;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.JsonOutput;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StreamFollower;
import io.pinlog.server.http.ApiJson;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "follow",
    description = "Print a stream's records as JSON Lines while they are appended.")
final class FollowCommand extends ClientCommand {
  @Parameters(paramLabel = "TYPE/KEY", description = "The stream, which need not exist yet.")
  private String streamId = "";

  @Option(
      names = "--from",
      paramLabel = "POSITION",
      description = "The first position, or `latest` for only new records. Default: 0.")
  private String from = "0";

  @Option(names = "--limit", paramLabel = "COUNT", description = "Exit after this many records.")
  private long remainingCount = Long.MAX_VALUE;

  @Option(names = "--upcast", description = "Add each input in its current shape.")
  private boolean upcast;

  @Override
  protected void runCommand(PinlogClient client) throws IOException, InterruptedException {
    Long position = from.equalsIgnoreCase("earliest") ? Long.valueOf(0) : Longs.tryParse(from);
    if (position == null && !from.equalsIgnoreCase("latest")) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "--from: expected a position or latest, found " + from);
    }
    StreamFollower follower =
        position == null
            ? StreamFollower.openAtLatest(client, streamId)
            : StreamFollower.open(client, streamId, position);
    follower.setUpcast(upcast);
    printProgress("Following %s from position %d".formatted(streamId, follower.getNextPosition()));
    while (remainingCount > 0) {
      try {
        List<StreamChange> changes = follower.pollChanges(Duration.ofMinutes(1));
        JsonOutput.printJsonLines(
            changes.stream().limit(remainingCount).map(ApiJson::formatChange).iterator());
        remainingCount -= changes.size();
      } catch (PinlogException e) {
        if (!e.isRetryable()) {
          throw e;
        }
        printProgress("Retrying: " + e.getMessage());
      }
    }
  }
}
