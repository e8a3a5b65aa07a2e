package io.pinlog.storage.runs.file;

import java.util.List;
import java.util.Locale;

/** What a run holds. Each kind is merged separately, because its sizes and reads differ. */
public enum RunKind {
  /** Stream states and table entries. A newer run's entry replaces an older one. */
  STATE,
  /** Chunks: consecutive records of one stream. */
  RECORDS,
  /** The hashes of request IDs. See {@link RequestIds}. */
  REQUESTS;

  public static final List<RunKind> ALL = List.of(STATE, RECORDS, REQUESTS);

  public int getCode() {
    return ALL.indexOf(this);
  }

  public String getExtension() {
    return name().toLowerCase(Locale.ROOT);
  }
}
