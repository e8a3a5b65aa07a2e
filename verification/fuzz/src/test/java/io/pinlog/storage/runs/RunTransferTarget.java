package io.pinlog.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.core.LogEntryTarget;
import io.pinlog.core.history.Keys;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.StateImport;
import io.pinlog.fuzz.FuzzTarget;
import io.pinlog.storage.runs.file.RunFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Every frame of an imported state is valid, and a refused one leaves no file. */
public final class RunTransferTarget implements FuzzTarget {
  /** An input is chunks, each after a length of two bytes. */
  @Override
  public List<byte[]> createSeeds() throws IOException {
    ByteString seed = ByteString.EMPTY;
    for (ByteString chunk :
        LogEntryTarget.readChunks(SampleStores.createFlushedStore().exportState())) {
      seed = seed.concat(Keys.encodeSlot(chunk.size())).concat(chunk);
    }
    return List.of(seed.toByteArray());
  }

  @Override
  public boolean checkInput(byte[] input) throws IOException {
    RunStore store = SampleStores.createEmptyStore();
    StateImport stateImport = store.importState(1, ByteString.EMPTY);
    try {
      for (ByteBuffer chunks = ByteBuffer.wrap(input); chunks.remaining() >= Short.BYTES; ) {
        byte[] chunk = new byte[Math.min(chunks.getChar(), chunks.remaining())];
        chunks.get(chunk);
        stateImport.writeChunk(chunk);
      }
      stateImport.commitImport();
    } catch (CorruptDataException | IllegalStateException e) {
      if (e instanceof IllegalStateException) {
        assertThat(e).hasMessageContaining("expected version");
      }
      stateImport.abortImport();
      assertThat(store.files.directory.listFiles()).containsExactly(StoreFiles.MANIFEST_NAME);
      return false;
    }
    store.files.verifyManifest();
    for (RunFile run : store.files.getManifest().runs().all) {
      run.verifyHeader();
      run.getSummary();
      for (long offset = 0; offset < run.info.sizeBytes(); ) {
        offset += run.readVerifiedFrames(offset, 1 << 10).remaining();
      }
    }
    return true;
  }
}
