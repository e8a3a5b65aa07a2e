package io.pinlog.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Request;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.LogEntryTarget;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.StateImport;
import io.pinlog.fuzz.FuzzTarget;
import java.io.IOException;
import java.util.List;

/** A store that has imported a chunk exports a state that survives another transfer. */
public final class StateChunkTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() throws IOException {
    GroupStateMachine machine = LogEntryTarget.createPartition(new InMemoryHistoryStore());
    for (Request request : LogEntryTarget.readBatch("events.txtpb").getRequestsList()) {
      LogEntryTarget.executeRequest(machine, request);
    }
    return LogEntryTarget.readChunks(machine.exportState()).stream()
        .map(ByteString::toByteArray)
        .toList();
  }

  @Override
  public boolean checkInput(byte[] input) {
    List<ByteString> exported;
    try {
      exported = transferState(List.of(ByteString.copyFrom(input)));
    } catch (CorruptDataException e) {
      return false;
    } catch (IllegalStateException e) {
      assertThat(e).hasMessageContaining("expected version");
      return false;
    }
    assertThat(transferState(exported)).isEqualTo(exported);
    return true;
  }

  private static List<ByteString> transferState(List<ByteString> chunks) {
    try (HistoryStore store = new InMemoryHistoryStore()) {
      StateImport stateImport = store.importState(1, ByteString.EMPTY);
      chunks.forEach(chunk -> stateImport.writeChunk(chunk.toByteArray()));
      stateImport.commitImport();
      assertThat(store.getAppliedIndex()).isEqualTo(1);
      return LogEntryTarget.readChunks(store.exportState());
    }
  }
}
