package io.pinlog.server.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.MetadataCommand;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.core.history.StoredMessages;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class CommandBatcherTest {
  private final List<List<Long>> proposedCallIds = new ArrayList<>();
  private final Deque<Runnable> pendingCommits = new ArrayDeque<>();
  private final CommandBatcher batcher =
      new CommandBatcher(1, Runnable::run, () -> 1, this::proposeEntry);

  @Test
  void commandsThatWaitShareAnEntryAndGetTheirOwnResponses() {
    List<CompletableFuture<List<Response>>> results =
        LongStream.range(0, 7).mapToObj(id -> submitCommands(10, 2 * id, 2 * id + 1)).toList();

    commitEntries();

    assertThat(proposedCallIds).hasSize(CommandBatcher.MAX_IN_FLIGHT_ENTRIES + 1);
    for (int id = 0; id < results.size(); id++) {
      assertThat(results.get(id).join())
          .extracting(Response::getCallId)
          .containsExactly(2L * id, 2L * id + 1);
    }
  }

  @Test
  void largeSubmissionIsSplitInOrder() {
    CompletableFuture<List<Response>> result =
        submitCommands(CommandBatcher.TARGET_ENTRY_BYTES * 2 / 5, 1, 2, 3, 4, 5);

    commitEntries();

    assertThat(proposedCallIds).containsExactly(List.of(1L, 2L), List.of(3L, 4L), List.of(5L));
    assertThat(result.join()).extracting(Response::getCallId).containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void fullQueueRefusesCommandsUntilEntriesCommit() {
    submitCommands(CommandBatcher.MAX_QUEUED_BYTES, 1, 2);

    assertThat(submitCommands(10, 3).join().getFirst().getFailure().getCode())
        .isEqualTo(ErrorCode.OVERLOADED);

    commitEntries();
    submitCommands(10, 4);
    assertThat(proposedCallIds).containsExactly(List.of(1L), List.of(2L), List.of(4L));
  }

  @Test
  void rangeHandoffIsTheFirstCommandOfItsEntry() {
    LongStream.range(0, CommandBatcher.MAX_IN_FLIGHT_ENTRIES).forEach(id -> submitCommands(10, id));
    Request.Builder handoff =
        Request.newBuilder()
            .setStoreCommand(
                StoreCommand.newBuilder()
                    .setHandoff(HandoffRequest.newBuilder().setApplication("a")));
    submitCommands(10, 10);
    batcher.submitCommands(List.of(handoff.setCallId(11).build(), handoff.setCallId(12).build()));
    submitCommands(10, 13);
    commitEntries();

    assertThat(proposedCallIds).endsWith(List.of(10L), List.of(11L), List.of(12L, 13L));
  }

  private CompletableFuture<List<Response>> submitCommands(int sizeBytes, long... callIds) {
    MetadataCommand command =
        MetadataCommand.newBuilder().setRequestId("x".repeat(sizeBytes)).build();
    return batcher.submitCommands(
        LongStream.of(callIds)
            .mapToObj(id -> Request.newBuilder().setCallId(id).setMetadataCommand(command).build())
            .toList());
  }

  private CompletableFuture<List<Response>> proposeEntry(byte[] entry, int commandCount) {
    RequestBatch batch =
        StoredMessages.parseMessage(RequestBatch.parser(), ByteString.copyFrom(entry));
    assertThat(batch.getFormatVersion()).isEqualTo(Protocol.FORMAT_VERSION);
    assertThat(batch.getRequestsCount()).isEqualTo(commandCount);
    List<Long> callIds = batch.getRequestsList().stream().map(Request::getCallId).toList();
    proposedCallIds.add(callIds);
    return CompletableFuture.supplyAsync(
        () -> callIds.stream().map(id -> Response.newBuilder().setCallId(id).build()).toList(),
        pendingCommits::add);
  }

  private void commitEntries() {
    while (!pendingCommits.isEmpty()) {
      pendingCommits.removeFirst().run();
    }
  }
}
