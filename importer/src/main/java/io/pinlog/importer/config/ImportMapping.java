package io.pinlog.importer.config;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Which tables of which source become which streams. It holds no credentials. */
public record ImportMapping(String name, String streamPrefix, Source source, List<Table> tables) {
  /** The values of the {@code streamKey} columns follow the prefix in a row's stream ID. */
  public record Table(String name, List<String> streamKey) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  public sealed interface Source {}

  /**
   * {@code passwordVariable} names the environment variable that holds the password. {@code
   * allowAllTablesPublication} only affects the preconditions, so the cluster does not store it.
   */
  @JsonTypeName("postgres")
  public record Postgres(
      String url,
      String user,
      @Nullable String passwordVariable,
      @JsonIgnore boolean allowAllTablesPublication)
      implements Source {}

  /**
   * Both paths are absolute. {@code primaryKeys} has the columns of each declared key, by table
   * name.
   */
  @JsonTypeName("changelog")
  public record ChangeLog(
      String path,
      @Nullable String fenceRequestPath,
      boolean checkBeforeImages,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> primaryKeys)
      implements Source {}
}
