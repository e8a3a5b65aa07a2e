package io.pinlog.fuzz;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs every fuzz target without Jazzer, on inputs that are the same in each run. */
class DecoderPropertyTest {
  private static final int MUTATION_COUNT = 3_000;
  private static final int[] BOUNDARY_VALUES = {
    0, 1, -1, 1 << 28, Integer.MAX_VALUE, Integer.MIN_VALUE
  };

  @ParameterizedTest
  @EnumSource
  void inputIsDecodedOrRefusedWithBoundedMemory(Decoder decoder) throws Exception {
    FuzzTarget target = decoder.createTarget();
    List<byte[]> seeds = target.createSeeds();
    for (Path file : listRegressionInputs(decoder)) {
      checkInput(target, Files.readAllBytes(file));
    }
    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < MUTATION_COUNT; iteration++) {
      byte[] input = seeds.get(iteration % seeds.size());
      do {
        input = mutateInput(input, random);
      } while (input.length > 0 && random.nextInt(3) == 0);
      checkInput(target, input);
    }
  }

  private static void checkInput(FuzzTarget target, byte[] input) {
    try {
      target.checkInput(input);
    } catch (Exception | AssertionError | OutOfMemoryError e) {
      throw new AssertionError("Failed on the input " + HexFormat.of().formatHex(input), e);
    }
  }

  private static List<Path> listRegressionInputs(Decoder decoder) throws IOException {
    Path directory = Path.of(System.getProperty("pinlog.root"), "verification/fuzz/regressions");
    String prefix = decoder.name().toLowerCase(Locale.ROOT) + "-";
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(prefix))
          .sorted()
          .toList();
    }
  }

  private static byte[] mutateInput(byte[] original, RandomGenerator random) {
    byte[] input = original.clone();
    int start = random.nextInt(input.length);
    int end = Math.min(input.length, start + 1 + random.nextInt(16));
    switch (random.nextInt(8)) {
      case 0 -> input = Arrays.copyOf(input, start);
      case 1 -> input = joinRanges(input, start, end);
      case 2 -> input = joinRanges(input, /* prefixLength= */ end, /* suffixOffset= */ start);
      case 3 -> {
        input = Arrays.copyOf(input, Math.max(input.length, start + Integer.BYTES));
        ByteBuffer.wrap(input)
            .putInt(start, BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)]);
      }
      case 4 -> input[start] = (byte) random.nextInt();
      case 5 -> input[start] = input[random.nextInt(input.length)];
      default -> input[start] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }
    return input;
  }

  /** Joins a prefix and a suffix, which deletes or repeats the bytes between the two offsets. */
  private static byte[] joinRanges(byte[] input, int prefixLength, int suffixOffset) {
    ByteString bytes = ByteString.copyFrom(input);
    return bytes.substring(0, prefixLength).concat(bytes.substring(suffixOffset)).toByteArray();
  }
}
