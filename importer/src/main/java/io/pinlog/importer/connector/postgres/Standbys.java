package io.pinlog.importer.connector.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The standbys to which a source could fail over, as of one query. A promotion replays all WAL that
 * a standby has flushed, so a fence that every one has flushed survives it.
 *
 * <p>A disconnected standby shows only by its slot, by synchronous_standby_names, or because an
 * earlier query has seen it.
 */
final class Standbys {
  /** Only a logical WAL sender has a database. The other columns need pg_read_all_stats. */
  private static final String SENDERS_SQL =
      """
      SELECT application_name, host(client_addr), slot_name,
        (SELECT datid IS NULL FROM pg_stat_get_activity(sender.pid)),
        coalesce(flush_lsn, restart_lsn) - '0/0', state, temporary IS FALSE
      FROM pg_stat_replication sender LEFT JOIN pg_replication_slots ON active_pid = pid
      """;

  /** A slot without a restart_lsn has never had a standby, unless it has lost its WAL. */
  private static final String SLOTS_SQL =
      """
      SELECT slot_name FROM pg_replication_slots
      WHERE slot_type = 'physical' AND (restart_lsn IS NOT NULL OR wal_status = 'lost')
      """;

  /**
   * The slot, application name and address with which this server followed its former primary. A
   * promotion keeps the settings. Only a role with pg_read_all_settings sees primary_conninfo.
   */
  private static final String OWN_NAMES_SQL =
      """
      SELECT current_setting('primary_slot_name'),
        (SELECT coalesce(substring(setting FROM '\\mapplication_name *= *''([^'']*)'''),
            substring(setting FROM '\\mapplication_name *= *([^ &]+)'),
            nullif(current_setting('cluster_name'), ''), 'walreceiver')
          FROM pg_settings WHERE name = 'primary_conninfo' AND setting <> ''),
        host(inet_server_addr())
      """;

  /** These programs stream WAL, but cannot be promoted. */
  private static final Set<String> BACKUP_PROGRAMS =
      Set.of("pg_basebackup", "pg_receivewal", "barman_receive_wal");

  private static final Pattern COUNTED_NAMES =
      Pattern.compile("(?is)\\s*(?:FIRST|ANY)?\\s*([0-9]{1,9})\\s*\\((.*)\\)\\s*");

  private record Sender(
      String name,
      @Nullable String address,
      @Nullable String slot,
      boolean isPhysical,
      long flushLsn,
      @Nullable String state,
      boolean hasPermanentSlot) {
    String formatIdentity() {
      return address == null ? name : name + "@" + address;
    }

    Stream<String> streamNames() {
      return Stream.concat(Stream.of(name, formatIdentity()), Stream.ofNullable(slot));
    }

    boolean isStandby() {
      return isPhysical && !BACKUP_PROGRAMS.contains(name) && !"backup".equals(state);
    }
  }

  private final List<Sender> senders;
  private final List<String> idleSlots;
  private final String synchronousNames;

  Standbys(Database.Session session) {

    senders =
        session.queryRows(
            SENDERS_SQL,
            row ->
                new Sender(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    row.getBoolean(4),
                    row.getLong(5),
                    row.getString(6),
                    row.getBoolean(7)));
    idleSlots =
        session.queryTexts(SLOTS_SQL).stream()
            .filter(slot -> senders.stream().noneMatch(sender -> slot.equals(sender.slot())))
            .toList();
    synchronousNames = session.queryTexts("SHOW synchronous_standby_names").getFirst();
  }

  /**
   * Names the connected standbys. Even a permanent slot can be dropped while its standby is down.
   */
  Set<String> listConnectedStandbys() {
    return senders.stream()
        .filter(Sender::isStandby)
        .filter(sender -> !"startup".equals(sender.state()))
        .map(
            sender ->
                sender.hasPermanentSlot() ? requireNonNull(sender.slot()) : sender.formatIdentity())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Returns the entry of {@code knownStandbys} that stands for the promoted server itself. Returns
   * empty if that is ambiguous, because the wrong entry would let a cutover pass another standby.
   */
  static Optional<String> findOwnName(Database.Session session, List<String> knownStandbys) {
    return session
        .queryRows(
            OWN_NAMES_SQL,
            row -> {
              String name = row.getString(2);
              List<String> sameNames =
                  knownStandbys.stream()
                      .filter(known -> name != null && (known + "@").startsWith(name + "@"))
                      .toList();
              return Stream.concat(
                      Stream.of(row.getString(1), name + "@" + row.getString(3)),
                      sameNames.size() == 1 ? sameNames.stream() : Stream.empty())
                  .filter(knownStandbys::contains)
                  .findFirst();
            })
        .getFirst();
  }

  /**
   * Describes a standby that may lack the WAL below {@code lsn}.
   *
   * @param knownStandbys earlier results of {@link #listConnectedStandbys}
   */
  Optional<String> findLaggingStandby(
      long lsn, Collection<String> knownStandbys, List<String> ignoredNames) {
    return Stream.concat(
            Stream.of(idleSlots.stream(), knownStandbys.stream(), streamAbsentSynchronousNames())
                .flatMap(names -> names)
                .filter(name -> !isConnected(name) || idleSlots.contains(name))
                .filter(name -> !ignoredNames.contains(name))
                .map(name -> describeStandby(name, "it is not connected")),
            senders.stream()
                .filter(sender -> sender.isStandby() && sender.flushLsn() < lsn)
                .filter(sender -> sender.streamNames().noneMatch(ignoredNames::contains))
                .map(
                    sender ->
                        describeStandby(
                            sender.formatIdentity(),
                            sender.state() == null && sender.slot() == null
                                ? "its position is hidden until the importer's role has pg_read_all_stats"
                                : "it lags")))
        .findFirst();
  }

  private boolean isConnected(String name) {
    return senders.stream().flatMap(Sender::streamNames).anyMatch(name::equalsIgnoreCase);
  }

  /** The wildcard stands for as many standbys as a commit waits for. */
  private Stream<String> streamAbsentSynchronousNames() {
    Matcher counted = COUNTED_NAMES.matcher(synchronousNames);
    boolean hasCount = counted.matches();
    boolean lacksStandbys =
        senders.stream().filter(Sender::isStandby).count()
            < (hasCount ? Integer.parseInt(counted.group(1)) : 1);
    return Splitter.on(',')
        .trimResults()
        .omitEmptyStrings()
        .splitToStream(hasCount ? counted.group(2) : synchronousNames)
        .map(name -> name.replace("\"", ""))
        .filter(name -> !name.equals("*") || lacksStandbys);
  }

  private static String describeStandby(String name, String cause) {
    return "the source's standby '%s' to flush the WAL, so that the fence survives a failover: %s. If it will never be promoted, name it in source.ignoreStandbys"
        .formatted(name, cause);
  }
}
