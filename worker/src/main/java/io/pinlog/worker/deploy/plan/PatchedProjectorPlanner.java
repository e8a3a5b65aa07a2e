package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.PatchOptions.Replacement;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RolloutRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/** Plans {@code Deployment.patched_projectors}, for builds whose release no generation names. */
final class PatchedProjectorPlanner {
  private PatchedProjectorPlanner() {}

  /** The deployments are those of {@link SupplierPlanner#assignSuppliers}. */
  static List<Replacement> planReplacements(
      Deployment previous,
      Deployment base,
      Deployment planned,
      RolloutRequest request,
      Predicate<ByteString> isRetained,
      Function<ByteString, ReleaseManifest> manifests) {
    Map<ByteString, ByteString> replacements = new LinkedHashMap<>();
    List<Replacement> kept = base.getPatchedProjectorsList();
    kept.forEach(entry -> replacements.put(entry.getOriginal(), entry.getPatched()));
    Predicate<ByteString> isUsable =
        isRetained.and(release -> !release.equals(request.getRetirement().getRelease()));
    // The tables of a projection that has returned can have a release that is already retired.
    replacements.remove(request.getRetirement().getRelease());
    replacements.values().removeIf(isUsable.negate());
    List<Replacement> patch = request.getPatch().getReplacementsList();
    replacements.replaceAll((_, release) -> Suppliers.applyReplacements(patch, release));
    for (Replacement entry : patch) {
      if (manifests.apply(entry.getOriginal()).getProjectionsCount() > 0) {
        // The copy of a shadow lacks the earlier patch, which an existing entry has.
        replacements.putIfAbsent(entry.getOriginal(), entry.getPatched());
      }
    }
    replacements.remove(request.getDeploy().getRelease());
    replacements.remove(planned.getCurrentRelease());
    return replacements.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(entry.getValue()))
        .map(
            entry ->
                Replacement.newBuilder()
                    .setOriginal(entry.getKey())
                    .setPatched(entry.getValue())
                    .build())
        .toList();
  }
}
