package io.pinlog.cli.workflow;

import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.http.ApiJson;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select workflows by their heads. */
final class WorkflowFilter {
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

  @Option(
      names = "--prefix",
      paramLabel = "TYPE/KEY",
      description = "Only the IDs that start with this text.")
  private String prefix = "";

  @Option(
      names = "--failing",
      description = "Only workflows with a pending effect or signal that has failed.")
  private boolean failing;

  boolean hasType() {
    return !streamType.isEmpty();
  }

  boolean isEmpty() {
    return !hasType() && status == null && logicVersions.isEmpty() && prefix.isEmpty() && !failing;
  }

  /** The heads that it returns must also pass {@link #matchesWorkflow}. */
  ListStreamsRequest.Builder createRequest(PinlogClient client) {

    var request =
        ListStreamsRequest.newBuilder()
            .setStreamType(streamType)
            .addAllLogicVersions(logicVersions)
            .setStreamIdPrefix(prefix)
            .setFailingOnly(failing);
    if (status == Status.PARKED) {
      request.setParkedOnly(true);
    } else if (status != null) {
      request.addStatuses(StreamStatus.valueOf("STREAM_" + status.name()));
    }
    return request;
  }

  /** A stream that is used without the workflow SDK has no engine version. */
  boolean matchesWorkflow(StreamHead head) {
    return head.getPin().getEngineVersion() != 0
        && (status == null
            || (status == Status.PARKED && head.hasParking())
            || ApiJson.formatStatus(head).equals(status.name()));
  }
}
