package io.pinlog.api;

import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.BindingTable;
import io.pinlog.api.v1.ProjectionManifest;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Creates, orders, formats and finds the keys of a {@link BindingTable}. */
public final class BindingKeys {
  /** The logic version under which a converter or projector runs, because it serves them all. */
  public static final int ALL_VERSIONS = 0;

  public static final Comparator<BindingKey> ORDER =
      Comparator.comparingInt(BindingKey::getKindValue)
          .thenComparing(BindingKey::getStreamType)
          .thenComparing(BindingKey::getName)
          .thenComparingInt(BindingKey::getProjectionVersion)
          .thenComparing(BindingKey::getEvent)
          .thenComparingInt(BindingKey::getSchemaVersion);

  private BindingKeys() {}

  public static BindingKey createHandlerKey(
      String streamType, String effectName, String request, int schemaVersion) {
    return createKey(BindingKind.BINDING_HANDLER, streamType, request, schemaVersion)
        .setName(effectName)
        .build();
  }

  public static BindingKey createConverterKey(
      boolean isUpcaster, String streamType, String event, int schemaVersion) {
    BindingKind kind = isUpcaster ? BindingKind.BINDING_UPCASTER : BindingKind.BINDING_DOWNCASTER;
    return createKey(kind, streamType, event, schemaVersion).build();
  }

  /** With an empty {@code event} and {@code schemaVersion} 0, the key of the main projector. */
  public static BindingKey createProjectorKey(
      ProjectionManifest projection, String event, int schemaVersion) {
    return createKey(
            BindingKind.BINDING_PROJECTOR, projection.getStreamType(), event, schemaVersion)
        .setName(projection.getName())
        .setProjectionVersion(projection.getVersion())
        .build();
  }

  public static Optional<Binding> findBinding(
      BindingTable table, BindingKey key, int logicVersion) {
    List<Binding> bindings = table.getBindingsList();
    int low = 0;
    int high = bindings.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      Binding binding = bindings.get(middle);
      int order = ORDER.compare(binding.getKey(), key);
      if (order < 0 || (order == 0 && binding.getMaxVersion() < logicVersion)) {
        low = middle + 1;
      } else if (order > 0 || binding.getMinVersion() > logicVersion) {
        high = middle - 1;
      } else {
        return Optional.of(binding);
      }
    }
    return Optional.empty();
  }

  /** Names the class or method of {@code key}, as {@code --bind} spells it. */
  public static String formatCode(BindingKey key) {
    return switch (key.getKind()) {
      case BINDING_HANDLER -> "handler/" + key.getStreamType() + "/" + key.getName();
      case BINDING_UPCASTER -> "upcaster/" + key.getStreamType() + formatEvent(key);
      case BINDING_DOWNCASTER -> "downcaster/" + key.getStreamType() + formatEvent(key);
      case BINDING_PROJECTOR -> "projector/" + key.getName() + "/" + key.getProjectionVersion();
      case UNRECOGNIZED -> "kind-" + key.getKindValue();
    };
  }

  /** Like {@link #formatCode}, but with the event of a handler or projector. */
  public static String formatKey(BindingKey key) {
    return key.getName().isEmpty() ? formatCode(key) : formatCode(key) + formatEvent(key);
  }

  /** Returns {@code @MIN..MAX} or {@code @VERSION}, or an empty string for all versions. */
  public static String formatVersions(int minVersion, int maxVersion) {
    if (maxVersion == ALL_VERSIONS) {
      return "";
    }
    return "@" + (minVersion == maxVersion ? "" : minVersion + "..") + maxVersion;
  }

  private static String formatEvent(BindingKey key) {
    return key.getEvent().isEmpty() ? "" : "/" + key.getEvent() + "/" + key.getSchemaVersion();
  }

  private static BindingKey.Builder createKey(
      BindingKind kind, String streamType, String event, int schemaVersion) {
    return BindingKey.newBuilder()
        .setKind(kind)
        .setStreamType(streamType)
        .setEvent(event)
        .setSchemaVersion(schemaVersion);
  }
}
