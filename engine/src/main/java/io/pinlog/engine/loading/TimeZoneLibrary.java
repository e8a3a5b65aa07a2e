package io.pinlog.engine.loading;

import io.pinlog.sdk.TimeZones;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.time.LocalDateTime;
import java.time.zone.ZoneRules;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Creates the library from which {@link TimeZones} reads. */
public final class TimeZoneLibrary {
  /** Equal rules must give equal bytes, because a release is identified by its hash. */
  private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

  private TimeZoneLibrary() {}

  public static byte[] createJar(Map<String, ZoneRules> rulesByZoneId) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream jar = new ZipOutputStream(bytes)) {
      for (Map.Entry<String, ZoneRules> zone : new TreeMap<>(rulesByZoneId).entrySet()) {
        ZipEntry entry = new ZipEntry(TimeZones.RESOURCE_PREFIX + zone.getKey());
        entry.setTimeLocal(ENTRY_TIME);
        jar.putNextEntry(entry);
        ObjectOutputStream output = new ObjectOutputStream(jar);
        output.writeObject(zone.getValue());
        output.flush();
      }
    }
    return bytes.toByteArray();
  }
}
