package io.pinlog.cli.node;

import static io.pinlog.cli.node.HeapPrefaulter.CHUNK_BYTES;
import static io.pinlog.cli.node.HeapPrefaulter.MAX_MARGIN_BYTES;
import static io.pinlog.cli.node.HeapPrefaulter.MIN_MARGIN_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HeapPrefaulterTest {
  private static final long HEAP_BYTES = 1L << 30;

  private final List<Long> offsets = new ArrayList<>();
  private final HeapPrefaulter prefaulter = new HeapPrefaulter(HEAP_BYTES, offsets::add);

  @Test
  void marginFollowsTheGrowthOfTheOldGeneration() {
    long oldBytes = HEAP_BYTES / 2;
    assertMappedRange(oldBytes, oldBytes + MAX_MARGIN_BYTES);
    oldBytes += CHUNK_BYTES;
    assertMappedRange(oldBytes, oldBytes + MIN_MARGIN_BYTES);
    assertMappedRange(HEAP_BYTES - CHUNK_BYTES, HEAP_BYTES);

    offsets.clear();
    prefaulter.mapNextChunks(HEAP_BYTES - CHUNK_BYTES);
    prefaulter.mapNextChunks(oldBytes);
    assertThat(offsets).isEmpty();
  }

  @Test
  void heapAddressStartsAMapping() throws Exception {
    Path mappings = Path.of("/proc/self/maps");
    assumeTrue(
        Files.exists(mappings)
            && ManagementFactory.getMemoryPoolMXBeans().stream()
                .anyMatch(pool -> pool.getName().equals("G1 Old Gen")));

    String prefix = "%08x-".formatted(HeapPrefaulter.readHeapAddress());

    assertThat(Files.readAllLines(mappings)).anyMatch(line -> line.startsWith(prefix));
  }

  @Test
  void adviceMapsAChunkAndKeepsItsBytes(@TempDir Path directory) throws Exception {
    assumeTrue(
        System.getProperty("os.name").equals("Linux")
            && Version.parse(System.getProperty("os.version")).compareTo(Version.parse("5.14"))
                >= 0);
    try (Arena arena = Arena.ofConfined();
        FileChannel file =
            FileChannel.open(
                directory.resolve("memory"),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE)) {
      MemorySegment memory = file.map(FileChannel.MapMode.PRIVATE, 0, 2 * CHUNK_BYTES, arena);
      memory.set(ValueLayout.JAVA_INT, CHUNK_BYTES, 7);

      HeapPrefaulter.createChunkMapper(memory.address()).accept(CHUNK_BYTES);

      assertThat(memory.asSlice(CHUNK_BYTES).isLoaded()).isTrue();
      assertThat(memory.get(ValueLayout.JAVA_INT, CHUNK_BYTES)).isEqualTo(7);
    }
  }

  private void assertMappedRange(long oldBytes, long expectedEndOffset) {
    offsets.clear();
    prefaulter.mapNextChunks(oldBytes);
    assertThat(offsets)
        .startsWith(oldBytes)
        .endsWith(expectedEndOffset - CHUNK_BYTES)
        .hasSize((int) ((expectedEndOffset - oldBytes) / CHUNK_BYTES));
  }
}
