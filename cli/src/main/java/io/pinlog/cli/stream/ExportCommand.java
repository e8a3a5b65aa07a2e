package io.pinlog.cli.stream;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.pinlog.api.HistoryFile;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.JsonOutput;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.server.http.ApiJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = "Export the whole history of a stream, or of every stream of a type.")
final class ExportCommand extends ClientCommand {
  /** Each prefetched stream holds one page: 1 MiB, or one larger record. */
  private static final int MAX_PREFETCH_COUNT = 96;

  record Result(String file, long recordCount) {}

  @Parameters(paramLabel = "TYPE[/KEY]", description = "The stream or the stream type.")
  private String scope = "";

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Write a new binary history file. Default: JSON Lines on standard output.")
  private @Nullable Path outputFile;

  @Option(
      names = "--archived",
      description = "Export one stream that a retention policy has archived.")
  private boolean archived;

  @Override
  protected void runCommand(PinlogClient client) throws IOException {
    StoreClient store = new StoreClient(client);
    // Stream.flatMap would buffer a whole history behind its iterator.
    Iterator<StreamChange> changes =
        Iterators.concat(prefetchHistories(store, listStreamIds(store)));
    if (outputFile != null) {
      long recordCount = HistoryFile.writeChanges(outputFile, changes);
      printResult(
          new Result(outputFile.toString(), recordCount),
          "Wrote %d records to %s".formatted(recordCount, outputFile));
      return;
    }
    JsonOutput.printJsonLines(Iterators.transform(changes, ApiJson::formatChange));
  }

  private Iterator<Iterator<StreamChange>> prefetchHistories(
      StoreClient store, Iterator<String> streamIds) {
    Queue<Iterator<StreamChange>> histories = new ArrayDeque<>();
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Iterator<StreamChange> computeNext() {
        // Refilling half of the queue at once lets the requests share a message.
        if (histories.size() <= MAX_PREFETCH_COUNT / 2) {
          while (histories.size() < MAX_PREFETCH_COUNT && streamIds.hasNext()) {
            histories.add(startReading(store, streamIds.next()));
          }
        }
        return histories.isEmpty() ? endOfData() : skipIfDeleted(histories.remove());
      }
    };
  }

  /**
   * Omits a listed stream that was deleted before its first page. Part of a history is an error.
   */
  private Iterator<StreamChange> skipIfDeleted(Iterator<StreamChange> history) {
    try {
      var _ = history.hasNext();
      return history;
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.STREAM_DELETED || scope.contains("/")) {
        throw e;
      }
      return Collections.emptyIterator();
    }
  }

  private Iterator<StreamChange> startReading(StoreClient store, String streamId) {
    return (archived ? store.scanArchivedRecords(streamId, 0) : store.scanRecords(streamId, 0))
        .map(record -> StreamChange.newBuilder().setStreamId(streamId).setRecord(record).build())
        .iterator();
  }

  private Iterator<String> listStreamIds(StoreClient store) {
    if (archived || scope.contains("/")) {
      return List.of(scope).iterator();
    }
    StreamIds.validateName("stream type", scope);
    Iterator<String> streamIds =
        store
            .scanStreams(ListStreamsRequest.newBuilder().setStreamType(scope).build())
            .map(StreamHead::getStreamId)
            .iterator();
    if (!streamIds.hasNext()) {
      throw new PinlogException(ErrorCode.NOT_FOUND, "Stream type " + scope + " has no streams");
    }
    return streamIds;
  }
}
