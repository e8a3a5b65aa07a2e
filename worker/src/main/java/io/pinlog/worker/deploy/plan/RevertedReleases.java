package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.PatchOptions;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.Supplier;
import io.pinlog.api.v1.SupplierKind;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionRelease;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The releases of reverted takeovers. The generations between a takeover and its reversal may have
 * one as their current release or as a supplier, which a reversal or a rollback must not keep.
 */
final class RevertedReleases {
  private record Reversal(ByteString release, long takeoverGeneration, long lastGeneration) {}

  private final List<GenerationRecord> generations;
  private final Set<Reversal> reversals = new LinkedHashSet<>();

  /** Finds the reversals in {@code generations}, which has every generation from 1. */
  RevertedReleases(List<GenerationRecord> generations) {
    this.generations = generations;
    for (int index = 0; index < generations.size(); index++) {
      if (generations.get(index).getRequest().hasShadowMismatch()) {
        for (VersionRelease replaced : generations.get(index).getPreviousReleasesList()) {
          addReversal(replaced, index + 1);
        }
      }
    }
  }

  /** Also counts the takeover that is not finalized in {@code state} as reverted. */
  static RevertedReleases assumeReversal(
      ApplicationState state, List<GenerationRecord> generations) {
    RevertedReleases reverted = new RevertedReleases(generations);
    long takeoverGeneration = state.getTakeoverGeneration();
    if (takeoverGeneration != 0) {
      for (ByteString release : reverted.listDeployedReleases(takeoverGeneration)) {
        reverted.reversals.add(new Reversal(release, takeoverGeneration, generations.size()));
      }
    }
    return reverted;
  }

  /**
   * Returns whether reverting the takeover that is not finalized can make {@code release} current,
   * now or after a rollback that keeps the takeover.
   */
  static boolean canRestoreRelease(
      ApplicationState state, List<GenerationRecord> generations, ByteString release) {
    RevertedReleases reverted = assumeReversal(state, generations);
    return state.getTakeoverGeneration() != 0
        && LongStream.rangeClosed(state.getTakeoverGeneration(), generations.size())
            .anyMatch(
                generation -> {
                  Deployment restored = reverted.findUnrevertedDeployment(generation);
                  return restored.getGeneration() != generation
                      && restored.getCurrentRelease().equals(release);
                });
  }

  /** Returns {@code generation}, or its last ancestor whose current release is not reverted. */
  Deployment findUnrevertedDeployment(long generation) {
    GenerationRecord record = getGeneration(generation);
    while (record.getParentGeneration() > 0
        && isReverted(record.getDeployment(), record.getDeployment().getCurrentRelease())) {
      record = getGeneration(record.getParentGeneration());
    }
    return record.getDeployment();
  }

  /** Finds the takeover that is in effect in {@code deployment}, if it was reverted later. */
  Optional<GenerationRecord> findRevertedTakeover(Deployment deployment) {
    return listReversals(deployment)
        .findFirst()
        .map(reversal -> getGeneration(reversal.takeoverGeneration()));
  }

  boolean isReverted(Deployment deployment, ByteString release) {
    return findReversal(deployment, release).isPresent();
  }

  /**
   * Returns the later deploys in effect in {@code last} whose release is not reverted, oldest
   * first.
   */
  List<GenerationRecord> listDeploysAfter(GenerationRecord takeover, Deployment last) {
    List<GenerationRecord> deploys = new ArrayList<>();
    // The generation after each parent is a deploy or a patch.
    for (long parent = getGeneration(last.getGeneration()).getParentGeneration();
        parent >= takeover.getDeployment().getGeneration();
        parent = getGeneration(parent).getParentGeneration()) {
      GenerationRecord deploy = getGeneration(parent + 1);
      if (deploy.getRequest().hasDeploy()
          && !isReverted(last, deploy.getRequest().getDeploy().getRelease())) {
        deploys.add(deploy);
      }
    }
    return deploys.reversed();
  }

  Deployment getDeploymentBefore(GenerationRecord generation) {
    return getGeneration(generation.getDeployment().getGeneration() - 1).getDeployment();
  }

  /**
   * Puts what supplied the code before the takeover in the position of each reverted supplier of
   * {@code base}. That supplier ranks last, because nothing else may have its code.
   */
  Deployment replaceSuppliers(Deployment base, ApplicationState state) {
    Set<ByteString> retainedReleases = Deployments.getRetainedReleases(state);
    Deployment.Builder replaced = base.toBuilder().clearSuppliers();
    List<Supplier> revertedSuppliers = new ArrayList<>();
    for (Supplier supplier : base.getSuppliersList()) {
      SupplierKind kind = Suppliers.getCodeKind(supplier);
      Reversal reversal = findReversal(base, supplier.getRelease()).orElse(null);
      ByteString original = findOriginalRelease(base, supplier.getRelease());
      if (!original.equals(supplier.getRelease()) && retainedReleases.contains(original)) {
        replaced.addSuppliers(supplier.toBuilder().setRelease(original));
        continue;
      }
      if (reversal == null || !isHandlerOrConverter(supplier)) {
        replaced.addSuppliers(supplier);
        continue;
      }
      Deployment earlier = getGeneration(reversal.takeoverGeneration() - 1).getDeployment();
      List<Supplier> replacements = new ArrayList<>(earlier.getSuppliersList());
      replacements.addFirst(
          Supplier.newBuilder().setKind(kind).setRelease(earlier.getCurrentRelease()).build());
      replacements.stream()
          .filter(
              other ->
                  Suppliers.getCodeKind(other) == kind
                      && retainedReleases.contains(other.getRelease()))
          .forEach(replaced::addSuppliers);
      revertedSuppliers.add(supplier);
    }
    replaced.clearPatchedProjectors();
    for (PatchOptions.Replacement entry : base.getPatchedProjectorsList()) {
      ByteString original = findOriginalRelease(base, entry.getPatched());
      replaced.addPatchedProjectors(entry.toBuilder().setPatched(original));
      if (!original.equals(entry.getPatched())) {
        // A build may have adopted the reverted release.
        replaced.addPatchedProjectorsBuilder().setOriginal(entry.getPatched()).setPatched(original);
      }
    }
    if (base.getSuppliersList().stream()
        .anyMatch(
            supplier ->
                isHandlerOrConverter(supplier) && isReverted(base, supplier.getRelease()))) {
      addOwnHandlers(state.getDeployment(), replaced);
    }
    return replaced.addAllSuppliers(revertedSuppliers).build();
  }

  private static boolean isHandlerOrConverter(Supplier supplier) {
    return Suppliers.getCodeKind(supplier) == SupplierKind.SUPPLIER_HANDLER
        || supplier.getKind() == SupplierKind.SUPPLIER_CONVERTER;
  }

  /** Returns {@code release}, or its original if a reverted patch has created it. */
  ByteString findOriginalRelease(Deployment deployment, ByteString release) {
    return findReversal(deployment, release).stream()
        .map(reversal -> getGeneration(reversal.takeoverGeneration()).getRequest().getPatch())
        .flatMap(patch -> patch.getReplacementsList().stream())
        .filter(replacement -> replacement.getPatched().equals(release))
        .map(PatchOptions.Replacement::getOriginal)
        .findFirst()
        .orElse(release);
  }

  /** The planner resolves each of these suppliers to its version's own release. */
  private static void addOwnHandlers(Deployment current, Deployment.Builder base) {
    for (StreamTypeDeployment type : current.getStreamTypesList()) {
      for (VersionAssignment assignment : type.getVersionsList()) {
        if (assignment.getLogicVersion() <= type.getStartVersion()) {
          base.addSuppliersBuilder()
              .setKind(SupplierKind.SUPPLIER_VERSION_HANDLER)
              .setStreamType(type.getStreamType())
              .setSchemaVersion(assignment.getLogicVersion());
        }
      }
    }
  }

  /** A reversal also changes versions that its takeover had only resumed. */
  private void addReversal(VersionRelease replaced, long reversalGeneration) {
    for (long generation = reversalGeneration - 1; generation > 1; generation--) {
      if (getGeneration(generation).getPreviousReleasesList().stream()
          .anyMatch(
              other ->
                  other.getStreamType().equals(replaced.getStreamType())
                      && other.getLogicVersion() == replaced.getLogicVersion())) {
        List<ByteString> releases = listDeployedReleases(generation);
        if (releases.contains(replaced.getRelease())) {
          // A patch also replaces releases that serve no version.
          for (ByteString release : releases) {
            reversals.add(new Reversal(release, generation, reversalGeneration));
          }
        }
        return;
      }
    }
  }

  private Optional<Reversal> findReversal(Deployment deployment, ByteString release) {
    return listReversals(deployment)
        .filter(reversal -> reversal.release().equals(release))
        .findFirst();
  }

  private Stream<Reversal> listReversals(Deployment deployment) {
    return reversals.stream()
        .filter(
            reversal ->
                reversal.takeoverGeneration() <= deployment.getGeneration()
                    && deployment.getGeneration() <= reversal.lastGeneration());
  }

  /** Omits a release that was already current, which a reversal does not change. */
  private List<ByteString> listDeployedReleases(long generation) {
    RolloutRequest request = getGeneration(generation).getRequest();
    ByteString earlierRelease = getGeneration(generation - 1).getDeployment().getCurrentRelease();
    Stream<ByteString> releases =
        request.hasDeploy()
            ? Stream.of(request.getDeploy().getRelease())
            : request.getPatch().getReplacementsList().stream()
                .filter(replacement -> !replacement.getPatched().equals(replacement.getOriginal()))
                .map(PatchOptions.Replacement::getPatched);
    return releases.filter(release -> !release.equals(earlierRelease)).toList();
  }

  private GenerationRecord getGeneration(long generation) {
    return generations.get(Math.toIntExact(generation - 1));
  }
}
