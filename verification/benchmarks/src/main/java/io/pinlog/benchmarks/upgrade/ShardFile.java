package io.pinlog.benchmarks.upgrade;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.pinlog.local.load.LatencySummary;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The results of one shard as JSON Lines: a header, an interval per second, and a summary. */
final class ShardFile {
  static final String SUFFIX = ".shard.jsonl";

  private static final ObjectMapper MAPPER = new ObjectMapper();

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(Header.class),
    @JsonSubTypes.Type(Interval.class),
    @JsonSubTypes.Type(Summary.class)
  })
  sealed interface Line {}

  record Header(String runName, int shardIndex, int shardCount, int streamCount, int nodeCount)
      implements Line {}

  /**
   * The writes that were acknowledged in one second of the wall clock.
   *
   * @param histogram the latencies in microseconds, as a compressed HdrHistogram in Base64
   */
  record Interval(long epochSecond, long count, double p99Ms, double maxMs, String histogram)
      implements Line {
    /** Rounds up to two significant digits, which keeps a line below 1 KB. */
    static Interval fromHistogram(long epochSecond, Histogram latencies) {
      Histogram rounded = new Histogram(2);
      rounded.add(latencies);
      ByteBuffer buffer = ByteBuffer.allocate(rounded.getNeededByteBufferCapacity());
      int length = rounded.encodeIntoCompressedByteBuffer(buffer);
      LatencySummary summary = LatencySummary.fromMicroseconds(rounded, 1);
      return new Interval(
          epochSecond,
          summary.count(),
          summary.p99Ms(),
          summary.maxMs(),
          Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length)));
    }

    Histogram decodeHistogram() {
      try {
        return Histogram.decodeFromCompressedByteBuffer(
            ByteBuffer.wrap(Base64.getDecoder().decode(histogram)), 0);
      } catch (DataFormatException e) {
        throw new IllegalArgumentException(
            "The histogram of second " + epochSecond + " is malformed", e);
      }
    }
  }

  /**
   * The outcome of the audit.
   *
   * @param staleAppendsRefused in the whole cluster; only shard 0 counts them
   */
  record Summary(
      long acknowledgedCount,
      long violationCount,
      List<String> violations,
      long staleProbeCount,
      long staleAppendsRefused)
      implements Line {}

  private final Path path;

  ShardFile(Path path) {
    this.path = path;
  }

  void appendLine(Line line) throws IOException {
    Files.writeString(
        path,
        MAPPER.writerFor(Line.class).writeValueAsString(line) + "\n",
        StandardOpenOption.APPEND);
  }

  List<Line> readLines() throws IOException {
    try (MappingIterator<Line> lines = MAPPER.readerFor(Line.class).readValues(path.toFile())) {
      return lines.readAll();
    }
  }
}
