package io.pinlog.transfers;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  /** The last generation in which each JAR was offered beside another version of the rows. */
  private final Map<SaleRelease, Long> offerNumbers = new HashMap<>();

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

  /** A ramping JAR has projectors although it need not serve a version. */
  void addRelease(SaleRelease release) {
    deployedReleases.add(release);
    if (release.getRowVersion() != getLastGeneration().current().getRowVersion()) {
      offerNumbers.put(release, getLastGeneration().number());
    }
  }

  /** Returns every deployed projector of {@code rowVersion}. */
  private List<SaleRelease> listProjectors(int rowVersion) {
    return deployedReleases.stream()
        .filter(release -> release.getRowVersion() == rowVersion)
        .toList();
  }

  /** Returns the rows that any generation of {@code rowVersion} may compute from one record. */
  Set<List<String>> listEarlierRows(int rowVersion, int writerVersion) {
    return listRows(listGenerations(rowVersion), writerVersion);
  }

  /**
   * Returns the rows of the deployed version that may come from a record which logic {@code
   * writerVersion} stored in {@code writerGeneration}.
   */
  Set<List<String>> listAllowedRows(int writerVersion, long writerGeneration) {
    int rowVersion = getLastGeneration().current().getRowVersion();
    List<Generation> candidates = new ArrayList<>();
    for (Generation generation : listGenerations(rowVersion)) {
      if (generation.number() <= Math.max(writerGeneration, getFirstNumber())) {
        candidates.clear();
      }
      candidates.add(generation);
    }
    return listRows(candidates, writerVersion);
  }

  private Set<List<String>> listRows(List<Generation> candidates, int writerVersion) {
    Set<List<String>> rows = new LinkedHashSet<>();
    for (Generation generation : candidates) {
      Lists.cartesianProduct(
              SaleRelease.listStoredEvents(writerVersion).stream()
                  .map(event -> listEntries(generation, writerVersion, event))
                  .toList())
          .forEach(entries -> rows.add(entries.stream().flatMap(Optional::stream).toList()));
    }
    return rows;
  }

  /**
   * The current projector applies each event that it reads, and only a newer logic's applies
   * another. No event is omitted that the current logic lacks and the writer's projector reads.
   */
  private List<Optional<String>> listEntries(
      Generation generation, int writerVersion, String event) {
    SaleRelease current = generation.current();
    if (current.readsEvent(event)) {
      return List.of(Optional.of(current + " " + event));
    }
    List<Optional<String>> entries = new ArrayList<>();
    listProjectors(current.getRowVersion()).stream()
        .filter(other -> isNewer(other, generation) && other.readsEvent(event))
        .forEach(other -> entries.add(Optional.of(other + " " + event)));
    SaleRelease writer = generation.writers().get(writerVersion);
    if (writer == null
        || writer.getRowVersion() != current.getRowVersion()
        || !writer.readsEvent(event)
        || SaleRelease.listStoredEvents(current.logicVersion()).contains(event)) {
      entries.add(Optional.empty());
    }
    return entries;
  }

  /** After a rollback, any logic can ramp beside the outdated rows of {@code generation}. */
  private boolean isNewer(SaleRelease release, Generation generation) {
    return release.logicVersion() > generation.current().logicVersion()
        || offerNumbers.getOrDefault(release, 0L) > generation.number();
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
