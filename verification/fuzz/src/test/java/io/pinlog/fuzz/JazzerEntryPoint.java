package io.pinlog.fuzz;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** The class that {@code scripts/fuzz} passes to Jazzer, which prescribes the method names. */
public final class JazzerEntryPoint {
  private static FuzzTarget target;

  private JazzerEntryPoint() {}

  /** Prints the name of each target. */
  public static void main(String[] arguments) {
    for (Decoder decoder : Decoder.values()) {
      System.out.println(decoder.name().toLowerCase(Locale.ROOT));
    }
  }

  /** The arguments are the target's name and the directory that receives its seeds. */
  public static void fuzzerInitialize(String[] arguments) throws Exception {
    target = Decoder.valueOf(arguments[0].toUpperCase(Locale.ROOT)).createTarget();
    List<byte[]> seeds = target.createSeeds();
    for (int index = 0; index < seeds.size(); index++) {
      Files.write(Path.of(arguments[1], "seed-" + index), seeds.get(index));
    }
  }

  public static void fuzzerTestOneInput(byte[] input) throws Exception {
    target.checkInput(input);
  }
}
