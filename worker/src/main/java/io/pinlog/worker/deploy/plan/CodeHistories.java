package io.pinlog.worker.deploy.plan;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.CodeHistory;
import io.pinlog.api.v1.CodeHistory.Succession;
import io.pinlog.engine.check.DeclaredMethods;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * Which code has succeeded which. New code is taken to include what it replaces. Code that was
 * deployed before includes only what it replaced then, so it reveals a branch that lacks a fix. So
 * does any one member of new code.
 */
final class CodeHistories {
  /**
   * A release that had the code before a deploy.
   *
   * @param isConcurrent whether it comes from another branch, so that new code need not include it
   * @param isChecked whether its replacement has passed the stale check of members, or had a flag.
   *     One from before that check counts too, unless it is a hotfix
   */
  record Predecessor(
      ByteString release, boolean isReplaced, boolean isConcurrent, boolean isChecked) {}

  private static final int MAX_SUCCESSION_COUNT = 64;
  private static final int MAX_MEMBER_SUCCESSION_COUNT = 256;
  private static final int MAX_PATCH_COUNT = 1_024;

  /** The fingerprints of all libraries together. */
  private static final String LIBRARIES = "libraries";

  /** Followed by a file's name without its version: the content hashes of that library. */
  private static final String LIBRARY_PREFIX = "library/";

  /** Followed by the name of another history: the members of that code. */
  private static final String MEMBERS_PREFIX = "members/";

  /**
   * Followed by the name of another history: each deleted method precedes its deploy, which
   * precedes the methods that it has added. It only tells a restored class from a new one with the
   * same name.
   */
  private static final String DELETIONS_PREFIX = MEMBERS_PREFIX + "deleted/";

  /** The content hashes that patches have replaced. No number of deploys displaces them. */
  private static final String PATCHED_LIBRARIES = "patched-libraries";

  /** The IDs of ramping releases and of their patched copies. */
  private static final String PATCHED_RAMPS = "patched-ramps";

  private static final Pattern VERSION_SUFFIX = Pattern.compile("(-\\d[^/]*)?\\.jar$");

  private record MemberChange(String name, long earlier, long later) {}

  private final ReleaseCode code;
  private final Map<String, List<Succession>> histories = new TreeMap<>();

  CodeHistories(List<CodeHistory> stored, ReleaseCode code) {
    this.code = code;
    stored.forEach(
        history -> histories.put(history.getName(), new ArrayList<>(history.getSuccessionsList())));
  }

  boolean isKnown(ByteString release, BindingKey key) {
    return isKnown(getHistory(key), getClasses(release, key));
  }

  /** Returns whether any deploy has replaced the classes of {@code release}. */
  boolean hasReplacedClasses(ByteString release, BindingKey key) {
    long classes = getClasses(release, key);
    return getHistory(key).stream().anyMatch(step -> step.getEarlier() == classes);
  }

  /** Returns whether the classes of {@code bound} have replaced those of {@code release}. */
  boolean hasOlderClasses(ByteString release, ByteString bound, BindingKey key) {
    return !code.haveSameClasses(release, bound, key)
        && precedes(getHistory(key), getClasses(release, key), getClasses(bound, key), true);
  }

  /**
   * Returns whether the classes of {@code release} are known, and not to include the bound ones.
   */
  boolean hasStaleClasses(ByteString release, ByteString bound, BindingKey key) {
    if (code.haveSameClasses(release, bound, key)) {
      return false;
    }
    return hasOlderClasses(release, bound, key)
        || (isKnown(release, key) && isKnown(bound, key) && !isIncluded(bound, release, key));
  }

  /**
   * Finds a member of new code that was deployed before, and either has not succeeded the one in
   * {@code bound}, or was replaced by it.
   */
  Optional<String> findStaleMember(ByteString release, ByteString bound, BindingKey key) {
    List<Succession> history = getHistory(MEMBERS_PREFIX + getName(key));
    if (history.isEmpty()
        || code.haveSameMembers(release, bound, key)
        || (isKnown(release, key) && !code.haveSameClasses(release, bound, key))) {
      return Optional.empty();
    }
    return listMemberChanges(bound, release, key).stream()
        .filter(change -> isKnown(history, change.earlier()) && isKnown(history, change.later()))
        .filter(
            change ->
                !precedes(history, change.earlier(), change.later(), true)
                    || precedes(
                        history,
                        /* earlier= */ change.later(),
                        /* later= */ change.earlier(),
                        true))
        .map(MemberChange::name)
        .findFirst()
        .or(() -> findRenamedMember(release, bound, key, history));
  }

  /** Returns the fingerprints of the methods of {@code release} that {@code other} lacks. */
  private Map<String, Long> listOwnMethods(ByteString release, ByteString other, BindingKey key) {
    Map<String, Long> methods = new TreeMap<>(code.getMemberFingerprints(release, key));
    methods
        .keySet()
        .removeIf(
            name ->
                !code.getDeclaredMethods(release).containsMethod(name)
                    || !code.getDeclaredMethods(other).lacksMethod(name));
    return methods;
  }

  private static Set<Long> saltMembers(Map<String, Long> fingerprints) {
    Set<Long> salted = new TreeSet<>();
    fingerprints.forEach((name, fingerprint) -> salted.add(computeSalt(name) ^ fingerprint));
    return salted;
  }

  private void recordDeletions(ByteString release, BindingKey key, Predecessor predecessor) {
    String name = DELETIONS_PREFIX + getName(key);
    Set<Long> deleted = saltMembers(listOwnMethods(predecessor.release(), release, key));
    Set<Long> added = saltMembers(listOwnMethods(release, predecessor.release(), key));
    if (!predecessor.isChecked()) {
      added.removeIf(method -> isKnown(getHistory(name), method));
    }
    if (!deleted.isEmpty() && !added.isEmpty()) {
      long deploy = shorten(predecessor.release().concat(release));
      deleted.forEach(method -> append(name, method, deploy, false));
      added.forEach(method -> append(name, deploy, method, false));
    }
  }

  /**
   * Finds a member of {@code release} that {@code bound} lacks, and whose code a deploy has
   * replaced. The replacement can only live on in a member of {@code bound} that {@code release}
   * lacks. Without one, the member was deleted, and its name is free.
   */
  private Optional<String> findRenamedMember(
      ByteString release, ByteString bound, BindingKey key, List<Succession> history) {
    Map<String, Long> members = code.getMemberFingerprints(release, key);
    Set<String> boundNames = code.getMemberFingerprints(bound, key).keySet();
    if (members.keySet().containsAll(boundNames)) {
      return Optional.empty();
    }
    // A revert makes replaced code the latest again.
    Set<Long> replaced = new HashSet<>();
    for (Succession step : history) {
      replaced.add(step.getEarlier());
      replaced.remove(step.getLater());
    }
    return members.entrySet().stream()
        .filter(member -> !boundNames.contains(member.getKey()))
        .filter(member -> replaced.contains(computeSalt(member.getKey()) ^ member.getValue()))
        .filter(
            member ->
                !DeclaredMethods.isUndeclared(member.getValue())
                    || !isMemberOfNewClass(release, bound, key, member.getKey()))
        .map(Map.Entry::getKey)
        .sorted()
        .findFirst();
  }

  /**
   * Returns whether {@code bound} lacks the member's class, and that has methods of which none was
   * deployed before. It then shares only its name with an earlier class.
   */
  private boolean isMemberOfNewClass(
      ByteString release, ByteString bound, BindingKey key, String memberName) {
    String className = memberName.substring(0, memberName.lastIndexOf('.'));
    Map<String, Long> methods = listOwnMethods(release, bound, key);
    methods.keySet().removeIf(name -> !name.startsWith(className + "."));
    return !code.getMemberFingerprints(bound, key).containsKey(className)
        && !methods.isEmpty()
        && saltMembers(methods).stream()
            .noneMatch(
                method ->
                    isKnown(getHistory(MEMBERS_PREFIX + getName(key)), method)
                        || isKnown(getHistory(DELETIONS_PREFIX + getName(key)), method));
  }

  /** Two members may have equal code. */
  private static long computeSalt(String memberName) {
    return shorten(ByteString.copyFromUtf8(memberName));
  }

  private List<MemberChange> listMemberChanges(
      ByteString earlier, ByteString later, BindingKey key) {
    Map<String, Long> laterMembers = code.getMemberFingerprints(later, key);
    List<MemberChange> changes = new ArrayList<>();
    new TreeMap<>(code.getMemberFingerprints(earlier, key))
        .forEach(
            (name, fingerprint) -> {
              Long other = laterMembers.get(name);
              if (other != null && !other.equals(fingerprint)) {
                long salt = computeSalt(name);
                changes.add(new MemberChange(name, salt ^ fingerprint, salt ^ other));
              }
            });
    return changes;
  }

  /** A known member succeeds another only by a checked replacement, which may be a revert. */
  private void recordMembers(ByteString release, BindingKey key, List<Predecessor> predecessors) {
    String name = MEMBERS_PREFIX + getName(key);
    List<Succession> before = List.copyOf(getHistory(name));
    for (Predecessor other : predecessors) {
      recordDeletions(release, key, other);
      for (MemberChange change : listMemberChanges(other.release(), release, key)) {
        if (other.isChecked() || !isKnown(before, change.later())) {
          append(name, change.earlier(), change.later(), false);
        }
      }
    }
  }

  /**
   * Returns whether the classes of {@code later} were written on top of those of {@code earlier}.
   */
  boolean isIncluded(ByteString earlier, ByteString later, BindingKey key) {
    return !code.haveSameClasses(earlier, later, key)
        && precedes(getHistory(key), getClasses(earlier, key), getClasses(later, key), false);
  }

  boolean hasOlderLibraries(ByteString release, ByteString bound, BindingKey key) {
    long own = getLibraries(release, key);
    long other = getLibraries(bound, key);
    return (own != other && precedes(getHistory(LIBRARIES), own, other, true))
        || !listReplacedLibraries(release, bound, /* includesDeploys= */ true).isEmpty();
  }

  /**
   * Returns the libraries of {@code release} that {@code other} lacks, and that a patch replaced.
   *
   * @param includesDeploys also returns those that deploys replaced by a library of {@code other}
   */
  List<String> listReplacedLibraries(
      ByteString release, ByteString other, boolean includesDeploys) {
    List<String> names = new ArrayList<>();
    listOwnLibraries(release, other)
        .forEach(
            (name, hash) -> {
              String historyName = getLibraryHistoryName(name);
              List<Succession> history = getHistory(historyName);
              if (getHistory(PATCHED_LIBRARIES).stream().anyMatch(step -> step.getEarlier() == hash)
                  || (includesDeploys
                      && listOwnLibraries(other, release).values().stream()
                          .anyMatch(later -> precedes(history, hash, later, true)))) {
                names.add(name);
              }
            });
    return names;
  }

  /** Records the libraries of {@code replaced} of which {@code release} has another version. */
  void recordLibraries(ByteString replaced, ByteString release) {
    Map<String, Long> additions = new HashMap<>();
    listOwnLibraries(release, replaced)
        .forEach((name, hash) -> additions.put(getLibraryHistoryName(name), hash));
    listOwnLibraries(replaced, release)
        .forEach(
            (name, earlier) -> {
              String historyName = getLibraryHistoryName(name);
              Long later = additions.get(historyName);
              // After a deliberate downgrade, the next upgrade needs no flag.
              if (later != null
                  && !precedes(
                      getHistory(historyName), /* earlier= */ later, /* later= */ earlier, true)) {
                append(historyName, earlier, later, false);
              }
            });
  }

  void recordPatch(ByteString original, ByteString patched) {
    recordLibraries(original, patched);
    Map<String, Long> additions = listOwnLibraries(patched, original);
    listOwnLibraries(original, patched)
        .forEach(
            (name, earlier) -> {
              long later = additions.getOrDefault(name, 0L);
              List<Succession> history =
                  histories.computeIfAbsent(PATCHED_LIBRARIES, _ -> new ArrayList<>());
              history.removeIf(step -> step.getEarlier() == earlier || step.getEarlier() == later);
              history.add(Succession.newBuilder().setEarlier(earlier).setLater(later).build());
              history.subList(0, Math.max(0, history.size() - MAX_PATCH_COUNT)).clear();
            });
  }

  void recordPatchedRamp(ByteString original, ByteString patched) {
    append(PATCHED_RAMPS, shorten(original), shorten(patched), false);
  }

  /** Returns whether {@code rampRelease} is {@code release}, or its copy after some patches. */
  boolean isSameRamp(ByteString release, ByteString rampRelease) {
    return release.equals(rampRelease)
        || precedes(getHistory(PATCHED_RAMPS), shorten(release), shorten(rampRelease), true);
  }

  /** Returns the hashes, by file name, of the libraries that {@code other} has under no name. */
  private Map<String, Long> listOwnLibraries(ByteString release, ByteString other) {
    Map<String, Long> libraries = new TreeMap<>();
    if (!code.haveSameLibraries(release, other)) {
      Set<ByteString> otherHashes = Set.copyOf(code.getLibraryHashes(other).values());
      code.getLibraryHashes(release)
          .forEach(
              (name, hash) -> {
                if (!otherHashes.contains(hash)) {
                  libraries.put(name, shorten(hash));
                }
              });
    }
    return libraries;
  }

  private static String getLibraryHistoryName(String fileName) {
    return LIBRARY_PREFIX + VERSION_SUFFIX.matcher(fileName).replaceFirst("");
  }

  /** Records that {@code release} is bound to {@code key}. */
  void recordDeploy(ByteString release, BindingKey key, Collection<Predecessor> predecessors) {
    List<Predecessor> changed =
        predecessors.stream()
            .filter(other -> !code.haveSameClasses(other.release(), release, key))
            .toList();
    boolean isKnown = !changed.isEmpty() && isKnown(release, key);
    for (Predecessor other : changed) {
      if (!isKnown || other.isReplaced()) {
        append(
            getName(key),
            getClasses(other.release(), key),
            getClasses(release, key),
            isKnown || other.isConcurrent());
      }
    }
    recordMembers(
        release,
        key,
        predecessors.stream()
            .filter(other -> !code.haveSameMembers(other.release(), release, key))
            .filter(other -> other.isChecked() || (!isKnown && !other.isConcurrent()))
            .toList());
    predecessors.stream()
        .filter(Predecessor::isReplaced)
        .map(other -> getLibraries(other.release(), key))
        .forEach(other -> append(LIBRARIES, other, getLibraries(release, key), false));
  }

  void recordReplacement(ByteString replaced, ByteString release, BindingKey key) {
    recordDeploy(
        release, key, List.of(new Predecessor(replaced, true, false, /* isChecked= */ false)));
  }

  /** Adds the members and single libraries of a succession that only has whole fingerprints. */
  void recordDetails(ByteString replaced, ByteString release, BindingKey key) {
    boolean isWholeRevert =
        hasOlderClasses(release, replaced, key)
            && hasOlderClasses(/* release= */ replaced, /* bound= */ release, key);
    if (isWholeRevert || isIncluded(replaced, release, key)) {
      // A hotfix of a lower version lacks the changes of a ramp, but does not revert them.
      boolean isChecked =
          code.getHighestVersion(release, key.getStreamType())
              >= code.getHighestVersion(replaced, key.getStreamType());
      recordMembers(release, key, List.of(new Predecessor(replaced, true, false, isChecked)));
    }
    long earlier = getLibraries(replaced, key);
    long later = getLibraries(release, key);
    if (earlier != later
        && precedes(getHistory(LIBRARIES), earlier, later, true)
        && !hasOlderLibraries(release, replaced, key)) {
      recordLibraries(replaced, release);
    }
  }

  /**
   * Adds the members in which the first deploy after hotfixes differs from the last one before
   * them. Unlike a hotfix, it lacks a change of {@code replaced} only if it reverts that.
   */
  void recordMerge(ByteString replaced, ByteString release, BindingKey key) {
    if (hasOlderClasses(/* release= */ replaced, /* bound= */ release, key)) {
      recordMembers(
          release, key, List.of(new Predecessor(replaced, true, false, /* isChecked= */ true)));
    }
  }

  /** Adds a change to only an override of a library's method, which no whole fingerprint shows. */
  void recordCallbacks(ByteString replaced, ByteString release, BindingKey key) {
    if (code.haveSameClasses(replaced, release, key)
        && !code.haveSameMembers(replaced, release, key)) {
      recordMembers(
          release, key, List.of(new Predecessor(replaced, true, false, /* isChecked= */ true)));
    }
  }

  List<CodeHistory> listHistories() {
    return histories.entrySet().stream()
        .map(
            history ->
                CodeHistory.newBuilder()
                    .setName(history.getKey())
                    .addAllSuccessions(history.getValue())
                    .build())
        .toList();
  }

  private void append(String name, long earlier, long later, boolean isForced) {
    if (earlier == later) {
      return;
    }
    List<Succession> history = histories.computeIfAbsent(name, _ -> new ArrayList<>());
    if (!precedes(history, earlier, later, isForced)) {
      history.add(
          Succession.newBuilder().setEarlier(earlier).setLater(later).setForced(isForced).build());
      int maxCount =
          name.startsWith(MEMBERS_PREFIX) ? MAX_MEMBER_SUCCESSION_COUNT : MAX_SUCCESSION_COUNT;
      history.subList(0, Math.max(0, history.size() - maxCount)).clear();
    }
  }

  private static boolean isKnown(List<Succession> history, long fingerprint) {
    return history.stream()
        .anyMatch(step -> step.getEarlier() == fingerprint || step.getLater() == fingerprint);
  }

  private static boolean precedes(
      List<Succession> history, long earlier, long later, boolean followsForced) {
    return listSuccessors(history, earlier, followsForced).contains(later);
  }

  /** Includes {@code earlier}. */
  private static Set<Long> listSuccessors(
      List<Succession> history, long earlier, boolean followsForced) {
    Set<Long> reached = new HashSet<>(Set.of(earlier));
    for (int count = 0; count < reached.size(); ) {
      count = reached.size();
      for (Succession step : history) {
        if ((followsForced || !step.getForced()) && reached.contains(step.getEarlier())) {
          reached.add(step.getLater());
        }
      }
    }
    return reached;
  }

  /** A projector has one history for all its projection versions. */
  static String getName(BindingKey key) {
    return BindingKeys.formatCode(key.toBuilder().clearProjectionVersion().build());
  }

  private List<Succession> getHistory(BindingKey key) {
    return getHistory(getName(key));
  }

  private List<Succession> getHistory(String name) {
    return histories.getOrDefault(name, List.of());
  }

  private long getClasses(ByteString release, BindingKey key) {
    return shorten(code.getFingerprint(release, key));
  }

  private long getLibraries(ByteString release, BindingKey key) {
    return shorten(code.getLibraryFingerprint(release, key));
  }

  private static long shorten(ByteString fingerprint) {
    return Hashing.sha256().hashBytes(fingerprint.asReadOnlyByteBuffer()).asLong();
  }
}
