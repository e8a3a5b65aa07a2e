import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Properties;

/** Appends a connector's events to the file {@code arguments[0]}. Reads its properties from stdin. */
final class DebeziumWriter {
  public static void main(String[] arguments) throws IOException {
    Properties settings = new Properties();
    settings.load(System.in);
    DebeziumEngine.create(Json.class)
        .using(settings)
        .using((_, message, error) -> exitWithError(message, error))
        .notifying(event -> appendLine(Path.of(arguments[0]), event.value()))
        .build()
        .run();
  }

  private static void appendLine(Path file, String line) {
    try {
      Files.writeString(file, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void exitWithError(String message, Throwable cause) {
    new IllegalStateException(message, cause).printStackTrace();
    Runtime.getRuntime().halt(1);
  }
}
