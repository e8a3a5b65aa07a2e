package io.pinlog.engine.loading;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.fuzz.FuzzTarget;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.LocalDateTime;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Every file of an accepted archive can be read, because a class may be loaded at any later time.
 */
public final class ReleaseArchiveTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() throws IOException {
    byte[] library = createJar("a/resource.txt", "text ".repeat(20).getBytes(UTF_8));
    return List.of(library, createJar("lib/library.jar", library));
  }

  @Override
  public boolean checkInput(byte[] input) {
    ReleaseArchive archive;
    try {
      archive = ReleaseArchive.parseJar(input);
    } catch (PinlogException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.RELEASE_REFUSED);
      return false;
    }
    assertThat(archive.listEntries()).allMatch(name -> archive.readEntry(name) != null);
    return true;
  }

  /** Returns a JAR with a deflated file and an empty, stored one. */
  private static byte[] createJar(String name, byte[] content) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream output = new ZipOutputStream(bytes)) {
      output.putNextEntry(createEntry(name));
      output.write(content);
      ZipEntry stored = createEntry("empty");
      stored.setMethod(ZipEntry.STORED);
      stored.setSize(0);
      stored.setCrc(0);
      output.putNextEntry(stored);
    }
    return bytes.toByteArray();
  }

  private static ZipEntry createEntry(String name) {
    ZipEntry entry = new ZipEntry(name);
    entry.setTimeLocal(LocalDateTime.of(2027, 1, 1, 0, 0));
    return entry;
  }
}
