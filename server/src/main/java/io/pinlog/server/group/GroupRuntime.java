package io.pinlog.server.group;

import com.google.protobuf.ByteString;
import io.pinlog.api.Failures;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.CommitWatches;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.metadata.MetadataStateMachine;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.core.partition.PassivePartitions;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.Replica;
import io.pinlog.core.replica.ReplicaException;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.server.disk.FullDiskAdmission;
import io.pinlog.server.membership.Membership;
import io.pinlog.server.threads.NodeLoop;
import io.pinlog.server.threads.NodeThreads;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Executes the commands and queries of one local replica. */
public final class GroupRuntime implements LocalGroup {
  public static final String RESERVED_KEY_PREFIX = Protocol.CLUSTER_KEY_PREFIX;

  private static final int MAX_PENDING_QUERIES = 32_768;
  private static final Response TOKEN_REVOKED_RESPONSE =
      Failures.createResponse(ErrorCode.UNAUTHENTICATED, "The token is revoked");
  private static final Response RESERVED_KEY_RESPONSE =
      Failures.createResponse(
          ErrorCode.INVALID_ARGUMENT,
          "Only nodes write the metadata keys that start with " + RESERVED_KEY_PREFIX);

  private final int groupId;

  private final Replica<List<Response>> replica;
  private final GroupStateMachine stateMachine;
  private final Membership membership;
  private final Executor readExecutor;
  private final Executor scanExecutor;
  private final Runnable changeListener;
  private final NodeLoop loop;
  private final CommandBatcher batcher;
  private final AtomicInteger pendingQueryCount = new AtomicInteger();
  private volatile long reportedConfigurationIndex;
  private volatile @Nullable Response diskFullResponse;

  /** {@code changeListener} runs when a command has changed the configuration index. */
  GroupRuntime(
      int groupId,
      Replica<List<Response>> replica,
      GroupStateMachine stateMachine,
      Membership membership,
      NodeThreads threads,
      Runnable changeListener) {
    this.groupId = groupId;

    this.replica = replica;
    this.stateMachine = stateMachine;
    this.membership = membership;
    this.readExecutor = threads.getReadExecutor();
    this.scanExecutor = threads.getScanExecutor();
    this.changeListener = changeListener;
    this.loop = threads.getLoop();
    this.batcher =
        new CommandBatcher(
            groupId,
            loop::scheduleProposer,
            () -> FeatureLevels.getActiveLevel(membership.getMap()),
            this::proposeEntry);
  }

  @Override
  public int getGroupId() {
    return groupId;
  }

  SlotRange getSlots() {
    return stateMachine.getSlots();
  }

  public Replica<List<Response>> getReplica() {
    return replica;
  }

  public GroupStateMachine getStateMachine() {
    return stateMachine;
  }

  public long getAcceptedCommandCount() {
    return batcher.getAcceptedCommandCount();
  }

  public long getAcceptedBytes() {
    return batcher.getAcceptedBytes();
  }

  public ReplicaStatus getStatus() {
    return replica.getStatus();
  }

  /** Sets the refusal of the commands that add data; null accepts them. */
  public void setDiskFullResponse(@Nullable Response response) {
    diskFullResponse = response;
  }

  Optional<LedGroup> createLedGroup() {
    ReplicaStatus status = getStatus();
    return status.leaderReady()
        ? Optional.of(
            LedGroup.newBuilder()
                .setGroupId(groupId)
                .setSlots(getSlots())
                .setTerm(status.term())
                .setFeatureLevel(FeatureLevels.getActiveLevel(membership.getMap()))
                .setConfigurationIndex(stateMachine.getConfigurationIndex())
                .setIsPassive(findPassiveRefusal() != null)
                .build())
        : Optional.empty();
  }

  @Override
  public CommitWatches getWatches() {
    return stateMachine.getWatches();
  }

  @Override
  public long getTerm() {
    return getStatus().term();
  }

  @Override
  public int getFeatureLevel() {
    return FeatureLevels.getActiveLevel(membership.getMap());
  }

  @Override
  public boolean isLeader() {
    return getStatus().isLeader();
  }

  @Override
  public CompletableFuture<List<Response>> executeCommands(List<Request> commands) {
    if (groupId == Protocol.METADATA_GROUP_ID) {
      return replicateExcept(commands, GroupRuntime::writesReservedKey, RESERVED_KEY_RESPONSE);
    }
    Response diskFull = diskFullResponse;
    return diskFull == null
        ? replicateCommands(commands)
        : new FullDiskAdmission(this::replicateCommands, this::executeQueries, diskFull)
            .executeCommands(commands);
  }

  private CompletableFuture<List<Response>> replicateExcept(
      List<Request> commands, Predicate<Request> refused, Response refusal) {
    return replicateCommands(commands.stream().filter(refused.negate()).toList())
        .thenApply(List::iterator)
        .thenApply(
            responses ->
                commands.stream()
                    .map(command -> refused.test(command) ? refusal : responses.next())
                    .toList());
  }

  /** Like {@link #executeCommands}, but also for the metadata keys that only nodes write. */
  public CompletableFuture<List<Response>> replicateCommands(List<Request> commands) {
    return isLeader()
        ? batcher.submitCommands(commands)
        : refuseRequests(commands, createNotLeaderResponse());
  }

  @Override
  public CompletableFuture<List<Response>> executeQueries(
      List<Request> queries, UnaryOperator<Function<Request, Response>> decorator) {
    // A scan's pages follow each other, so each would wait for a whole round.
    boolean isScan = queries.stream().anyMatch(LocalGroup::isScan);
    return executeQueriesAfter(
        isScan ? replica::awaitReadBarrier : this::awaitReadBarrier, queries, decorator);
  }

  @Override
  public CompletableFuture<List<Response>> executeQueriesWithoutBarrier(List<Request> queries) {
    return executeQueriesAfter(CompletableFuture::allOf, queries, UnaryOperator.identity());
  }

  @Override
  public CompletableFuture<List<Response>> executeAppends(ByteString appends, int count) {
    if (!isLeader()) {
      return CompletableFuture.completedFuture(
          Collections.nCopies(count, createNotLeaderResponse()));
    }
    return diskFullResponse == null
        ? batcher.submitAppends(appends, count)
        : executeCommands(
            StoredMessages.parseMessage(RequestBatch.parser(), appends).getRequestsList());
  }

  @Override
  public @Nullable Response findTokenRefusal(String revocationKey) {
    // A new leader may not have applied what its predecessor committed.
    Set<String> keys = getStatus().leaderReady() ? stateMachine.findRevocationKeys() : null;
    if (keys == null) {
      return createNotLeaderResponse();
    }
    return keys.contains(revocationKey) ? TOKEN_REVOKED_RESPONSE : null;
  }

  @Override
  public CompletableFuture<Optional<Response>> confirmToken(String revocationKey) {
    return replica
        .awaitReadBarrier()
        .handle(
            (_, error) ->
                Optional.ofNullable(
                    error == null ? findTokenRefusal(revocationKey) : convertError(error)));
  }

  @Override
  public @Nullable Response findPassiveRefusal() {
    PinlogException refusal =
        stateMachine instanceof PartitionStateMachine partition
            ? PassivePartitions.findRefusal(partition.getCatalog())
            : null;
    return refusal == null ? null : refusal.toResponse();
  }

  @Override
  public @Nullable Response findRolloutRefusal() {
    return stateMachine instanceof MetadataStateMachine metadata
        ? metadata.findFenceRefusal().map(PinlogException::toResponse).orElse(null)
        : findPassiveRefusal();
  }

  @Override
  public String findApplication(String streamType) {
    return stateMachine.findApplication(streamType);
  }

  /** Shares the messages of the next round's entries. */
  private CompletableFuture<Long> awaitReadBarrier() {
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    CompletableFuture<Long> barrier = start.thenCompose(_ -> replica.awaitReadBarrier());
    loop.scheduleProposer(
        () -> {
          start.complete(true);
          loop.getRounds().addEntry(barrier);
        });
    return barrier;
  }

  private CompletableFuture<List<Response>> executeQueriesAfter(
      Supplier<CompletableFuture<?>> barrier,
      List<Request> queries,
      UnaryOperator<Function<Request, Response>> decorator) {
    if (pendingQueryCount.get() >= MAX_PENDING_QUERIES) {
      return refuseRequests(
          queries,
          Failures.createResponse(
              ErrorCode.OVERLOADED,
              "Group " + groupId + " has " + MAX_PENDING_QUERIES + " or more pending queries"));
    }
    pendingQueryCount.addAndGet(queries.size());
    return barrier
        .get()
        .thenApplyAsync(
            _ -> answerQueries(queries, decorator.apply(this::answerQuery)),
            queries.stream().anyMatch(LocalGroup::isScan) ? scanExecutor : readExecutor)
        .handle(
            (responses, error) -> {
              pendingQueryCount.addAndGet(-queries.size());
              return error == null
                  ? responses
                  : Collections.nCopies(queries.size(), convertError(error));
            });
  }

  @Override
  public Response createNotLeaderResponse() {
    long leaderId = getStatus().leaderId();
    String leaderAddress =
        leaderId == membership.getNodeId()
            ? ""
            : membership.findNode(leaderId).map(NodeInfo::getAddress).orElse("");
    return Response.newBuilder()
        .setFailure(
            Failure.newBuilder()
                .setCode(ErrorCode.NOT_LEADER)
                .setMessage(
                    "Node "
                        + membership.getLocalNode().getAddress()
                        + " does not lead group "
                        + groupId)
                .setLeaderAddress(leaderAddress))
        .build();
  }

  private CompletableFuture<List<Response>> proposeEntry(byte[] entry, int commandCount) {
    CompletableFuture<List<Response>> result = replica.proposeCommand(entry);
    loop.getRounds().addEntry(result);
    return result.handle(
        (responses, error) -> {
          long configurationIndex = stateMachine.getConfigurationIndex();
          if (configurationIndex != reportedConfigurationIndex) {
            changeListener.run();
            reportedConfigurationIndex = configurationIndex;
          }
          return error == null ? responses : Collections.nCopies(commandCount, convertError(error));
        });
  }

  private static List<Response> answerQueries(
      List<Request> queries, Function<Request, Response> executor) {
    return queries.stream().map(executor).toList();
  }

  private Response answerQuery(Request query) {
    try {
      Response response = stateMachine.executeQuery(query);
      // A replica is recovering before its state is deleted, which may happen after the barrier.
      return getStatus().recovering() && !isLeader() ? createNotLeaderResponse() : response;
    } catch (CorruptDataException e) {
      replica.reportCorruption(e);
      return Failures.createResponse(
          ErrorCode.UNAVAILABLE,
          "The replica of group %d is corrupt, and is being repaired: %s"
              .formatted(groupId, e.getMessage()));
    }
  }

  public Response convertError(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (cause instanceof RejectedExecutionException) {
      return createNotLeaderResponse();
    }
    if (!(cause instanceof ReplicaException failure)) {
      return PinlogException.from(error).toResponse();
    }
    String message = String.valueOf(failure.getMessage());
    return switch (failure.getReason()) {
      case NOT_LEADER -> createNotLeaderResponse();
      case OVERLOADED, NOT_READY -> Failures.createResponse(ErrorCode.OVERLOADED, message);
      case INVALID_REQUEST -> Failures.createResponse(ErrorCode.LIMIT_EXCEEDED, message);
      case OUTCOME_UNKNOWN -> Failures.createResponse(ErrorCode.UNAVAILABLE, message);
    };
  }

  private static boolean writesReservedKey(Request command) {
    return command.getMetadataCommand().getEntriesList().stream()
        .anyMatch(entry -> entry.getKey().startsWith(RESERVED_KEY_PREFIX));
  }

  private static CompletableFuture<List<Response>> refuseRequests(
      List<Request> requests, Response failure) {
    return CompletableFuture.completedFuture(Collections.nCopies(requests.size(), failure));
  }
}
