package io.pinlog.storage.runs.file;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.replica.CorruptDataException;
import java.io.IOException;
import java.util.Arrays;

/**
 * Iterates over the records of a chunk, each of which follows its length. A record is a serialized
 * {@code StreamRecord} that starts with its position, epoch and log index.
 */
public final class ChunkReader {
  /** The length, and three fields of a tag and a varint. */
  public static final int MAX_HEADER_BYTES = Integer.BYTES + 3 * 11;

  private static final byte POSITION_TAG = StreamRecord.POSITION_FIELD_NUMBER << 3;
  private static final byte EPOCH_TAG = StreamRecord.EPOCH_FIELD_NUMBER << 3;
  private static final byte LOG_INDEX_TAG = StreamRecord.LOG_INDEX_FIELD_NUMBER << 3;

  private static final int REQUEST_ID_TAG =
      (StreamRecord.REQUEST_ID_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  public long position;
  public long logIndex;

  private final byte[] bytes;
  private final int chunkEnd;
  private int recordStart;
  private int recordEnd;
  private int fieldOffset;

  public ChunkReader(Cursor chunk) {
    bytes = chunk.valueBytes;
    recordEnd = chunk.valueOffset;
    chunkEnd = chunk.valueOffset + chunk.valueLength;
  }

  /** Writes what precedes the body of a record in a chunk, and returns its length. */
  public static int encodeHeader(
      byte[] target, long position, long epoch, long logIndex, int bodyLength) {
    int end = encodeField(target, Integer.BYTES, POSITION_TAG, position);
    end = encodeField(target, end, EPOCH_TAG, epoch);
    end = encodeField(target, end, LOG_INDEX_TAG, logIndex);
    Bytes.putInt(target, 0, end - Integer.BYTES + bodyLength);
    return end;
  }

  public static int getStreamKeyLength(Cursor chunk) {
    if (chunk.keyLength < RunKeys.MIN_CHUNK_KEY_BYTES) {
      throw new CorruptDataException("Expected a chunk key, found " + chunk.keyLength + " bytes");
    }
    return chunk.keyLength - Long.BYTES;
  }

  public static int getSlot(Cursor chunk) {
    getStreamKeyLength(chunk);
    return Bytes.getUnsignedShort(chunk.keyBytes, chunk.keyOffset + 1);
  }

  public static byte[] copyStreamKey(Cursor chunk) {
    return Arrays.copyOfRange(
        chunk.keyBytes, chunk.keyOffset, chunk.keyOffset + getStreamKeyLength(chunk));
  }

  public static boolean hasStreamKey(Cursor chunk, byte[] streamKey) {
    return Arrays.equals(
        chunk.keyBytes,
        chunk.keyOffset,
        chunk.keyOffset + getStreamKeyLength(chunk),
        streamKey,
        0,
        streamKey.length);
  }

  public boolean advanceRecord() {
    if (recordEnd == chunkEnd) {
      return false;
    }
    recordStart = recordEnd + Integer.BYTES;
    int length = recordStart > chunkEnd ? -1 : Bytes.getInt(bytes, recordEnd);
    if (length < 0 || length > chunkEnd - recordStart) {
      throw new CorruptDataException("A record of " + length + " bytes exceeds its chunk");
    }
    recordEnd = recordStart + length;
    fieldOffset = recordStart;
    position = decodeField(POSITION_TAG);
    decodeField(EPOCH_TAG);
    logIndex = decodeField(LOG_INDEX_TAG);
    return true;
  }

  /** Returns the offset of the record's length in the chunk's array. */
  public int getStartOffset() {
    return recordStart - Integer.BYTES;
  }

  public ByteString wrapRecord() {
    return UnsafeByteOperations.unsafeWrap(bytes, recordStart, recordEnd - recordStart);
  }

  /** Returns the offset in the chunk's array at which the current record ends. */
  public int getEndOffset() {
    return recordEnd;
  }

  public ByteString readRequestId() {
    CodedInputStream fields =
        CodedInputStream.newInstance(bytes, fieldOffset, recordEnd - fieldOffset);
    try {
      for (int tag = fields.readTag(); tag != 0; tag = fields.readTag()) {
        if (tag == REQUEST_ID_TAG) {
          return fields.readBytes();
        }
        fields.skipField(tag);
      }
      return ByteString.EMPTY;
    } catch (IOException e) {
      throw new CorruptDataException(
          "A record of " + (recordEnd - recordStart) + " bytes is malformed", e);
    }
  }

  private long decodeField(byte tag) {
    long value = 0;
    if (fieldOffset < recordEnd && bytes[fieldOffset] == tag) {
      fieldOffset++;
      for (int shift = 0, next = -1; next < 0 && fieldOffset < recordEnd; shift += 7) {
        next = bytes[fieldOffset++];
        value |= (next & 0x7fL) << shift;
      }
    }
    return value;
  }

  /** Omits a zero, as protobuf does. */
  private static int encodeField(byte[] target, int offset, byte tag, long value) {
    if (value == 0) {
      return offset;
    }
    int end = offset;
    target[end++] = tag;
    long remaining = value;
    for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
      target[end++] = (byte) (remaining | 0x80);
    }
    target[end] = (byte) remaining;
    return end + 1;
  }
}
