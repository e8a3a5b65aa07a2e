package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.worker.deploy.plan.BindingEditor.Cell;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;

/** The cells that a deploy could not bind without a guess, and the refusal that lists them. */
final class Conflicts {
  private static final int MAX_LISTED_COUNT = 20;

  /** In order of precedence. Each text has the placeholder for the other release. */
  enum Reason {
    STALE(
        "the JAR has code of an earlier deploy, which lacks the change in release %s, as in a branch that lacks a fix",
        "revert to the JAR's code"),
    OTHER_BRANCH(
        "the JAR has code of an earlier deploy, which lacks the change in release %s unless its branch had merged that, as in a branch that lacks a fix",
        "run the JAR's code, if it includes that change"),
    STALE_MEMBER(
        "the JAR has it as in an earlier deploy, without the change in release %s, as in a branch that lacks a fix",
        "run the JAR's code"),
    STALE_LIBRARIES(
        "the JAR has libraries that a later deploy or patch replaced by those of release %s",
        "revert to the JAR's libraries"),
    REMOVED_FIX(
        "the JAR has code that a later deploy replaced before it was removed, as in a branch that lacks a fix",
        "run the JAR's code"),
    LOCK(
        "it is locked to release %s, by a hotfix or by --bind, and the JAR has other code",
        "run the JAR's code, if it includes that change"),
    HOTFIX(
        "the JAR changes it, but a higher logic version has the code of release %s",
        "run the JAR's code there too"),
    OUTDATED(
        "the JAR changes it, but its logic version is outdated, so it would stay on release %s",
        "run the JAR's code"),
    OMISSION(
        "the JAR omits it, and release %s has ramped other code than the start version's",
        "run the ramp's code"),
    PROJECTION_VERSION(
        "the JAR changes the projection's version, but may lack a fix in the projector of release %s, which is locked or later",
        "build the projection with the JAR's code"),
    ROW_SHAPE(
        "release %s applies events that the JAR's projector lacks, to rows of another shape. Add those events to the projector",
        "");

    private final String cause;
    private final String effect;

    Reason(String cause, String effect) {
      this.cause = cause;
      this.effect = effect;
    }

    /** Returns false if the other code has no entry under the cell's key. */
    boolean canKeepEntry() {
      return this != PROJECTION_VERSION && this != REMOVED_FIX;
    }
  }

  /** {@code member} is empty unless the conflict is about one member of the code. */
  private record Conflict(Reason reason, ByteString other, String member) {}

  private record Line(String code, Conflict conflict) {}

  private final Map<Cell, Conflict> conflicts = new TreeMap<>(Cell.ORDER);

  /** By file name: a release that lacks the JAR's copy of that library. */
  private final Map<String, ByteString> libraryConflicts = new TreeMap<>();

  /** The logic of a JAR always runs with its own libraries, so there is nothing to keep. */
  void addLibraryConflict(String fileName, ByteString otherRelease) {
    libraryConflicts.putIfAbsent(fileName, otherRelease);
  }

  void addConflict(Cell cell, Reason reason, ByteString otherRelease) {
    conflicts.putIfAbsent(cell, new Conflict(reason, otherRelease, ""));
  }

  void addMemberConflict(Cell cell, String member, ByteString otherRelease) {
    conflicts.putIfAbsent(cell, new Conflict(Reason.STALE_MEMBER, otherRelease, member));
  }

  Set<Cell> listCells() {
    return conflicts.keySet();
  }

  /** Throws {@code RELEASE_REFUSED} if {@code decisions} leave a conflict open. */
  void requireDecisions(Map<Cell, BindFlags.Flag> decisions, ByteString release) {
    Map<Line, IntSummaryStatistics> versionsByLine = new LinkedHashMap<>();
    conflicts.forEach(
        (cell, conflict) -> {
          BindFlags.Flag flag = decisions.get(cell);
          if (flag == null
              || (!conflict.reason().canKeepEntry() && flag.action() != BindFlags.Action.BIND)) {
            versionsByLine
                .computeIfAbsent(
                    new Line(BindingKeys.formatCode(cell.key()), conflict),
                    _ -> new IntSummaryStatistics())
                .accept(cell.version());
          }
        });
    if (versionsByLine.isEmpty() && libraryConflicts.isEmpty()) {
      return;
    }
    List<String> lines = new ArrayList<>();
    libraryConflicts.forEach(
        (name, other) ->
            lines.add(
                "%s: a later deploy or patch replaced the JAR's copy, which release %s lacks, as in a branch that lacks a fix. Build the JAR with the new library, or pass %s to run the JAR's logic and additions with its copy."
                    .formatted(
                        BindFlags.LIBRARY_PREFIX + name,
                        ReleaseCode.formatRelease(other),
                        BindFlags.formatFlag(
                            BindFlags.LIBRARY_PREFIX + name, ReleaseCode.formatRelease(release)))));
    versionsByLine.forEach((line, versions) -> lines.add(formatLine(line, versions, release)));
    StringJoiner message = new StringJoiner("\n  ");
    message.add("The deploy could lose a fix, so nothing has changed:");
    lines.stream().limit(MAX_LISTED_COUNT).forEach(message::add);
    if (lines.size() > 1) {
      message.add(
          "To decide all %d alike, pass %s%s."
              .formatted(
                  lines.size(),
                  BindFlags.formatFlag("all", ReleaseCode.formatRelease(release)),
                  libraryConflicts.isEmpty() ? " or " + BindFlags.formatFlag("all", "keep") : ""));
    }
    throw new PinlogException(ErrorCode.RELEASE_REFUSED, message.toString());
  }

  private static String formatLine(Line line, IntSummaryStatistics versions, ByteString release) {
    String target = line.code() + BindingKeys.formatVersions(versions.getMin(), versions.getMax());
    Reason reason = line.conflict().reason();
    ByteString other = line.conflict().other();
    String keep =
        !reason.canKeepEntry()
            ? "merge the fix first."
            : BindFlags.formatFlag(target, "keep") + " to leave it as it is.";
    String choices =
        reason.effect.isEmpty()
            ? "Or pass " + keep
            : "Pass %s to %s, or %s"
                .formatted(
                    BindFlags.formatFlag(
                        target,
                        ReleaseCode.formatRelease(reason == Reason.OMISSION ? other : release)),
                    reason.effect,
                    keep);
    String member = line.conflict().member();
    return "%s: %s. %s"
        .formatted(
            member.isEmpty() ? target : target + ", in " + member,
            reason.cause.replace("%s", ReleaseCode.formatRelease(other)),
            choices);
  }
}
