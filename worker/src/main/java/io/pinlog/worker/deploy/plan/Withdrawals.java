package io.pinlog.worker.deploy.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionChangeKind;
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.api.v1.WithdrawnWriter;
import io.pinlog.worker.deploy.plan.DeploymentEditor.VersionKey;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Records what a rollback withdraws, from feature level 5: the logic versions that its target
 * lacks, and each {@link WithdrawnWriter}.
 */
public final class Withdrawals {
  private Withdrawals() {}

  /**
   * Completes the plan of a rollback or a reversal, and returns any other unchanged. A version that
   * returns to its shadow needs no writer, because that shadow has compared every stored state.
   *
   * @param generations returns every generation of the application, from 1
   */
  public static Plan recordWithdrawals(
      ApplicationState state,
      RolloutRequest request,
      Supplier<List<GenerationRecord>> generations,
      Plan plan) {
    if (!(request.hasRollback() || request.hasShadowMismatch())
        || plan.deployment().getGeneration() == state.getDeployment().getGeneration()) {
      return plan;
    }
    Deployment.Builder deployment = plan.deployment().toBuilder();
    Set<VersionKey> withdrawnVersions = listVersions(plan, VersionChangeKind.VERSION_WITHDRAWN);
    for (StreamTypeDeployment.Builder type : deployment.getStreamTypesBuilderList()) {
      for (VersionAssignment assignment : type.getVersionsList()) {
        int version = assignment.getLogicVersion();
        if (version > Math.max(type.getStartVersion(), type.getRampVersion())
            || withdrawnVersions.contains(new VersionKey(type.getStreamType(), version))) {
          DeploymentEditor.setWithdrawn(type, version, true);
        }
      }
    }
    if (request.hasRollback()) {
      long target = request.getRollback().getToGeneration();
      List<GenerationRecord> records = generations.get();
      recordWriters(
          deployment,
          state,
          plan,
          records.subList(
              Math.toIntExact(target == 0 ? state.getParentGeneration() : target), records.size()));
    }
    return new Plan(deployment.build(), plan.parentGeneration(), plan.changes(), plan.notes());
  }

  private static void recordWriters(
      Deployment.Builder deployment,
      ApplicationState state,
      Plan plan,
      List<GenerationRecord> undone) {
    Set<VersionKey> restoredVersions = listVersions(plan, VersionChangeKind.VERSION_RESTORED);
    for (StreamTypeDeployment.Builder type : deployment.getStreamTypesBuilderList()) {
      for (VersionAssignment.Builder assignment :
          Iterables.concat(type.getVersionsBuilderList(), type.getSuspendedVersionsBuilderList())) {
        VersionKey key = new VersionKey(type.getStreamType(), assignment.getLogicVersion());
        if (restoredVersions.contains(key)) {
          VersionAssignment current =
              requireNonNull(
                  Deployments.findReplayAssignment(
                      state.getDeployment(), key.streamType(), key.logicVersion()));
          if (!current.getRelease().equals(assignment.getRelease())) {
            addWriters(
                assignment,
                current,
                listWriters(key, current, undone),
                listSourceReleases(
                    DeploymentEditor.getStreamType(plan.deployment(), key.streamType()),
                    assignment.getRelease()));
          }
        }
      }
    }
  }

  private static List<VersionRelease> listSourceReleases(
      StreamTypeDeployment type, ByteString restoredRelease) {
    return Deployments.listAssignments(type).stream()
        .filter(source -> !source.getRelease().equals(restoredRelease))
        .map(
            source ->
                VersionRelease.newBuilder()
                    .setLogicVersion(source.getLogicVersion())
                    .setRelease(source.getRelease())
                    .build())
        .toList();
  }

  private static Set<VersionKey> listVersions(Plan plan, VersionChangeKind kind) {
    return plan.changes().stream()
        .filter(change -> change.getKind() == kind)
        .map(change -> new VersionKey(change.getStreamType(), change.getLogicVersion()))
        .collect(Collectors.toSet());
  }

  private static Set<ByteString> listWriters(
      VersionKey key, VersionAssignment current, List<GenerationRecord> undone) {
    Set<ByteString> writers = new LinkedHashSet<>();
    undone.stream()
        .flatMap(generation -> generation.getPreviousReleasesList().stream())
        .filter(
            previous ->
                key.equals(new VersionKey(previous.getStreamType(), previous.getLogicVersion())))
        .forEach(previous -> writers.add(previous.getRelease()));
    writers.add(current.getRelease());
    writers.remove(ByteString.EMPTY);
    return writers;
  }

  private static void addWriters(
      VersionAssignment.Builder restored,
      VersionAssignment current,
      Set<ByteString> writers,
      List<VersionRelease> sourceReleases) {
    ByteString withdrawn =
        current.getShadowRelease().isEmpty() ? current.getRelease() : current.getShadowRelease();
    Map<ByteString, WithdrawnWriter> entries = new LinkedHashMap<>();
    for (WithdrawnWriter entry : Deployments.listWithdrawnWriters(current)) {
      entries.put(entry.getRelease(), entry);
    }
    // A release that was deployed again has read the states of its own entries.
    for (WithdrawnWriter entry : current.getWithdrawnWritersList()) {
      if (Deployments.containsReader(writers, entry)) {
        writers.add(entry.getRelease());
      }
    }
    for (ByteString writer : writers) {
      WithdrawnWriter.Builder entry =
          WithdrawnWriter.newBuilder().setRelease(writer).setWithdrawnRelease(withdrawn);
      // An earlier rollback has already withdrawn this writer, or a release that reads its states.
      WithdrawnWriter earlier = entries.get(writer);
      if (earlier != null && !writer.equals(current.getRelease())) {
        entry
            .setWithdrawnRelease(earlier.getWithdrawnRelease())
            .addAllRemainingReleases(earlier.getRemainingReleasesList());
      }
      entry.addAllSourceReleases(sourceReleases);
      entries.put(writer, entry.setRestoredRelease(restored.getRelease()).build());
    }
    entries.remove(restored.getRelease());
    restored.clearWithdrawnWriters().addAllWithdrawnWriters(entries.values());
    endChecks(restored);
  }

  /**
   * Ends the check of each writer whose readers are no longer withdrawn, and releases its JARs. A
   * reader that is listed among the withdrawn releases again, as a former shadow, does not undo
   * that. The entry remains so that a later rollback of its reader finds the writer.
   */
  static void endChecks(VersionAssignment.Builder assignment) {
    ByteString soleRelease =
        assignment.getShadowRelease().isEmpty() ? assignment.getRelease() : ByteString.EMPTY;
    Set<ByteString> withdrawn = new HashSet<>(assignment.getWithdrawnReleasesList());
    withdrawn.remove(soleRelease);
    for (WithdrawnWriter.Builder writer : assignment.getWithdrawnWritersBuilderList()) {
      if (writer.getWithdrawnRelease().equals(soleRelease)
          || !Deployments.containsReader(withdrawn, writer.build())) {
        writer.clearRestoredRelease().clearSourceReleases();
      }
    }
  }
}
