package io.pinlog.importer.verify;

import io.pinlog.api.Imports;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Groups the source's fingerprints by slot range on disk, so only one range is ever in memory. */
final class FingerprintFiles implements AutoCloseable {
  static final int RANGE_COUNT = 256;

  private final String streamPrefix;
  private final SlotRange slots;
  private final List<FileChannel> channels = new ArrayList<>();
  private final List<DataOutputStream> outputs = new ArrayList<>();
  private final long[] entryCounts = new long[RANGE_COUNT];

  /** Ignores the streams outside {@code slots}. */
  FingerprintFiles(String streamPrefix, SlotRange slots) throws IOException {
    this.slots = slots;
    this.streamPrefix = streamPrefix;
    for (int range = 0; range < RANGE_COUNT; range++) {
      channels.add(
          FileChannel.open(
              Files.createTempFile("pinlog-verify-", ""),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE));
      outputs.add(
          new DataOutputStream(
              new BufferedOutputStream(Channels.newOutputStream(channels.getLast()))));
    }
  }

  void addFingerprint(String key, long fingerprint) {
    int slot = Slots.computeSlot(streamPrefix + key);
    if (!Slots.containsSlot(slots, slot)) {
      return;
    }
    int range = Imports.computeBucket(RANGE_COUNT, slot);
    try {
      outputs.get(range).writeUTF(key);
      outputs.get(range).writeLong(fingerprint);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    entryCounts[range]++;
  }

  /** Returns each key's fingerprints in the order of addition. No more may be added afterwards. */
  Map<String, List<Long>> readRange(int range) throws IOException {
    outputs.get(range).flush();
    Map<String, List<Long>> fingerprints = new HashMap<>();
    try (DataInputStream input =
        new DataInputStream(
            new BufferedInputStream(Channels.newInputStream(channels.get(range).position(0))))) {
      for (long index = 0; index < entryCounts[range]; index++) {
        fingerprints.computeIfAbsent(input.readUTF(), _ -> new ArrayList<>()).add(input.readLong());
      }
    }
    return fingerprints;
  }

  @Override
  public void close() throws IOException {
    for (FileChannel channel : channels) {
      channel.close();
    }
  }
}
