package io.pinlog.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Reads the seeds that are text files. */
public final class Seeds {
  private Seeds() {}

  public static byte[] readFile(String name) throws IOException {
    try (InputStream input = Seeds.class.getResourceAsStream("/seeds/" + name)) {
      return input.readAllBytes();
    }
  }

  /** Returns one seed for each line. */
  public static List<byte[]> readLines(String name) throws IOException {
    return new String(readFile(name), UTF_8).lines().map(line -> line.getBytes(UTF_8)).toList();
  }
}
