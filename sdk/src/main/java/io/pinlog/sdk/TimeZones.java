package io.pinlog.sdk;

import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Time-zone rules that are part of a release. The JDK's own rules change with its updates, so logic
 * that used them would replay differently. {@code pinlog release time-zones} writes the library
 * that this class reads. Thread-safe.
 */
public final class TimeZones {
  /** Followed by a zone ID, names the resource that holds the zone's serialized rules. */
  public static final String RESOURCE_PREFIX = "META-INF/pinlog/time-zones/";

  private static final ObjectInputFilter FILTER =
      ObjectInputFilter.Config.createFilter("java.time.**;!*");

  /** The values refer to no release class, so the cache does not keep a release loaded. */
  private static final ClassValue<Map<String, ZoneRules>> CACHES =
      new ClassValue<>() {
        @Override
        protected Map<String, ZoneRules> computeValue(Class<?> releaseClass) {
          return new ConcurrentHashMap<>();
        }
      };

  private TimeZones() {}

  /**
   * Returns the rules of a zone such as {@code Europe/Paris}.
   *
   * @param releaseClass any class of the calling release
   * @throws ZoneRulesException if the release has no rules for {@code zoneId}
   */
  public static ZoneRules getRules(Class<?> releaseClass, String zoneId) {
    return CACHES.get(releaseClass).computeIfAbsent(zoneId, id -> readRules(releaseClass, id));
  }

  /**
   * Returns the instant of a local time. As in {@code LocalDateTime.atZone}, a time in a gap or an
   * overlap has the offset from before the transition.
   */
  public static Instant resolveInstant(LocalDateTime time, ZoneRules rules) {
    return time.toInstant(rules.getOffset(time));
  }

  private static ZoneRules readRules(Class<?> releaseClass, String zoneId) {
    try (InputStream resource = releaseClass.getResourceAsStream("/" + RESOURCE_PREFIX + zoneId)) {
      if (resource == null) {
        throw new ZoneRulesException(
            "The release has no rules for time zone "
                + zoneId
                + "; check the ID, and nest the library from `pinlog release time-zones`");
      }
      ObjectInputStream input = new ObjectInputStream(resource);
      input.setObjectInputFilter(FILTER);
      return (ZoneRules) input.readObject();
    } catch (IOException | ClassNotFoundException e) {
      throw new ZoneRulesException(
          "The release's rules for time zone " + zoneId + " are damaged", e);
    }
  }
}
