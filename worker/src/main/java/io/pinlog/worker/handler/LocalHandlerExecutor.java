package io.pinlog.worker.handler;

import com.google.protobuf.ByteString;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandlerRequest;
import io.pinlog.api.v1.HandlerResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.ProjectionStep;
import io.pinlog.engine.Release;
import io.pinlog.engine.SqlStatement;
import io.pinlog.engine.task.EffectDefinition;
import io.pinlog.worker.environment.NodeSecrets;
import io.pinlog.worker.logic.LogicRunner;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.logic.ReleaseCache;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs each call on a virtual thread of this process. */
public final class LocalHandlerExecutor implements HandlerExecutor {
  private final ReleaseCache releases;
  private final LogicWatchdog watchdog;

  public LocalHandlerExecutor(ReleaseCache releases, LogicWatchdog watchdog) {
    this.releases = releases;
    this.watchdog = watchdog;
  }

  public static HandlerResponse.Thrown describeError(Throwable error) {
    return EffectDefinition.describeError(error, NodeSecrets::redactText);
  }

  static HandlerResponse createFailureResponse(Throwable error) {
    return HandlerResponse.newBuilder()
        .setFailure(PinlogException.from(error).getFailure())
        .build();
  }

  @Override
  public Call startCall(HandlerRequest request) {
    CompletableFuture<HandlerResponse> result = new CompletableFuture<>();
    Thread thread =
        Thread.startVirtualThread(
            () -> {
              try {
                result.complete(executeRequest(request));
              } catch (RuntimeException | Error e) {
                result.complete(createFailureResponse(e));
              }
            });
    return new Call(result, thread::interrupt);
  }

  @Override
  public void loadRelease(ByteString release) {
    releases.getRelease(release);
  }

  private HandlerResponse executeRequest(HandlerRequest request) {
    Release release = releases.getRelease(request.getRelease());
    int engineVersion = Math.max(EngineVersions.FIRST_VERSION, request.getEngineVersion());
    return switch (request.getOperationCase()) {
      case LOAD_RELEASE, OPERATION_NOT_SET -> HandlerResponse.getDefaultInstance();
      case RUN_EFFECT ->
          watchdog.runWithoutDeadline(
              () -> runEffect(release, request.getRunEffect(), engineVersion));
      case CREATE_FAILURE_EVENT -> {
        HandlerRequest.FailedEffect failed = request.getCreateFailureEvent();
        yield watchdog.runLogic(
            () ->
                wrapEvent(
                    getEffect(release, failed.getTask(), engineVersion)
                        .createFailureEvent(failed.getTask(), failed.getMessage())));
      }
      case UPCAST_REQUEST -> {
        Task task = request.getUpcastRequest();
        yield watchdog.runLogic(
            () -> wrapEvent(getEffect(release, task, engineVersion).upcastRequest(task)));
      }
      case CREATE_TABLES ->
          SqlStatements.encodeStatements(
              watchdog.runLogic(
                  release.findProjection(request.getCreateTables()).orElseThrow()
                      ::createSchemaStatements));
      case PROJECT_PAGE ->
          SqlStatements.encodeStatements(
              watchdog.runCalls(runner -> projectPage(request.getProjectPage(), runner)));
    };
  }

  private static HandlerResponse runEffect(
      Release release, HandlerRequest.Attempt attempt, int engineVersion) {
    return getEffect(release, attempt.getTask(), engineVersion)
        .runEffect(
            attempt.getTask(),
            attempt.getNumber(),
            NodeSecrets::findSecret,
            NodeSecrets::redactText);
  }

  private List<SqlStatement> projectPage(HandlerRequest.ProjectedPage page, LogicRunner runner) {
    List<SqlStatement> statements = new ArrayList<>();
    long byteCount = 0;
    for (HandlerRequest.ProjectedRecord record : page.getRecordsList()) {
      ProjectionStep step =
          new ProjectionStep(
              releases
                  .getRelease(record.getRelease())
                  .findProjection(page.getProjection())
                  .orElseThrow(),
              record.getStreamId(),
              record.getRecord(),
              record.getEventsList());
      List<SqlStatement> added =
          runner.runLogic(
              new LogicRunner.CallKey(LogicRunner.CallKind.STEP, record.getRelease()),
              step::createStatements);
      statements.addAll(added);
      byteCount += added.stream().mapToLong(SqlStatement::estimateBytes).sum();
      if (byteCount > MAX_PAGE_BYTES && page.getRecordsCount() > 1) {
        throw new PinlogException(
            ErrorCode.LIMIT_EXCEEDED,
            "Expected at most %d bytes of statements from a page of %d records, found %d"
                .formatted(MAX_PAGE_BYTES, page.getRecordsCount(), byteCount));
      }
    }
    return statements;
  }

  private static EffectDefinition getEffect(Release release, Task task, int engineVersion) {
    return release.findEffect(task.getDecision().getName(), engineVersion).orElseThrow();
  }

  private static HandlerResponse wrapEvent(@Nullable Payload event) {
    return event == null
        ? HandlerResponse.getDefaultInstance()
        : HandlerResponse.newBuilder().setEvent(event).build();
  }
}
