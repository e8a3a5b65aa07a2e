package io.pinlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BackupCommandTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "s3:/backups/daily",
        "S3:backups/daily",
        "s3:",
        "s3//backups",
        "gs:/backups",
        " s3://backups",
        "file:backups"
      })
  void mistypedUrlIsNoDirectory(String location) {
    assertThatThrownBy(() -> BackupCommand.openLocation(location))
        .hasMessageContaining("s3://BUCKET/PREFIX");
  }

  @ParameterizedTest
  @ValueSource(strings = {"s3", "s3/backups", "./s3:/backups", "daily-03:00", "/mnt/db1:/backups"})
  void otherTextIsADirectory(String location) {
    assertThat(BackupCommand.openLocation(location))
        .hasToString(Path.of(location).toAbsolutePath().normalize().toString());
  }
}
