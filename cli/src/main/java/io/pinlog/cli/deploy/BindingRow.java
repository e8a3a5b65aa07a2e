package io.pinlog.cli.deploy;

import io.pinlog.api.BindingKeys;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.cli.TextTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A line of the binding table, with its key as {@code --bind} accepts it.
 *
 * @param minVersion 0, like {@code maxVersion}, if the row applies to all logic versions
 * @param state {@code active}, {@code pending}, {@code withdrawn} or {@code suspended}
 */
record BindingRow(
    String application,
    String key,
    int minVersion,
    int maxVersion,
    String release,
    String state,
    boolean locked) {
  /** A handler or projector has one row for all its events, unless their bindings differ. */
  static List<BindingRow> listRows(String application, List<Binding> bindings) {
    Map<String, Map<String, List<Binding>>> bindingsByCode = new LinkedHashMap<>();
    for (Binding binding : bindings) {
      bindingsByCode
          .computeIfAbsent(BindingKeys.formatCode(binding.getKey()), _ -> new LinkedHashMap<>())
          .computeIfAbsent(BindingKeys.formatKey(binding.getKey()), _ -> new ArrayList<>())
          .add(
              binding.toBuilder()
                  .setKey(binding.getKey().toBuilder().clear().setKind(binding.getKey().getKind()))
                  .build());
    }
    List<BindingRow> rows = new ArrayList<>();
    bindingsByCode.forEach(
        (code, bindingsByKey) -> {
          // A projector's own key covers every event that has no row.
          List<Binding> common =
              Set.copyOf(bindingsByKey.values()).size() == 1
                  ? bindingsByKey.values().iterator().next()
                  : bindingsByKey.getOrDefault(code, List.of());
          common.forEach(binding -> rows.add(createRow(application, code, binding)));
          bindingsByKey.forEach(
              (key, own) -> {
                if (!own.equals(common)) {
                  own.forEach(binding -> rows.add(createRow(application, key, binding)));
                }
              });
        });
    return rows;
  }

  /** Returns a table after an empty line, or an empty string without {@code rows}. */
  static String formatTable(List<BindingRow> rows) {
    TextTable table = new TextTable("APPLICATION", "KEY", "VERSIONS", "RELEASE", "STATE");
    for (BindingRow row : rows) {
      String versions = BindingKeys.formatVersions(row.minVersion, row.maxVersion);
      table.addRow(
          row.application,
          row.key,
          versions.isEmpty() ? "all" : versions.substring(1),
          "%.12s".formatted(row.release),
          row.state + (row.locked ? ", locked" : ""));
    }
    return rows.isEmpty() ? "" : "\n\n" + table;
  }

  private static BindingRow createRow(String application, String key, Binding binding) {
    boolean isPending =
        binding.getKey().getKind() != BindingKind.BINDING_HANDLER
            && binding.getMaxVersion() != BindingKeys.ALL_VERSIONS;
    String state =
        switch (binding.getState()) {
          case BINDING_ACTIVE -> isPending ? "pending" : "active";
          case BINDING_WITHDRAWN -> "withdrawn";
          case BINDING_SUSPENDED -> "suspended";
          case UNRECOGNIZED -> "unknown";
        };
    return new BindingRow(
        application,
        key,
        binding.getMinVersion(),
        binding.getMaxVersion(),
        Hashes.formatHex(binding.getRelease()),
        state,
        binding.getMinLockedVersion() > 0);
  }
}
