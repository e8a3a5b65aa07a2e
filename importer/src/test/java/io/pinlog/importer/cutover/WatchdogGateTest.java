package io.pinlog.importer.cutover;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.Response;
import io.pinlog.importer.environment.SystemImportEnvironment;
import io.pinlog.importer.state.BucketClient;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WatchdogGateTest {
  private static final ImportNamespace NAMESPACE =
      ImportNamespace.newBuilder().setImportName("test").setBucketCount(256).build();

  @Test
  void needsNoProbeInAPartitionWhoseBucketsAreCompleted() {
    assertThat(findBlocker(NAMESPACE.toBuilder())).isPresent();
    assertThat(findBlocker(NAMESPACE.toBuilder().setImportName("other").setCompleted(true)))
        .isPresent();
    assertThat(findBlocker(NAMESPACE.toBuilder().setCompleted(true))).isEmpty();
  }

  private static Optional<String> findBlocker(ImportNamespace.Builder listedNamespace) {
    Response.Builder map = Response.newBuilder();
    map.getClusterBuilder()
        .getClusterMapBuilder()
        .addGroupsBuilder()
        .setGroupId(1)
        .setSlots(Slots.ALL)
        .addReplicaNodeIds(1);
    Response.Builder namespaces = Response.newBuilder();
    namespaces.getImportResponseBuilder().addNamespaces(listedNamespace);
    return new WatchdogGate(
            new BucketClient(
                SystemImportEnvironment.INSTANCE,
                request ->
                    CompletableFuture.completedFuture(
                        (request.hasCluster() ? map : namespaces).build()),
                NAMESPACE))
        .findBlocker();
  }
}
