package io.pinlog.worker.environment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pinlog.api.Hashes;
import java.io.File;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Identifies this process's Pinlog build, JDK, CPU architecture and default language. */
public final class RuntimeIdentity {
  public static final int ID = computeId();
  public static final String HEX_ID = HexFormat.of().toHexDigits(ID);

  private RuntimeIdentity() {}

  /** Uses the names and sizes of the JARs, because reading them would delay every restart. */
  private static int computeId() {
    String description =
        Stream.concat(
                Stream.of("java.runtime.version", "java.vendor", "os.arch", "user.language")
                    .map(System::getProperty),
                Pattern.compile(File.pathSeparator)
                    .splitAsStream(System.getProperty("java.class.path"))
                    .map(File::new)
                    .map(file -> file.getName() + ":" + file.length())
                    .sorted())
            .collect(Collectors.joining("\n"));
    return Hashes.computeSha256(description.getBytes(UTF_8)).asReadOnlyByteBuffer().getInt();
  }
}
