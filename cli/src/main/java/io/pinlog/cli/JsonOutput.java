package io.pinlog.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;

/** Writes JSON results to standard output, one value per line. */
public final class JsonOutput {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int BUFFER_BYTES = 64 << 10;

  private JsonOutput() {}

  /** Prints many values with few system calls. Throws once standard output is closed. */
  public static void printJsonLines(Iterator<?> values) throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    while (values.hasNext()) {
      MAPPER.writeValue(lines, values.next());
      lines.write('\n');
      if (lines.size() >= BUFFER_BYTES || !values.hasNext()) {
        lines.writeTo(System.out);
        lines.reset();
        if (System.out.checkError()) {
          throw new IOException("Cannot write to standard output");
        }
      }
    }
  }

  /** Prints a record, a collection or a Jackson tree. */
  public static void printJson(Object value) {
    try {
      System.out.println(MAPPER.writeValueAsString(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
