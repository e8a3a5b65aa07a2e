package io.pinlog.server.monitoring;

import java.util.Map;

/** The HELP text of each metric in {@link GaugeSamples}. */
final class MetricDescriptions {
  private static final Map<String, String> DESCRIPTIONS_BY_NAME =
      Map.ofEntries(
          Map.entry(
              "pinlog_streams",
              "Streams of the led partitions; a parked one is also open or closed"),
          Map.entry("pinlog_deliveries", "Signals between workflows that were finally refused"),
          Map.entry("pinlog_tasks_failing", "Pending effects and signals with a failed attempt"),
          Map.entry("pinlog_task_overdue_seconds", "How long the oldest pending task has been due"),
          Map.entry(
              "pinlog_projection_lag_seconds", "How long the oldest unapplied record has waited"),
          Map.entry(
              "pinlog_projection_failed", "1 if an error stops the projection in a partition"),
          Map.entry("pinlog_projection_incomplete", "1 if reads need allowIncomplete"),
          Map.entry(
              "pinlog_projection_build_failed", "1 if a pending build fails or cannot go live"),
          Map.entry(
              "pinlog_application_generation", "The generation of the last committed deployment"),
          Map.entry(
              "pinlog_replay_mismatches",
              "The logic versions that a background replay has failed in the last day"),
          Map.entry("pinlog_rollout_age_seconds", "The age of the unfinished rollout, or 0"),
          Map.entry("pinlog_takeover_age_seconds", "The age of the unfinalized takeover, or 0"),
          Map.entry("pinlog_import_lag_seconds", "The lag of the change feed"),
          Map.entry("pinlog_import_stopped", "1 if the import has not ended and no importer runs"),
          Map.entry("pinlog_import_copied_ratio", "The progress of the copy"),
          Map.entry("pinlog_import_live_ratio", "The progress of the cutover"),
          Map.entry("pinlog_import_fenced_buckets", "Buckets whose cutover is in progress"),
          Map.entry("pinlog_import_quarantined_changes", "Legacy changes that bypassed the fence"),
          Map.entry("pinlog_import_retained_source_bytes", "The log that the source retains"),
          Map.entry("pinlog_import_lost_fences", "Fences of live buckets that the source had lost"),
          Map.entry("pinlog_import_mapping_failed", "1 if the workflow's mapping fails"),
          Map.entry(
              "pinlog_collector_success", "0 if the node could not read this group of metrics"));

  private MetricDescriptions() {}

  static String getDescription(String metricName) {
    return DESCRIPTIONS_BY_NAME.getOrDefault(metricName, "");
  }
}
