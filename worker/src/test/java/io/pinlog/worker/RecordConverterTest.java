package io.pinlog.worker;

import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.worker.extension.RecordConverter;
import io.pinlog.worker.extension.WorkerContext;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordConverterTest extends WorkerTestBase {
  /** Completes once the balance reaches 3. */
  private static final ByteString RELEASE =
      AccountReleases.compileRelease(
          """
          import io.pinlog.sdk.*;
          import java.util.List;
          record Deposit(long amount) {}
          record Batch(List<Long> amounts) {}
          record State(long balance) {}
          @Workflow(type = "account", version = 1, startsOn = Deposit.class)
          class Account implements Logic<State, Deposit> {
            public State createInitialState() { return new State(0); }
            public State applyEvent(State state, Deposit deposit, Context context) {
              if (state.balance() + deposit.amount() >= 3) { return context.completeWorkflow(state); }
              return new State(state.balance() + deposit.amount());
            }
            @Upcaster static List<Deposit> splitBatch(Batch batch) {
              return batch.amounts().stream().map(Deposit::new).toList();
            }
          }
          """);

  @ParameterizedTest
  @CsvSource({"0, 3", "1, 2", "2, 1"})
  void derivesTheAppliedCountOfAnOlderRecordByReplay(int earlierRecordCount, int expectedCount) {
    partition.deployVersions(assignVersion(1, RELEASE));
    for (int index = 0; index < earlierRecordCount; index++) {
      worker.sendDeposit(STREAM, 1);
    }
    worker.interceptNext(
        TestWorker::isAppend, request -> partition.execute(removeCompletion(request)));
    worker.sendSignal(STREAM, "Batch", "{'amounts':[1,1,1,1]}");
    StreamRecord record = partition.readRecords(STREAM).getLast();
    assertThat(record.hasCompletion()).isFalse();

    WorkerContext context = worker.runtime.getContext();
    RecordConverter converter =
        new RecordConverter(
            context, RecordConverter.findDeployment(context, "account").orElseThrow(), "account");
    assertThat(
            converter.upcastInputs(
                StreamChange.newBuilder().setStreamId(STREAM).setRecord(record).build(),
                context.getRelease(RELEASE).getWorkflow("account", 1)))
        .hasSize(expectedCount)
        .containsOnly(TestWorker.createPayload("Deposit", "{'amount':1}"));
  }

  private static Request removeCompletion(Request append) {
    Request.Builder request = append.toBuilder();
    request.getStoreCommandBuilder().getAppendBuilder().getRecordsBuilder(0).clearCompletion();
    return request.build();
  }
}
