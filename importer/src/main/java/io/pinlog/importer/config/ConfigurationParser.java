package io.pinlog.importer.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Maps;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.postgresql.Driver;

/** Reads the configuration file, and the JSON form in which the cluster stores its mapping. */
public final class ConfigurationParser {

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern URL_CREDENTIALS = Pattern.compile("(?i)//[^?]*@|password=");

  /** Verification writes no rows, so by default it may be this much faster than the copy. */
  private static final long VERIFICATION_RATE_FACTOR = 5;

  private ConfigurationParser() {}

  /** Relative paths in {@code file} are resolved against its directory. */
  public static ImportConfiguration parseFile(Path file) throws IOException {
    try {
      return parseConfiguration(
          new Section("", YamlDocument.parseDocument(Files.readAllBytes(file))),
          file.toAbsolutePath());

    } catch (IllegalArgumentException | PinlogException e) {
      throw new PinlogException(ErrorCode.INVALID_ARGUMENT, file + ": " + e.getMessage(), e);
    }
  }

  public static String formatMapping(ImportMapping mapping) {
    return JSON.valueToTree(mapping).toString();
  }

  public static ImportMapping parseMapping(String json) {
    try {
      return parseMapping(new Section("", JSON.readTree(json)), Path.of(""));
    } catch (JsonProcessingException | IllegalArgumentException e) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION, "Cannot read the stored import mapping: " + e.getMessage(), e);
    }
  }

  private static ImportMapping parseMapping(Section root, Path file) {
    root.allowSettings(
        "name", "streamPrefix", "source", "tables", "copy", "feed", "cutover", "verification");
    String name = root.getText("name");
    StreamIds.validateName("import name", name);
    String streamPrefix = root.getText("streamPrefix");
    if (!streamPrefix.matches("[^/]+/.+")) {
      throw root.createError(
          "streamPrefix",
          "expected TYPE/PREFIX, such as \"claim/legacy:\", found \"" + streamPrefix + "\"");
    }
    StreamIds.validateStreamId(streamPrefix);
    List<ImportMapping.Table> tables = parseTables(root);
    return new ImportMapping(
        name, streamPrefix, parseSource(root.getSection("source"), file, tables), tables);
  }

  private static ImportConfiguration parseConfiguration(Section root, Path file) {
    Section copy =
        root.getSection("copy").allowSettings("connections", "chunkRows", "maxRowsPerSecond");
    Section feed =
        root.getSection("feed")
            .allowSettings("maxChangesPerSecond", "spoolDirectory", "maxSpoolMiB");
    Section cutover =
        root.getSection("cutover")
            .allowSettings("bucketsPerWave", "maxLagMs", "maxFenceWaitMs", "allowUnverified");
    Section verification =
        root.getSection("verification")
            .allowSettings("enabled", "maxRowsPerSecond", "excludeColumns");
    int copyRate = copy.getInteger("maxRowsPerSecond", 100_000, 0, Integer.MAX_VALUE);
    int verificationRate = Math.clamp(VERIFICATION_RATE_FACTOR * copyRate, 0, Integer.MAX_VALUE);
    ImportMapping mapping = parseMapping(root, file);
    Section source = root.getSection("source");
    return new ImportConfiguration(
        mapping,
        new ImportConfiguration.Copy(
            copy.getInteger("connections", 4, 1, 64),
            copy.getInteger("chunkRows", 0, 1, 10_000_000),
            copyRate),
        new ImportConfiguration.Feed(
            feed.getInteger("maxChangesPerSecond", 0, 0, Integer.MAX_VALUE),
            file.resolveSibling(
                feed.findText("spoolDirectory").orElse(System.getProperty("java.io.tmpdir"))),
            (long) feed.getInteger("maxSpoolMiB", 4096, 1, 1 << 20) << 20),
        new ImportConfiguration.Cutover(
            cutover.getInteger("bucketsPerWave", 0, 1, 256),
            cutover.getInteger("maxLagMs", 200, 100, 1000),
            cutover.getInteger("maxFenceWaitMs", 700, 700, 600_000)),
        new ImportConfiguration.Verification(
            verification.getBoolean("enabled", true),
            verification.getInteger("maxRowsPerSecond", verificationRate, 0, Integer.MAX_VALUE)),
        new Exemptions(
            parseColumnsByTable(
                verification.getOptionalSection("excludeColumns"), mapping.tables()),
            cutover.getBoolean("allowUnverified", false),
            source.findText("firstCutoverId").orElse(""),
            source.getOptionalTexts("ignoreStandbys")));
  }

  private static ImportMapping.Source parseSource(
      Section source, Path file, List<ImportMapping.Table> tables) {
    String type = source.getText("type");
    return switch (type.toLowerCase(Locale.ROOT)) {
      case "postgres", "postgresql" ->
          parsePostgres(
              source.allowSettings(
                  "type",
                  "url",
                  "user",
                  "passwordVariable",
                  "allowAllTablesPublication",
                  "ignoreStandbys"));
      case "changelog" -> {
        source.allowSettings(
            "type",
            "path",
            "fenceRequestPath",
            "checkBeforeImages",
            "primaryKeys",
            "firstCutoverId");
        yield new ImportMapping.ChangeLog(
            resolvePath(file, source.getText("path")),
            source.findText("fenceRequestPath").map(path -> resolvePath(file, path)).orElse(null),
            source.getBoolean("checkBeforeImages", true),
            parseColumnsByTable(source.getSection("primaryKeys"), tables));
      }
      default -> throw source.createError("type", "expected postgres or changelog, found " + type);
    };
  }

  private static Map<String, List<String>> parseColumnsByTable(
      Section section, List<ImportMapping.Table> tables) {
    List<String> names = tables.stream().map(ImportMapping.Table::name).toList();
    section.allowSettings(names.toArray(String[]::new));
    return Maps.toMap(
        names.stream().filter(name -> !section.getOptionalTexts(name).isEmpty()).toList(),
        section::getTexts);
  }

  private static ImportMapping.Postgres parsePostgres(Section source) {
    String url = source.getText("url");
    if (URL_CREDENTIALS.matcher(url).find()) {
      throw source.createError(
          "url",
          "expected no credentials, because the cluster stores the URL; use user and passwordVariable");
    }
    if (Driver.parseURL(url, null) == null) {
      throw source.createError(
          "url", "expected jdbc:postgresql://HOST:PORT/DATABASE, found " + url);
    }
    String passwordVariable = source.findText("passwordVariable").orElse(null);
    if (passwordVariable != null && !passwordVariable.matches("[A-Za-z_][A-Za-z0-9_]*")) {
      throw source.createError(
          "passwordVariable",
          "expected the name of an environment variable, such as LEGACY_PASSWORD");
    }
    return new ImportMapping.Postgres(
        url,
        source.getText("user"),
        passwordVariable,
        source.getBoolean("allowAllTablesPublication", false));
  }

  private static List<ImportMapping.Table> parseTables(Section root) {
    List<ImportMapping.Table> tables = new ArrayList<>();
    for (Section section : root.getSections("tables")) {
      section.allowSettings("name", "streamKey");
      ImportMapping.Table table =
          new ImportMapping.Table(section.getText("name"), section.getTexts("streamKey"));
      if (tables.stream().anyMatch(other -> other.name().equals(table.name()))) {
        throw section.createError("name", "table " + table.name() + " is listed twice");
      }
      tables.add(table);
      int expectedColumnCount = tables.getFirst().streamKey().size();
      if (table.streamKey().size() != expectedColumnCount) {
        throw section.createError(
            "streamKey",
            "expected %d columns, as in the first table, found %s"
                .formatted(expectedColumnCount, table.streamKey()));
      }
    }
    return List.copyOf(tables);
  }

  private static String resolvePath(Path file, String path) {
    return file.resolveSibling(path).normalize().toString();
  }
}
