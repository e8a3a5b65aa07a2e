package io.pinlog.audit.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Edits;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.ScheduleRequest;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.audit.checks.Findings;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the script against a store of one schedule, which omits one operation's revision check. */
final class EditScriptTest {
  private final ScheduleStatus.Builder status = ScheduleStatus.newBuilder();
  private long revision;

  @ParameterizedTest
  @EnumSource(names = {"PUT", "PAUSE", "RESUME", "DELETE", "OPERATION_NOT_SET"})
  void checkFailsOnlyIfAnOperationIgnoresItsRevision(ScheduleRequest.OperationCase unchecked) {
    AuditRecord record = new AuditRecord();
    EditScript script =
        new EditScript(request -> executeRequest(request, unchecked), record, "order");
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < 100; index++) {
      script.runEdit(random);
    }

    Findings findings = Findings.checkRecord(record);
    assertThat(findings.getEvidenceCount(Check.DELAYED_EDIT_UNDOES_NOTHING)).isPositive();
    assertThat(findings.getViolationCount(Check.DELAYED_EDIT_UNDOES_NOTHING) == 0)
        .isEqualTo(unchecked == ScheduleRequest.OperationCase.OPERATION_NOT_SET);
  }

  private CompletableFuture<Response> executeRequest(
      Request request, ScheduleRequest.OperationCase unchecked) {
    Response.Builder response = Response.newBuilder();
    if (request.hasCluster()) {
      response
          .getClusterBuilder()
          .getClusterMapBuilder()
          .setFeatureLevel(FeatureLevels.FIFTH_LEVEL);
    } else if (request.hasSchedule()) {
      ScheduleRequest edit = request.getSchedule();
      try {
        Edits.checkRevision(edit.getOperationCase() != unchecked, edit.getEditRevision(), revision);
      } catch (PinlogException e) {
        return CompletableFuture.failedFuture(e);
      }
      applyEdit(edit);
    } else if (status.hasSchedule()) {
      response.getStoreBuilder().getSchedulesBuilder().addSchedulesBuilder().setStatus(status);
    }
    return CompletableFuture.completedFuture(response.build());
  }

  private void applyEdit(ScheduleRequest edit) {
    revision++;
    if (edit.hasPut()) {
      status.setSchedule(edit.getPut().getSchedule());
    } else if (edit.hasDelete()) {
      status.clear();
    } else {
      status.setPaused(status.hasSchedule() && edit.hasPause());
    }
  }
}
