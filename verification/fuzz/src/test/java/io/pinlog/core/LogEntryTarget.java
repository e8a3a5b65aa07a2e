package io.pinlog.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.TextFormat;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.core.replica.StateExport;
import io.pinlog.fuzz.FuzzTarget;
import io.pinlog.fuzz.Seeds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Runs a sequence of commands and queries, including their cursors. None fails with an internal
 * error, and a replica that restarts after each one has the same responses and final state.
 */
public final class LogEntryTarget implements FuzzTarget {
  private final Function<HistoryStore, GroupStateMachine> machineFactory;
  private final List<String> seedNames;

  public LogEntryTarget(
      Function<HistoryStore, GroupStateMachine> machineFactory, String... seedNames) {
    this.machineFactory = machineFactory;
    this.seedNames = List.of(seedNames);
  }

  public static GroupStateMachine createPartition(HistoryStore store) {
    return new PartitionStateMachine(store, Slots.ALL);
  }

  public static RequestBatch readBatch(String seedName) throws IOException {
    return TextFormat.parse(new String(Seeds.readFile(seedName), UTF_8), RequestBatch.class);
  }

  public static Response executeRequest(GroupStateMachine machine, Request request) {
    if (request.hasStoreQuery() || request.hasImportQuery() || request.hasMetadataQuery()) {
      return machine.executeQuery(request);
    }
    RequestBatch entry =
        RequestBatch.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .setFeatureLevel(FeatureLevels.FIFTH_LEVEL)
            .addRequests(request)
            .build();
    Response response =
        machine.applyCommand(machine.getAppliedIndex() + 1, entry.toByteArray()).getFirst();
    machine.requestFlush();
    return response;
  }

  public static List<ByteString> readChunks(StateExport export) {
    List<ByteString> chunks = new ArrayList<>();
    try (export) {
      for (byte[] chunk = export.readChunk(); chunk != null; chunk = export.readChunk()) {
        chunks.add(ByteString.copyFrom(chunk));
      }
    }
    return chunks;
  }

  @Override
  public List<byte[]> createSeeds() throws IOException {
    List<byte[]> seeds = new ArrayList<>();
    for (String seedName : seedNames) {
      RequestBatch batch = readBatch(seedName);
      GroupStateMachine machine = machineFactory.apply(new InMemoryHistoryStore());
      assertThat(batch.getRequestsList())
          .map(request -> executeRequest(machine, request))
          .filteredOn(Response::hasFailure)
          .as(seedName)
          .isEmpty();
      seeds.add(batch.toByteArray());
    }
    return seeds;
  }

  @Override
  public boolean checkInput(byte[] input) {
    RequestBatch batch;
    try {
      batch = RequestBatch.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      return false;
    }
    GroupStateMachine machine = machineFactory.apply(new InMemoryHistoryStore());
    InMemoryHistoryStore restartedStore = new InMemoryHistoryStore();
    for (Request request : batch.getRequestsList()) {
      Response response = executeRequest(machine, request);
      if (response.hasFailure()) {
        assertThat(response.getFailure().getCode())
            .as("%s%s", response, request)
            .isNotEqualTo(ErrorCode.INTERNAL);
      }
      assertThat(executeRequest(machineFactory.apply(restartedStore), request)).isEqualTo(response);
      restartedStore = restartedStore.copyDurableState();
    }
    assertThat(readChunks(restartedStore.exportState()))
        .isEqualTo(readChunks(machine.exportState()));
    return true;
  }
}
