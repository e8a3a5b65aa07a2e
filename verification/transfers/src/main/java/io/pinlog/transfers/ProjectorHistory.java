package io.pinlog.transfers;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Derives from the deployments which projectors may have computed a row. Not thread-safe. */
final class ProjectorHistory {
  /** A deployment. {@code writers} has the release of each logic version, also if suspended. */
  record Generation(long number, SaleRelease current, Map<Integer, SaleRelease> writers) {}

  private final Consumer<ProjectorPath> pathCounter;
  private final Set<SaleRelease> deployedReleases = new LinkedHashSet<>();

  /** For each release that has been current, the oldest generation whose rows it may continue. */
  private final Map<SaleRelease, Long> firstNumbers = new HashMap<>();

  private final List<Generation> generations = new ArrayList<>();
  private long versionChangeNumber;

  ProjectorHistory(Consumer<ProjectorPath> pathCounter) {
    this.pathCounter = pathCounter;
  }

  Generation getLastGeneration() {
    return generations.getLast();
  }

  /** Returns the last generation that changed the projection's version. */
  long getVersionChangeNumber() {
    return versionChangeNumber;
  }

  void addGeneration(Generation next) {
    SaleRelease current = next.current();
    boolean keepsRows =
        !generations.isEmpty()
            && getLastGeneration().current().getRowVersion() == current.getRowVersion();
    if (!firstNumbers.containsKey(current) && !listGenerations(current.getRowVersion()).isEmpty()) {
      pathCounter.accept(
          keepsRows ? ProjectorPath.PROJECTOR_FIXED : ProjectorPath.ROW_VERSION_REUSED);
    }
    firstNumbers.merge(current, keepsRows ? getFirstNumber() : next.number(), Math::min);
    versionChangeNumber = keepsRows ? versionChangeNumber : next.number();
    generations.add(next);
    deployedReleases.add(current);
    deployedReleases.addAll(next.writers().values());
  }

  /** Returns every deployed projector of {@code rowVersion}. */
  List<SaleRelease> listProjectors(int rowVersion) {
    return deployedReleases.stream()
        .filter(release -> release.getRowVersion() == rowVersion)
        .toList();
  }

  /**
   * Returns the projectors that may apply, to rows of the deployed version, a record that logic
   * {@code writerVersion} stored in {@code writerGeneration}.
   */
  List<SaleRelease> listAllowedProjectors(int writerVersion, long writerGeneration) {
    int rowVersion = getLastGeneration().current().getRowVersion();
    List<Generation> candidates = new ArrayList<>();
    for (Generation generation : listGenerations(rowVersion)) {
      if (generation.number() <= Math.max(writerGeneration, getFirstNumber())) {
        candidates.clear();
      }
      candidates.add(generation);
    }
    return listProjectors(rowVersion).stream()
        .filter(
            projector ->
                candidates.stream()
                    .anyMatch(generation -> isAllowed(projector, generation, writerVersion)))
        .toList();
  }

  /** A fallback must add an event, and no event that a newer logic's projector reads is omitted. */
  private static boolean isAllowed(
      SaleRelease projector, Generation generation, int writerVersion) {
    SaleRelease current = generation.current();
    SaleRelease writer = generation.writers().get(writerVersion);
    List<String> events = projector.listReadEvents(writerVersion);
    return (projector.equals(current) || !current.listReadEvents(writerVersion).containsAll(events))
        && (writer == null
            || writerVersion <= current.logicVersion()
            || writer.getRowVersion() != current.getRowVersion()
            || events.containsAll(writer.listReadEvents(writerVersion)));
  }

  private long getFirstNumber() {
    return requireNonNull(firstNumbers.get(getLastGeneration().current()));
  }

  private List<Generation> listGenerations(int rowVersion) {
    return generations.stream()
        .filter(generation -> generation.current().getRowVersion() == rowVersion)
        .toList();
  }
}
