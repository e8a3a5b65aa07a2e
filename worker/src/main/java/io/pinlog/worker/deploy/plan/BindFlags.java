package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.worker.deploy.plan.BindingEditor.Cell;
import io.pinlog.worker.deploy.plan.BindingEditor.Entry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The {@code --bind KEY[@VERSIONS]=RELEASE} flags of one request. The last match decides. */
final class BindFlags {
  /** Locks an entry against every JAR. */
  static final int PINNED = 1;

  static final String LIBRARY_PREFIX = "library/";

  private static final String ALL_CONFLICTS = "all";
  private static final Pattern SYNTAX =
      Pattern.compile("([^@=]+?)/?(?:@(\\d{1,9})(?:\\.\\.(\\d{1,9}))?)?=(\\p{Alnum}+)");

  enum Action {
    BIND,
    KEEP,
    UNBIND
  }

  /** {@code release} is empty unless {@code action} is {@code BIND}. */
  record Flag(
      String text, String path, int minVersion, int maxVersion, Action action, ByteString release) {
    boolean matches(Cell cell) {
      String key = BindingKeys.formatKey(cell.key()) + "/";
      return (path.equals(ALL_CONFLICTS) || key.startsWith(path + "/"))
          && cell.version() >= minVersion
          && cell.version() <= maxVersion;
    }
  }

  private final List<Flag> flags = new ArrayList<>();
  private final Set<Flag> libraryFlags = new HashSet<>();
  private final Set<ByteString> releases;
  private final ReleaseCode code;

  /** Throws {@code INVALID_ARGUMENT} unless each flag names one of {@code releases}. */
  BindFlags(List<String> texts, Set<ByteString> releases, ReleaseCode code) {
    this.releases = releases;
    this.code = code;
    texts.forEach(text -> flags.add(parseFlag(text.strip(), releases)));
  }

  boolean isEmpty() {
    return flags.isEmpty();
  }

  /** Returns whether a flag other than {@code all} names {@code key}, which is no handler's. */
  boolean containsKey(BindingKey key) {
    Cell cell = new Cell(key, BindingKeys.ALL_VERSIONS);
    return flags.stream()
        .anyMatch(flag -> !flag.path().equals(ALL_CONFLICTS) && flag.matches(cell));
  }

  static String formatFlag(String target, String value) {
    return "--bind " + target + "=" + value;
  }

  /**
   * Returns the libraries of {@code jar} that the flags accept even if they were replaced. {@link
   * #matchCells} then ignores the flags that name a library.
   */
  Set<String> matchLibraries(ByteString jar) {
    Set<String> acceptedNames = new HashSet<>();
    for (Flag flag : flags) {
      boolean acceptsJar = flag.release().equals(jar) && flag.minVersion() == 0;
      if (flag.path().equals(ALL_CONFLICTS) && acceptsJar) {
        acceptedNames.addAll(code.getLibraryHashes(jar).keySet());
      } else if (flag.path().startsWith(LIBRARY_PREFIX)) {
        String name = flag.path().substring(LIBRARY_PREFIX.length());
        if (!acceptsJar || !code.getLibraryHashes(jar).containsKey(name)) {
          throw createError(
              flag.text(), "a file under lib/ in the deployed JAR, and that JAR's release");
        }
        libraryFlags.add(flag);
        acceptedNames.add(name);
      }
    }
    return acceptedNames;
  }

  /**
   * Finds the flag for each cell that one names, and for each of {@code conflicts}.
   *
   * @param declaredKeys keys that a flag may name although {@code table} lacks them
   */
  Map<Cell, Flag> matchCells(
      BindingEditor table, Collection<BindingKey> declaredKeys, Set<Cell> conflicts) {
    Map<Cell, Flag> matches = new TreeMap<>(Cell.ORDER);
    if (flags.isEmpty()) {
      return matches;
    }
    Set<BindingKey> keys = new TreeSet<>(BindingKeys.ORDER);
    keys.addAll(declaredKeys);
    table.listEntries().keySet().forEach(cell -> keys.add(cell.key()));
    flags.forEach(flag -> keys.addAll(code.listKeys(flag.release())));
    for (Flag flag : flags) {
      if (flag.path().equals(ALL_CONFLICTS)) {
        conflicts.stream().filter(flag::matches).forEach(cell -> matches.putIfAbsent(cell, flag));
        continue;
      } else if (libraryFlags.contains(flag)) {
        continue;
      }
      List<Cell> cells =
          keys.stream()
              .flatMap(key -> table.listRunnableCells(key).stream())
              .filter(flag::matches)
              .toList();
      if (cells.isEmpty() && !repeatsUnbinding(flag)) {
        throw createError(
            flag.text(), "a key that `pinlog release list` shows, and versions only for a handler");
      } else if (flag.action() == Action.BIND
          && cells.stream().noneMatch(cell -> code.hasCode(flag.release(), cell.key()))) {
        throw createError(flag.text(), "a release that has this code");
      }
      cells.forEach(cell -> matches.put(cell, flag));
    }
    return matches;
  }

  /** A rollback may already have unbound the converter that {@code flag} removes. */
  private boolean repeatsUnbinding(Flag flag) {
    return flag.action() == Action.UNBIND
        && releases.stream()
            .flatMap(release -> code.listKeys(release).stream())
            .filter(UnboundConverters::isConverter)
            .anyMatch(key -> flag.matches(new Cell(key, BindingKeys.ALL_VERSIONS)));
  }

  /**
   * Applies the flags of a command that deploys no JAR, and returns the cells that they decide.
   * {@code keep} refers to {@code before}.
   */
  Set<Cell> applyFlags(BindingEditor table, BindingEditor before, Set<Cell> conflicts) {
    List<BindingKey> earlierConverters =
        flags.isEmpty()
            ? List.of()
            : before.listEntries().keySet().stream()
                .map(Cell::key)
                .filter(UnboundConverters::isConverter)
                .toList();
    Map<Cell, Flag> decisions = matchCells(table, earlierConverters, conflicts);
    decisions
        .entrySet()
        .removeIf(
            decision ->
                decision.getValue().action() == Action.BIND
                    && !code.hasCode(decision.getValue().release(), decision.getKey().key()));
    decisions.forEach(
        (cell, flag) -> {
          switch (flag.action()) {
            case BIND -> table.setEntry(cell, new Entry(flag.release(), PINNED));
            case KEEP ->
                Optional.ofNullable(before.findEntry(cell))
                    .ifPresent(kept -> table.setEntry(cell, new Entry(kept.release(), PINNED)));
            case UNBIND -> table.setEntry(cell, null);
          }
        });
    return decisions.keySet();
  }

  private static Flag parseFlag(String text, Set<ByteString> releases) {
    Matcher parts = SYNTAX.matcher(text);
    if (!parts.matches()) {
      throw createError(text, "KEY[@VERSION[..VERSION]]=RELEASE, keep or none");
    }
    String first = parts.group(2);
    String last = parts.group(3) == null ? first : parts.group(3);
    String value = parts.group(4).toLowerCase(Locale.ROOT);
    Action action =
        switch (value) {
          case "keep" -> Action.KEEP;
          case "none" -> Action.UNBIND;
          default -> Action.BIND;
        };
    List<ByteString> matches =
        releases.stream().filter(id -> Hashes.formatHex(id).startsWith(value)).toList();
    if (action == Action.BIND && matches.size() != 1) {
      throw createError(
          text,
          "one release of the application whose SHA-256 starts with %s, not %d"
              .formatted(value, matches.size()));
    }
    return new Flag(
        text,
        parts.group(1),
        first == null ? 0 : Integer.parseInt(first),
        last == null ? Integer.MAX_VALUE : Integer.parseInt(last),
        action,
        action == Action.BIND ? matches.getFirst() : ByteString.EMPTY);
  }

  private static PinlogException createError(String text, String expected) {
    return new PinlogException(
        ErrorCode.INVALID_ARGUMENT, "--bind %.200s: expected %s".formatted(text, expected));
  }
}
