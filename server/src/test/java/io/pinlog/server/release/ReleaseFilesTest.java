package io.pinlog.server.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.WriteChunkRequest;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReleaseFilesTest {
  @Test
  void onlyAFetchWithoutSpaceMarksTheNode(@TempDir Path directory) throws IOException {
    ReleaseFiles files = new ReleaseFiles(directory, () -> Long.MAX_VALUE / 2, _ -> {});
    ByteString release = ByteString.copyFrom(new byte[32]);
    WriteChunkRequest chunk = WriteChunkRequest.newBuilder().setTotalSize(1).build();

    assertThatThrownBy(() -> files.writeChunk(release, chunk))
        .hasMessageContaining("no disk space");
    assertThat(files.isOutOfSpace()).isFalse();

    assertThatThrownBy(() -> files.writeFetchedChunk(release, chunk))
        .hasMessageContaining("no disk space");
    assertThat(files.isOutOfSpace()).isTrue();
  }
}
