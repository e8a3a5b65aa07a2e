package io.pinlog.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.fuzz.FuzzTarget;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.RunKind;
import java.io.IOException;
import java.util.List;

/** A decoded manifest survives encoding and decoding, and can be planned for. */
public final class ManifestTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() throws IOException {
    return List.of(SampleStores.createFlushedStore().files.getManifest().encodeManifest());
  }

  @Override
  public boolean checkInput(byte[] input) throws IOException {
    Manifest manifest;
    try {
      manifest = decodeManifest(input);
    } catch (CorruptDataException e) {
      return false;
    }
    assertThat(decodeManifest(manifest.encodeManifest()).encodeManifest())
        .isEqualTo(manifest.encodeManifest());
    assertThat(
            new MergePlan(manifest, StoreOptions.createForHeap(1 << 20))
                .selectInputs(RunKind.STATE))
        .isSubsetOf(manifest.runs().all);
    return true;
  }

  private static Manifest decodeManifest(byte[] content) throws IOException {
    return Manifest.decodeManifest(
        content, (fileNumber, info) -> RunFileTarget.openRun(fileNumber, info, Bytes.EMPTY));
  }
}
