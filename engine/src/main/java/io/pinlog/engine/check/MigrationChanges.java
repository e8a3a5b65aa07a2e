package io.pinlog.engine.check;

import com.google.protobuf.ByteString;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.schema.Converter;
import io.pinlog.sdk.Migration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides from bytecode whether a takeover must compute the migrations to a version again. */
public final class MigrationChanges {
  private final Release release;
  private final String streamType;
  private final ClassHierarchy hierarchy;

  private MigrationChanges(Release release, String streamType) {
    this.release = release;
    this.streamType = streamType;
    hierarchy = new ClassHierarchy(release.getArchive());
  }

  /**
   * Returns whether {@code newer} may give a field of {@code logicVersion} another meaning, and
   * migrate to it otherwise. Only steps and views give a field its meaning, so the correction of a
   * migration alone does not count.
   */
  public static boolean mayChangeMeaning(
      Release older, Release newer, String streamType, int logicVersion) {
    MigrationChanges before = new MigrationChanges(older, streamType);
    MigrationChanges after = new MigrationChanges(newer, streamType);
    List<Converter> migrations = after.listMigrations(logicVersion);
    if (migrations.isEmpty()
        || Objects.equals(
            before.computeStepFingerprint(logicVersion),
            after.computeStepFingerprint(logicVersion))) {
      return false;
    }
    return !before
            .computeMigrationFingerprints(logicVersion)
            .containsAll(after.computeMigrationFingerprints(logicVersion))
        || newer.listWorkflows(streamType).stream()
            .map(source -> source.getPin().getLogicVersion())
            .filter(version -> migrations.stream().anyMatch(found -> hasSource(found, version)))
            .anyMatch(
                version ->
                    !Objects.equals(
                        before.computeStepFingerprint(version),
                        after.computeStepFingerprint(version)));
  }

  private static boolean hasSource(Converter migration, int logicVersion) {
    Migration range = Objects.requireNonNull(migration.method().getAnnotation(Migration.class));
    return range.from() <= logicVersion && logicVersion <= Math.max(range.from(), range.through());
  }

  private @Nullable WorkflowDefinition findWorkflow(int logicVersion) {
    return release.listWorkflows(streamType).stream()
        .filter(workflow -> workflow.getPin().getLogicVersion() == logicVersion)
        .findAny()
        .orElse(null);
  }

  private List<Converter> listMigrations(int logicVersion) {
    WorkflowDefinition workflow = findWorkflow(logicVersion);
    return workflow == null ? List.of() : workflow.listMigrations();
  }

  private List<ByteString> computeMigrationFingerprints(int logicVersion) {
    return listMigrations(logicVersion).stream()
        .map(
            migration ->
                Fingerprints.computeConverterFingerprint(
                    Fingerprints.analyzeConverter(
                        migration,
                        release.getWorkflow(streamType, logicVersion).getRootClasses(),
                        hierarchy),
                    release.getArchive()))
        .toList();
  }

  /** Covers what the logic's callbacks and the constructors of its data reach. */
  private @Nullable ByteString computeStepFingerprint(int logicVersion) {
    WorkflowDefinition workflow = findWorkflow(logicVersion);
    if (workflow == null) {
      return null;
    }
    Reachability code = new Reachability(hierarchy, List.of());
    code.addDecodedClasses(workflow.getRootClasses());
    return Fingerprints.computeConverterFingerprint(code, release.getArchive());
  }
}
