package io.pinlog.worker.projection;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandlerRequest;
import io.pinlog.engine.ProjectionStep;
import io.pinlog.engine.SqlStatement;
import io.pinlog.worker.deploy.job.Waits;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.handler.HandlerExecutor;
import io.pinlog.worker.handler.ProcessExitException;
import io.pinlog.worker.handler.SqlStatements;
import java.util.List;

/** Gets the statements of one JDBC projection from its application's executor. Methods block. */
public final class JdbcProjectorClient {
  private final WorkerContext context;
  private final String application;
  private final String projection;

  public JdbcProjectorClient(WorkerContext context, String application, String projection) {
    this.context = context;
    this.application = application;
    this.projection = projection;
  }

  public List<SqlStatement> createSchemaStatements(ByteString release) {
    return runCall(
        HandlerRequest.newBuilder().setRelease(release).setCreateTables(projection).build());
  }

  public List<SqlStatement> createStatements(List<ProjectionStep> steps) {
    if (steps.isEmpty()) {
      return List.of();
    }
    var page = HandlerRequest.ProjectedPage.newBuilder().setProjection(projection);
    for (ProjectionStep step : steps.stream().flatMap(ProjectionStep::listParts).toList()) {
      page.addRecords(
          HandlerRequest.ProjectedRecord.newBuilder()
              .setRelease(step.projector().getReleaseId())
              .setStreamId(step.streamId())
              .setRecord(step.record())
              .addAllEvents(step.events()));
    }
    return runCall(
        HandlerRequest.newBuilder()
            .setRelease(page.getRecords(0).getRelease())
            .setProjectPage(page)
            .build());
  }

  private List<SqlStatement> runCall(HandlerRequest request) {
    HandlerExecutor.Call call = context.getHandlerExecutor(application).startCall(request);
    try {
      if (!context.getEnvironment().awaitCompletion(call.result(), HandlerExecutor.CALL_TIMEOUT)) {
        throw new PinlogException(
            ErrorCode.LOGIC_FAILED,
            "Projection %s: expected statements within %d s, found none"
                .formatted(projection, HandlerExecutor.CALL_TIMEOUT.toSeconds()));
      }
      return SqlStatements.decodeStatements(call.getResponse());
    } catch (ProcessExitException e) {
      throw e.toFailure(e.wasOnlyCall() ? ErrorCode.LOGIC_FAILED : ErrorCode.UNAVAILABLE);
    } catch (InterruptedException e) {
      throw Waits.translateInterrupt(e);
    } finally {
      call.interruptIfRunning();
    }
  }
}
