package io.pinlog.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pinlog.server.membership.DataDirectory;
import io.pinlog.storage.wal.ChecksummedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CoreSpeedTest {
  @Test
  void restartChangesTheSpeedOnlyOnAnotherMachine(@TempDir Path path) throws IOException {
    try (DataDirectory directory = DataDirectory.open(path)) {
      ChecksummedFile file = directory.getCoreSpeedFile();
      assertThat(listReportedSpeeds(file, 1_000_000)).containsExactly(0L, 1_000L);
      waitUntilStored(file, 1_000);

      assertThat(listReportedSpeeds(file, 1_200_000)).containsExactly(1_000L);

      assertThat(listReportedSpeeds(file, 2_000_000)).containsExactly(1_000L, 500L);
      waitUntilStored(file, 500);
    }
  }

  private static List<Long> listReportedSpeeds(ChecksummedFile file, long sampleNanos) {
    return Stream.generate(new CoreSpeed(file, () -> sampleNanos)::updateSpeed)
        .limit(2 * CoreSpeed.MAX_SAMPLE_COUNT)
        .distinct()
        .toList();
  }

  private static void waitUntilStored(ChecksummedFile file, long speed) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> new CoreSpeed(file, () -> 1).updateSpeed() == speed);
  }
}
