package io.pinlog.server.group;

import com.google.protobuf.ByteString;
import io.pinlog.api.Failures;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * Coalesces one group's validated commands into log entries, without a timer: an entry takes
 * whatever queued up while earlier entries were in flight. Thread-safe and non-blocking.
 *
 * <p>Callers serialize their own commands. Concatenated protobuf messages parse as their merge, so
 * building an entry only copies bytes.
 */
final class CommandBatcher {
  static final int TARGET_ENTRY_BYTES = 1 << 20;
  static final int MAX_IN_FLIGHT_ENTRIES = 4;
  static final int MAX_QUEUED_BYTES = 16 << 20;

  private static final int MAX_IN_FLIGHT_BYTES = 8 << 20;

  /** The approximate heap size of a queued command beyond its serialized form. */
  private static final int COMMAND_OVERHEAD_BYTES = 256;

  private record Chunk(
      ByteString bytes,
      int commandCount,
      boolean startsEntry,
      CompletableFuture<List<Response>> result) {
    long getWeight() {
      return bytes.size() + (long) commandCount * COMMAND_OVERHEAD_BYTES;
    }
  }

  private final Executor executor;
  private final BiFunction<byte[], Integer, CompletableFuture<List<Response>>> proposer;
  private final IntSupplier featureLevel;
  private final Response overloadedResponse;
  private final Deque<Chunk> queue = new ArrayDeque<>();
  private long acceptedCommandCount;
  private long acceptedBytes;
  private long queuedBytes;
  private int inFlightEntries;
  private long inFlightBytes;
  private boolean drainScheduled;

  /**
   * Creates an empty batcher.
   *
   * @param executor single-threaded, so that entries are proposed in order
   * @param featureLevel yields the active level of the cluster, which each entry carries
   * @param proposer takes an entry and its command count, and yields one response per command
   */
  CommandBatcher(
      int groupId,
      Executor executor,
      IntSupplier featureLevel,
      BiFunction<byte[], Integer, CompletableFuture<List<Response>>> proposer) {
    this.executor = executor;
    this.featureLevel = featureLevel;
    this.proposer = proposer;
    this.overloadedResponse =
        Failures.createResponse(
            ErrorCode.OVERLOADED,
            "Group %d has %d or more bytes of queued commands"
                .formatted(groupId, MAX_QUEUED_BYTES));
  }

  CompletableFuture<List<Response>> submitCommands(List<Request> commands) {
    if (commands.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    int count = 1;
    long sizeBytes = commands.getFirst().getSerializedSize();
    for (; count < commands.size(); count++) {
      sizeBytes += commands.get(count).getSerializedSize();
      if (sizeBytes > TARGET_ENTRY_BYTES || isRangeHandoff(commands.get(count))) {
        break;
      }
    }
    ByteString bytes =
        RequestBatch.newBuilder().addAllRequests(commands.subList(0, count)).build().toByteString();
    CompletableFuture<List<Response>> first =
        enqueueChunk(
            new Chunk(
                bytes, count, isRangeHandoff(commands.getFirst()), new CompletableFuture<>()));
    return count == commands.size()
        ? first
        : first.thenCombine(
            submitCommands(commands.subList(count, commands.size())),
            (head, tail) -> Stream.concat(head.stream(), tail.stream()).toList());
  }

  /** {@code appends} is a serialized {@link RequestBatch} that has only requests. */
  CompletableFuture<List<Response>> submitAppends(ByteString appends, int count) {
    return enqueueChunk(new Chunk(appends, count, false, new CompletableFuture<>()));
  }

  synchronized long getAcceptedCommandCount() {
    return acceptedCommandCount;
  }

  synchronized long getAcceptedBytes() {
    return acceptedBytes;
  }

  /** Such a handoff starts an entry, because it is refused after a migration in the same entry. */
  private static boolean isRangeHandoff(Request command) {
    return command.getStoreCommand().hasHandoff()
        && !command.getStoreCommand().getHandoff().hasStreamId();
  }

  private synchronized CompletableFuture<List<Response>> enqueueChunk(Chunk chunk) {
    if (queuedBytes >= MAX_QUEUED_BYTES) {
      return CompletableFuture.completedFuture(
          Collections.nCopies(chunk.commandCount(), overloadedResponse));
    }
    queue.add(chunk);
    acceptedCommandCount += chunk.commandCount();
    acceptedBytes += chunk.bytes().size();
    queuedBytes += chunk.getWeight();
    scheduleDrain();
    return chunk.result();
  }

  private void scheduleDrain() {
    if (!drainScheduled && canProposeEntry()) {
      drainScheduled = true;
      executor.execute(this::drainQueue);
    }
  }

  private boolean canProposeEntry() {
    return !queue.isEmpty()
        && inFlightEntries < MAX_IN_FLIGHT_ENTRIES
        && (inFlightEntries == 0
            || inFlightBytes + queue.getFirst().bytes().size() <= MAX_IN_FLIGHT_BYTES);
  }

  private void drainQueue() {
    for (List<Chunk> chunks = takeChunks(); !chunks.isEmpty(); chunks = takeChunks()) {
      proposeEntry(chunks);
    }
  }

  private synchronized List<Chunk> takeChunks() {
    if (!canProposeEntry()) {
      drainScheduled = false;
      return List.of();
    }
    List<Chunk> chunks = new ArrayList<>();
    long sizeBytes = 0;
    do {
      Chunk chunk = queue.removeFirst();
      chunks.add(chunk);
      sizeBytes += chunk.bytes().size();
      queuedBytes -= chunk.getWeight();
    } while (!queue.isEmpty()
        && !queue.getFirst().startsEntry()
        && sizeBytes + queue.getFirst().bytes().size() <= TARGET_ENTRY_BYTES);
    inFlightEntries++;
    inFlightBytes += sizeBytes;
    return chunks;
  }

  private void proposeEntry(List<Chunk> chunks) {
    int sizeBytes = chunks.stream().mapToInt(chunk -> chunk.bytes().size()).sum();
    byte[] prefix =
        RequestBatch.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .setFeatureLevel(featureLevel.getAsInt())
            .setValidated(true)
            .build()
            .toByteArray();
    ByteBuffer entry = ByteBuffer.allocate(prefix.length + sizeBytes).put(prefix);
    chunks.forEach(chunk -> chunk.bytes().copyTo(entry));
    proposer
        .apply(entry.array(), chunks.stream().mapToInt(Chunk::commandCount).sum())
        .thenAccept(
            responses -> {
              releaseEntry(sizeBytes);
              int offset = 0;
              for (Chunk chunk : chunks) {
                chunk.result().complete(responses.subList(offset, offset + chunk.commandCount()));
                offset += chunk.commandCount();
              }
            });
  }

  private synchronized void releaseEntry(int sizeBytes) {
    inFlightEntries--;
    inFlightBytes -= sizeBytes;
    scheduleDrain();
  }
}
