package io.pinlog.storage.runs.file;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.replica.CorruptDataException;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The durable state of a store.
 *
 * @param hashSeed seeds the hashes in the runs; it is random, so that clients cannot choose keys
 *     that collide
 */
public record Manifest(
    long appliedIndex, ByteString descriptor, long hashSeed, SlotRange slots, RunSet runs) {
  public static final int FORMAT_VERSION = 1;

  private static final int FIXED_BYTES = 2 * Long.BYTES + 3 * Integer.BYTES;

  public interface RunOpener {
    RunFile openRun(long fileNumber, RunInfo info) throws IOException;
  }

  public Manifest replaceRuns(RunSet newRuns) {
    return new Manifest(appliedIndex, descriptor, hashSeed, slots, newRuns);
  }

  public byte[] encodeManifest() {
    ByteBuffer target =
        ByteBuffer.allocate(
            FIXED_BYTES
                + runs.all.size() * (Long.BYTES + RunInfo.ENCODED_BYTES)
                + descriptor.size());
    target.putLong(appliedIndex).putLong(hashSeed);
    RunInfo.encodeSlots(slots, target);
    target.putInt(runs.all.size());
    runs.all.forEach(run -> run.info.encodeInfo(target.putLong(run.fileNumber)));
    descriptor.copyTo(target.putInt(descriptor.size()));
    return target.array();
  }

  public static Manifest decodeManifest(byte[] content, RunOpener opener) throws IOException {
    ByteBuffer source = ByteBuffer.wrap(content);
    try {
      long appliedIndex = source.getLong();
      long hashSeed = source.getLong();
      SlotRange slots = RunInfo.decodeSlots(source);
      List<RunFile> runs = new ArrayList<>();
      for (int remaining = source.getInt(); remaining > 0; remaining--) {
        runs.add(opener.openRun(source.getLong(), RunInfo.decodeInfo(source)));
      }
      int descriptorBytes = source.getInt();
      if (descriptorBytes != source.remaining()) {
        throw new CorruptDataException(
            "Expected a descriptor of %d bytes in the manifest, found %d"
                .formatted(descriptorBytes, source.remaining()));
      }
      return new Manifest(
          appliedIndex, ByteString.copyFrom(source), hashSeed, slots, new RunSet(runs));
    } catch (BufferUnderflowException e) {
      throw new CorruptDataException("The manifest is truncated at byte " + content.length, e);
    }
  }
}
