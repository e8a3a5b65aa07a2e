package io.pinlog.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class CutShipperTest {
  @RegisterExtension
  final ClusterExtension primary =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(1));

  @Test
  void reportsRefusedDeletionsWhileCutsSucceed(@TempDir Path directory) throws IOException {
    // Not even root can delete a directory that is not empty.
    Files.createDirectories(directory.resolve("0".repeat(64) + ".jar/child"));
    Consumer<String> stopAtReport =
        message -> {
          if (message.startsWith("Cannot delete")) {
            throw new CancellationException(message);
          }
        };
    CutShipper shipper =
        new CutShipper(
            primary.getClient(), new BackupLocation(directory), "", stopAtReport, Duration.ZERO);

    assertThatThrownBy(shipper::shipUntilFenced).hasMessageContaining("DirectoryNotEmptyException");
  }
}
