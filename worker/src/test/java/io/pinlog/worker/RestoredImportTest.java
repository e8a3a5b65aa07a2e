package io.pinlog.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Digests;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AcquireBucketRequest;
import io.pinlog.api.v1.AppendFeedRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.FenceMarker;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportQuery;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.SourcePosition;
import io.pinlog.client.Futures;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A restore from the middle of a cutover leaves completed and abandoned buckets in one partition.
 */
class RestoredImportTest extends WorkerTestBase {
  @Test
  void sweepCompletesStreamsOfLiveBuckets() {
    String key =
        IntStream.range(0, 100)
            .mapToObj(Integer::toString)
            .filter(candidate -> Slots.computeSlot("account/legacy:" + candidate) < Slots.COUNT / 2)
            .findFirst()
            .orElseThrow();
    var namespace =
        ImportNamespace.newBuilder()
            .setImportName("legacy")
            .setStreamPrefix("account/legacy:")
            .setBucketCount(2)
            .setPin(
                Pin.newBuilder()
                    .setLogicVersion(1)
                    .setSchemaVersion(1)
                    .setEngineVersion(Digests.ENGINE_VERSION));
    for (int bucket = 0; bucket < 2; bucket++) {
      sendCommand(
          bucket,
          ImportCommand.newBuilder()
              .setAcquire(AcquireBucketRequest.newBuilder().setNamespace(namespace)));
    }
    String change =
        "{'table':'accounts','operation':'INSERT','before':null,'after':{'balance':50}}";
    sendCommand(
        0,
        ImportCommand.newBuilder()
            .setAppendFeed(
                AppendFeedRequest.newBuilder()
                    .setFirstSequence(1)
                    .addRecords(
                        FeedRecord.newBuilder()
                            .setPosition(SourcePosition.newBuilder().setOffset(1))
                            .setKey(key)
                            .setData(ByteString.copyFromUtf8(change.replace('\'', '"'))))
                    .addRecords(
                        FeedRecord.newBuilder()
                            .setPosition(SourcePosition.newBuilder().setOffset(2))
                            .setFence(FenceMarker.getDefaultInstance()))));
    sendCommand(1, ImportCommand.newBuilder().setAbandonGeneration(0));
    sendCommand(0, ImportCommand.newBuilder().setComplete(Empty.getDefaultInstance()));

    waitUntil(() -> partition.getHead("account/legacy:" + key).getNextPosition() == 2);
    assertThat(worker.getBalance("account/legacy:" + key)).isEqualTo(1050);
    ImportQuery.Builder query =
        ImportQuery.newBuilder().setListNamespaces(Empty.getDefaultInstance());
    assertThat(
            Futures.await(
                    partition.execute(
                        Request.newBuilder().setSlot(0).setImportQuery(query).build()))
                .getImportResponse()
                .getNamespaces(0)
                .getAbandoned())
        .as("the flag that ends the probes of the source")
        .isTrue();
  }

  private void sendCommand(int bucket, ImportCommand.Builder command) {
    command.setImportName("legacy").setImporterEpoch(1).setBucket(bucket);
    Futures.await(
        partition.execute(
            Request.newBuilder()
                .setSlot(bucket * Slots.COUNT / 2)
                .setImportCommand(command)
                .build()));
    partition.sendAssignment();
  }
}
