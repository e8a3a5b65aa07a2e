package io.pinlog.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.server.limits.FairBudget;
import io.pinlog.server.limits.MemoryBudget;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ResponseAdmissionTest {
  private static final int LIMIT_BYTES = 1 << 20;

  private final MemoryBudget reservations = new MemoryBudget(LIMIT_BYTES);
  private final MemoryBudget connection = new MemoryBudget(LIMIT_BYTES);
  private final ResponseAdmission admission = new ResponseAdmission(new FairBudget(reservations));

  @Test
  void leasesAreRefusedInAdvanceAndNeverDropped() {
    Request.Builder request = Request.newBuilder();
    request.getEffectBuilder().getLeaseBuilder().getGrantBuilder().setCount(1).setMaxBytes(400_000);
    Response.Builder response = Response.newBuilder();
    response.getEffectBuilder().addLeasesBuilder().setLeaseToken("x".repeat(10_000));

    UnaryOperator<Response> first = admission.admitResponse(request.build(), connection);
    assertThatThrownBy(() -> admission.admitResponse(request.build(), connection))
        .hasMessageContaining("cannot reserve");
    connection.chargeBytes(LIMIT_BYTES);

    assertThat(first.apply(response.build())).isEqualTo(response.build());
    assertThat(reservations.getUsedBytes()).isZero();
    assertThatThrownBy(() -> admission.admitResponse(request.build(), connection))
        .hasMessageContaining("cannot reserve");
  }

  @Test
  void fullBufferDropsAQueryButOnlyTheStateOfARepair() {
    Request.Builder request = Request.newBuilder();
    Response.Builder response = Response.newBuilder();
    response
        .getWorkflowBuilder()
        .getWorkflowBuilder()
        .setState(ByteString.copyFrom(new byte[9000]));
    connection.chargeBytes(LIMIT_BYTES);

    request.getWorkflowBuilder().getGetBuilder();
    assertThat(passResponse(request, response).getFailure().getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    request.getWorkflowBuilder().getRetryTaskBuilder();
    assertThat(passResponse(request, response).getWorkflow().getWorkflow())
        .isEqualTo(GetWorkflowResponse.newBuilder().setStateSize(9000).build());
  }

  private Response passResponse(Request.Builder request, Response.Builder response) {
    return admission.admitResponse(request.build(), connection).apply(response.build());
  }
}
