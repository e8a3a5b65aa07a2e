package io.pinlog.core.command;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** Reads nested protobuf messages field by field, and can return the bytes that it has passed. */
final class FieldReader {
  // A tag is a field number shifted by TYPE_BITS, plus a wire type.
  static final int TYPE_BITS = 3;
  static final int VARINT = WireFormat.WIRETYPE_VARINT;
  static final int DELIMITED = WireFormat.WIRETYPE_LENGTH_DELIMITED;

  private static final int CACHE_LINE_BYTES = 64;

  final CodedInputStream input;

  /** Java has no prefetch instruction, and the compiler would remove a load without a use. */
  int loadedSum;

  private final byte[] array;

  FieldReader(byte[] array) {
    this.input = CodedInputStream.newInstance(array);
    this.array = array;
  }

  /** Loads the array sequentially. Skipping a payload would otherwise end in a cache miss. */
  void prefetchBytes() {
    int sum = 0;
    for (int offset = 0; offset < array.length; offset += CACHE_LINE_BYTES) {
      sum += array[offset];
    }

    loadedSum = sum;
  }

  int getOffset() {
    return input.getTotalBytesRead();
  }

  /** Returns the bytes between two values of {@link #getOffset}, without copying them. */
  ByteString getSlice(int startOffset, int endOffset) {
    return UnsafeByteOperations.unsafeWrap(array, startOffset, endOffset - startOffset);
  }

  /** Limits the input to the message whose tag was just read, and returns the outer limit. */
  int enterMessage() throws IOException {
    return input.pushLimit(input.readRawVarint32());
  }

  /** Skips the rest of the message for which {@link #enterMessage} returned {@code outerLimit}. */
  void exitMessage(int outerLimit) throws IOException {
    input.skipRawBytes(input.getBytesUntilLimit());
    input.popLimit(outerLimit);
  }
}
