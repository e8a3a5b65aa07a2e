package io.pinlog.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrecompilerTest {
  @Test
  void omitsAClassWhoseNativeLibraryAnotherClassLoads(@TempDir Path directory) throws IOException {
    Path logFile =
        Files.writeString(
            directory.resolve("classes.log"),
            """
            1 Initializing 'java/util/HashMap'
            2 Initializing 'com/sun/management/internal/OperatingSystemImpl'
            3 Initializing 'io/pinlog/cli/Main'
            4 3 java.util.HashMap::hash (20 bytes)
            5 n com.sun.management.internal.OperatingSystemImpl::getOpenFileDescriptorCount0
            """);

    assertThat(Precompiler.listClasses(logFile))
        .containsExactly("java.util.HashMap", "io.pinlog.cli.Main");
  }
}
