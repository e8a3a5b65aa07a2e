package io.pinlog.cli.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.server.http.ApiJson;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "append",
    description = "Append an event to a stream that belongs to no workflow application.")
final class AppendCommand extends ClientCommand {
  @Parameters(paramLabel = "TYPE/KEY", description = "The stream.")
  private String streamId = "";

  @Option(
      names = "--epoch",
      required = true,
      paramLabel = "EPOCH",
      description = "The writer's epoch, from `pinlog stream handoff`.")
  private long epoch;

  @Option(names = "--type", required = true, paramLabel = "NAME", description = "The event type.")
  private String eventType = "";

  @Option(names = "--data", paramLabel = "JSON", description = "The event's data.")
  private @Nullable String data;

  @Option(
      names = "--data-file",
      paramLabel = "FILE",
      description = "Instead of --data: a file whose bytes are stored unchanged.")
  private @Nullable Path dataFile;

  @Option(
      names = "--expected-position",
      paramLabel = "POSITION",
      description = "The new record's position. Default: the stream's next position.")
  private @Nullable Long expectedPosition;

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "Makes a repeated command append only once. Default: random.")
  private String requestId = UUID.randomUUID().toString();

  @Option(
      names = "--schema-version",
      paramLabel = "VERSION",
      description = "The event's schema version. Default: 1.")
  private int schemaVersion = 1;

  @Override
  protected void runCommand(PinlogClient client) throws IOException {
    StoreClient store = new StoreClient(client);
    StreamRecord.Builder record =
        StreamRecord.newBuilder()
            .setRequestId(requestId)
            .setTimeMs(System.currentTimeMillis())
            .setPayload(
                Payload.newBuilder()
                    .setType(eventType)
                    .setSchemaVersion(schemaVersion)
                    .setData(readData()));
    long position =
        expectedPosition != null
            ? expectedPosition
            : Futures.await(store.loadHead(streamId)).getHead().getNextPosition();
    AppendResponse response =
        Futures.await(
            store.appendRecords(
                AppendRequest.newBuilder()
                    .setStreamId(streamId)
                    .setEpoch(epoch)
                    .setExpectedPosition(position)
                    .setUseClusterTime(true)
                    .addRecords(record)
                    .build()));
    printResult(
        ApiJson.formatMessage(response),
        "%s at position %d of %s under epoch %d"
            .formatted(
                response.getDuplicate()
                    ? "Request " + requestId + " is already stored"
                    : "Appended",
                response.getPosition(),
                streamId,
                response.getEpoch()));
  }

  private ByteString readData() throws IOException {
    if (data != null && dataFile == null) {
      return ApiJson.parseData(ByteString.copyFromUtf8(data));
    }
    if (data != null || dataFile == null) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected exactly one of --data and --data-file");
    }
    try (InputStream input = Files.newInputStream(dataFile)) {
      byte[] bytes = input.readNBytes(Protocol.MAX_EVENT_BYTES + 1);
      if (bytes.length > Protocol.MAX_EVENT_BYTES) {
        throw new PinlogException(
            ErrorCode.LIMIT_EXCEEDED,
            "Stream %s: expected at most %d bytes in %s, found more"
                .formatted(streamId, Protocol.MAX_EVENT_BYTES, dataFile));
      }
      return ByteString.copyFrom(bytes);
    }
  }
}
