package io.pinlog.importer.state;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.Tombstone;
import io.pinlog.client.Futures;
import io.pinlog.importer.environment.SystemImportEnvironment;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BucketClientTest {
  @Test
  void appendToADeletedStreamNamesTheRemedy() {
    BucketClient buckets =
        new BucketClient(
            SystemImportEnvironment.INSTANCE,
            _ ->
                CompletableFuture.failedFuture(
                    RetentionPolicies.createDeletedError(
                        "claim/legacy:7", Tombstone.getDefaultInstance())),
            ImportNamespace.newBuilder().setBucketCount(1).build());

    assertThatThrownBy(() -> Futures.await(buckets.sendCommand(0, ImportCommand.newBuilder())))
        .hasMessageContainingAll("claim/legacy:7 has been deleted", "pinlog import resync");
  }
}
