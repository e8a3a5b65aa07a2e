package io.pinlog.storage.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.fuzz.FuzzTarget;
import io.pinlog.simulator.kernel.SimulatedDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Saving the content of an accepted file gives the same file. */
public final class NodeFileTarget implements FuzzTarget {
  private static final String FILE_NAME = "node";

  @Override
  public List<byte[]> createSeeds() throws IOException {
    return List.of(encodeFile(new byte[0]), encodeFile("content".getBytes(UTF_8)));
  }

  @Override
  public boolean checkInput(byte[] input) throws IOException {
    byte[] content;
    try {
      content =
          new ChecksummedFile(MemoryFiles.createDirectory(FILE_NAME, input), FILE_NAME, 1)
              .loadContent();
    } catch (CorruptDataException | UncheckedIOException e) {
      return false;
    }
    assertThat(encodeFile(content)).isEqualTo(input);
    return true;
  }

  private static byte[] encodeFile(byte[] content) throws IOException {
    LogDirectory directory = new SimulatedDirectory();
    new ChecksummedFile(directory, FILE_NAME, 1).saveContent(content);
    return MemoryFiles.readFile(directory, FILE_NAME);
  }
}
