package io.pinlog.cli.deploy;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import io.pinlog.engine.loading.TimeZoneLibrary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "time-zones",
    description = "Write this JDK's time-zone rules as a library to nest in a release.")
final class ReleaseTimeZonesCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The JAR to write, such as lib/time-zones.jar.")
  private Path outputFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    Map<String, ZoneRules> rules =
        Maps.asMap(ZoneId.getAvailableZoneIds(), zoneId -> ZoneId.of(zoneId).getRules());
    MoreFiles.createParentDirectories(outputFile);
    Files.write(outputFile, TimeZoneLibrary.createJar(rules));
    System.out.printf("Wrote the rules of %d time zones to %s.%n", rules.size(), outputFile);
    return 0;
  }
}
