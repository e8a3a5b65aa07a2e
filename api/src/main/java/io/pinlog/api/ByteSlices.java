package io.pinlog.api;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Reads the arrays behind a {@link ByteString}, where its own methods would copy them. */
public final class ByteSlices {
  /** Must not modify {@code array}. */
  public interface Visitor {
    void visitSlice(byte[] array, int offset, int length);
  }

  private ByteSlices() {}

  /** Passes the parts of {@code bytes} to {@code visitor}, in order. */
  public static void visitSlices(ByteString bytes, Visitor visitor) {
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, new Output(visitor));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the content, which must not be modified. It is a copy unless it fills an array. */
  public static byte[] peekBytes(ByteString bytes) {
    byte[][] whole = new byte[1][];
    visitSlices(
        bytes,
        (array, offset, length) -> {
          if (length == array.length && length == bytes.size()) {
            whole[0] = array;
          }
        });
    return whole[0] != null ? whole[0] : bytes.toByteArray();
  }

  private static final class Output extends ByteOutput {
    private final Visitor visitor;

    Output(Visitor visitor) {
      this.visitor = visitor;
    }

    @Override
    public void write(byte value) {
      write(new byte[] {value}, 0, 1);
    }

    @Override
    public void write(byte[] array, int offset, int length) {
      visitor.visitSlice(array, offset, length);
    }

    @Override
    public void write(ByteBuffer buffer) {
      byte[] array = new byte[buffer.remaining()];
      buffer.get(array);
      write(array, 0, array.length);
    }

    @Override
    public void writeLazy(byte[] array, int offset, int length) {
      write(array, offset, length);
    }

    @Override
    public void writeLazy(ByteBuffer buffer) {
      write(buffer);
    }
  }
}
