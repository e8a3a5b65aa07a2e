package io.pinlog.worker.projection;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.ownership.OwnedApplication;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProjectionTablesTest {
  @ParameterizedTest
  @CsvSource({"STALE_EPOCH, UNAVAILABLE", "CONFLICT, UNAVAILABLE", "DISK_FULL, DISK_FULL"})
  void everyWriteOfAFormerOwnerIsRetryable(ErrorCode storeCode, ErrorCode expectedCode) {
    var store =
        new StoreClient(
            _ -> CompletableFuture.failedFuture(new PinlogException(storeCode, "refused")));
    var ownership = new OwnedApplication(1, Slots.ALL, 1, Deployment.getDefaultInstance());
    var tables = new ProjectionTables(store, "worker", ownership, "totals");
    var checkpoint = ProjectionCheckpoint.getDefaultInstance();

    assertThatThrownBy(tables::registerName).hasFieldOrPropertyWithValue("code", expectedCode);
    assertThatThrownBy(() -> tables.commitRows(checkpoint, checkpoint, 0, Map.of()))
        .hasFieldOrPropertyWithValue("code", expectedCode);
  }
}
