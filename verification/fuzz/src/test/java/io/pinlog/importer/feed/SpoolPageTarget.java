package io.pinlog.importer.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.fuzz.FuzzTarget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Each input byte writes or frees an extent, and every extent reads back unchanged. The file is
 * unlinked and its index is in memory, so the spool never decodes another process's bytes.
 */
public final class SpoolPageTarget implements FuzzTarget {
  private static final int MAX_OPERATION_COUNT = 64;

  private record StoredValue(PageFile.Extent extent, ByteString content) {}

  @Override
  public List<byte[]> createSeeds() {
    return List.of(new byte[] {0, 24, 25, -2, 26, 49, -1, -3, 80, 3});
  }

  @Override
  public boolean checkInput(byte[] input) throws IOException {
    List<StoredValue> values = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(1);
    try (PageFile file = new PageFile(Path.of(System.getProperty("java.io.tmpdir")))) {
      for (byte operation : Arrays.copyOf(input, Math.min(input.length, MAX_OPERATION_COUNT))) {
        if (operation >= 0) {
          // Lengths are within one byte of a multiple of 1 KiB, which includes the page boundaries.
          byte[] content = new byte[Math.max(1, operation / 3 * 1024 + operation % 3 - 1)];
          random.nextBytes(content);
          values.add(new StoredValue(file.writeBytes(content), ByteString.copyFrom(content)));
        } else if (!values.isEmpty()) {
          verifyAndFreeValue(file, values.remove(-operation % values.size()));
        }
      }
      for (StoredValue value : values) {
        verifyAndFreeValue(file, value);
      }
      assertThat(file.getUsedBytes()).isZero();
    }
    return true;
  }

  private static void verifyAndFreeValue(PageFile file, StoredValue value) throws IOException {
    assertThat(file.readBytes(value.extent())).isEqualTo(value.content().toByteArray());
    file.freeExtent(value.extent());
  }
}
