package io.pinlog.core.command;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** Reads a protobuf message field by field, and can return the bytes that it has passed. */
final class FieldReader {
  // A tag is a field number shifted by TYPE_BITS, plus a wire type.
  static final int TYPE_BITS = 3;
  static final int VARINT = WireFormat.WIRETYPE_VARINT;
  static final int DELIMITED = WireFormat.WIRETYPE_LENGTH_DELIMITED;

  final CodedInputStream input;
  private final byte[] array;
  private final int arrayOffset;

  FieldReader(byte[] array) {
    this(array, 0, array.length);
  }

  private FieldReader(byte[] array, int arrayOffset, int length) {
    this.input = CodedInputStream.newInstance(array, arrayOffset, length);
    this.array = array;
    this.arrayOffset = arrayOffset;
  }

  int getOffset() {
    return input.getTotalBytesRead();
  }

  /** Returns the bytes between two values of {@link #getOffset}, without copying them. */
  ByteString getSlice(int startOffset, int endOffset) {
    return UnsafeByteOperations.unsafeWrap(
        array, arrayOffset + startOffset, endOffset - startOffset);
  }

  /** Passes the message whose tag was just read, and returns a reader for it. */
  FieldReader readMessage() throws IOException {
    int length = input.readRawVarint32();
    input.skipRawBytes(length);
    return new FieldReader(array, arrayOffset + getOffset() - length, length);
  }

  /** Returns the whole message, however much of it has been read. */
  ByteString getMessage() {
    return getSlice(0, getOffset() + input.getBytesUntilLimit());
  }
}
