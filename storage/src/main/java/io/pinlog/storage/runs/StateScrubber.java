package io.pinlog.storage.runs;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.RecordRange;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.file.VerifyingCursor;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.function.LongConsumer;

/**
 * Verifies and hashes a part of a view in one pass over the disk. The hash does not depend on the
 * runs or chunks. A part is the records of some slots and that share of the request IDs. The first
 * also has the state entries, and the first and the last have what a split has left.
 */
final class StateScrubber {
  private final MessageDigest digest = Hashes.createSha256();
  private final byte[] lengthBytes = new byte[Integer.BYTES];
  private final RunView view;
  private final LongConsumer throttle;
  private final SlotRange ownSlots;
  private final SlotRange slots;
  private boolean countsRecords;
  private long recordCount;

  StateScrubber(RunView view, SlotRange part, LongConsumer throttle) {
    this.view = view;
    this.throttle = throttle;
    ownSlots = view.getSlots();
    slots =
        Slots.createRange(
            part.getStart() <= ownSlots.getStart() ? 0 : part.getStart(),
            part.getEnd() >= ownSlots.getEnd() ? Slots.COUNT : part.getEnd());
  }

  ByteString scrubState() throws IOException {
    if (slots.getStart() == 0) {
      view.store.files.verifyManifest();
      for (RunFile run : view.layout.runs.all) {
        run.verifyHeader();
      }
      scrubEntries();
    }
    scrubRecords();
    for (RunFile run : view.layout.runs.requests) {
      scrubRequests(run);
    }
    return ByteString.copyFrom(digest.digest());
  }

  /** Like {@link #scrubState}, but returns the number of the part's records. */
  long countRecords() throws IOException {
    countsRecords = true;
    var _ = scrubState();
    return recordCount;
  }

  private void scrubEntries() {
    Cursor entries = view.openAllEntries(run -> new VerifyingCursor(run, Bytes.EMPTY, throttle));
    boolean allSlots = Slots.countSlots(ownSlots) == Slots.COUNT;
    while (entries.advanceEntry()) {
      if (!entries.deleted && (allSlots || RunKeys.containsKey(ownSlots, entries))) {
        addField(entries.keyBytes, entries.keyOffset, entries.keyLength);
        addField(entries.valueBytes, entries.valueOffset, entries.valueLength);
      }
    }
  }

  private void scrubRecords() {
    byte[] startKey = RunKeys.createSlotKey(slots.getStart());
    Cursor chunks =
        view.openChunks(
            new RecordRange(startKey, 0),
            run -> Slots.overlapsRange(slots, run.info.slots()),
            run -> new VerifyingCursor(run, startKey, throttle));
    byte[] streamKey = Bytes.EMPTY;
    boolean included = false;
    while (chunks.advanceEntry() && ChunkReader.getSlot(chunks) < slots.getEnd()) {
      if (!ChunkReader.hasStreamKey(chunks, streamKey)) {
        streamKey = ChunkReader.copyStreamKey(chunks);
        included =
            Slots.containsSlot(ownSlots, ChunkReader.getSlot(chunks))
                && !view.isStreamDeleted(streamKey);
        if (included) {
          addField(streamKey, 0, streamKey.length);
        }
      }
      if (included) {
        digest.update(chunks.valueBytes, chunks.valueOffset, chunks.valueLength);
        if (countsRecords) {
          for (ChunkReader records = new ChunkReader(chunks); records.advanceRecord(); ) {
            recordCount++;
          }
        }
      }
    }
  }

  private void scrubRequests(RunFile run) {
    boolean last = slots.getEnd() == Slots.COUNT;
    byte[] endKey = createRequestKey(slots.getEnd());
    Cursor entries = new VerifyingCursor(run, createRequestKey(slots.getStart()), throttle);
    while (entries.advanceEntry() && (last || entries.compareKey(endKey) < 0)) {
      // The hashes in the entries differ between replicas.
    }
  }

  /** Maps the store's slots evenly to the range of request hashes. */
  private byte[] createRequestKey(int slot) {
    int slotCount = Slots.countSlots(ownSlots);
    return Longs.toByteArray(
        Long.divideUnsigned(-1, slotCount)
            * Math.clamp(slot - (long) ownSlots.getStart(), 0, slotCount));
  }

  private void addField(byte[] bytes, int offset, int length) {
    Bytes.putInt(lengthBytes, 0, length);
    digest.update(lengthBytes);
    digest.update(bytes, offset, length);
  }
}
