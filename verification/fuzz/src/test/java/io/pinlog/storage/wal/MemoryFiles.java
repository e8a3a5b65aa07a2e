package io.pinlog.storage.wal;

import io.pinlog.simulator.kernel.SimulatedDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads and writes whole files of an in-memory directory. */
public final class MemoryFiles {
  private MemoryFiles() {}

  public static LogDirectory createDirectory(String fileName, byte[] content) throws IOException {
    LogDirectory directory = new SimulatedDirectory();
    try (LogFile file = directory.openFile(fileName)) {
      file.writeBytes(ByteBuffer.wrap(content), 0);
    }
    return directory;
  }

  public static byte[] readFile(LogDirectory directory, String fileName) throws IOException {
    try (LogFile file = directory.openFile(fileName)) {
      ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
      file.readBytes(content, 0);
      return content.array();
    }
  }
}
