package io.pinlog.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.pinlog.storage.wal.LogDirectory;
import io.pinlog.storage.wal.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SyncTimerTest {
  private static final long STALL_MS = 100;

  @ParameterizedTest
  @ValueSource(strings = {"writeBytes", "syncData"})
  void latencyIncludesAStallInEitherOperation(String stalledMethod) throws IOException {
    LogFile stalledFile =
        Reflection.newProxy(
            LogFile.class,
            (_, method, _) -> {
              if (method.getName().equals(stalledMethod)) {
                Thread.sleep(STALL_MS);
              }
              return null;
            });
    SyncTimer timer = new SyncTimer();
    LogDirectory directory =
        timer.wrapDirectory(Reflection.newProxy(LogDirectory.class, (_, _, _) -> stalledFile));

    try (LogFile file = directory.openUncachedFile("segment")) {
      file.writeBytes(ByteBuffer.allocate(1), 0);
      file.syncData();
    }

    assertThat(timer.getLatencyMs()).isGreaterThanOrEqualTo(STALL_MS);
  }
}
