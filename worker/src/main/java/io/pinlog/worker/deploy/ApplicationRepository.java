package io.pinlog.worker.deploy;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.pinlog.api.Deployments;
import io.pinlog.api.Hashes;
import io.pinlog.api.Outcomes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.worker.deploy.plan.RolloutTransitions;
import io.pinlog.worker.deploy.plan.Transition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads and writes the applications' entries in the metadata group. Thread-safe; blocks. */
final class ApplicationRepository {
  /** An application's state and its revision, which is 0 before the first deploy. */
  record StoredState(ApplicationState state, long revision) {}

  private static final int MAX_LISTED_FAILURE_COUNT = 50;
  static final int MAX_REFUSAL_COUNT = 1024;
  private static final String STATE_PREFIX = Protocol.APPLICATION_STATE_KEY_PREFIX;
  private static final String GENERATION_PREFIX = "application/generation/";
  private static final String ROLLOUT_PREFIX = "application/rollout/";

  private static final String RELEASE_PREFIX = Protocol.RELEASE_KEY_PREFIX;

  /** Each release of Pinlog has its own manifests, because it computes other fingerprints. */
  private static final String MANIFEST_PREFIX = RELEASE_PREFIX + "v3/";

  /** Those of 0.2.0 and of 0.1.0. */
  private static final List<String> EARLIER_MANIFEST_PREFIXES =
      List.of(RELEASE_PREFIX + "v2/", RELEASE_PREFIX);

  private final RequestExecutor executor;
  private final MetadataClient metadata;

  ApplicationRepository(RequestExecutor executor) {
    this.executor = executor;
    metadata = new MetadataClient(executor);
  }

  StoredState readState(String application) {
    return await(metadata.getEntry(STATE_PREFIX + application))
        .map(entry -> new StoredState(parseState(entry), entry.getRevision()))
        .orElseGet(() -> new StoredState(RolloutTransitions.createInitialState(application), 0));
  }

  List<ApplicationState> listStates() {
    return await(metadata.listEntries(STATE_PREFIX)).stream()
        .map(ApplicationRepository::parseState)
        .toList();
  }

  List<GenerationRecord> listGenerations(String application) {
    return await(metadata.listEntries(GENERATION_PREFIX + application + "/")).stream()
        .map(entry -> parseEntry(entry, GenerationRecord.parser()))
        .toList();
  }

  /** Returns the latest refused and failed rollouts, newest first. */
  List<Rollout> listFailedRollouts(String application) {
    return listOutcomes(ROLLOUT_PREFIX + application + "/").stream()
        .map(entry -> parseEntry(entry, Rollout.parser()))
        .filter(Rollout::hasFailure)
        .limit(MAX_LISTED_FAILURE_COUNT)
        .map(
            rollout ->
                Rollout.newBuilder()
                    .setRequest(rollout.getRequest())
                    .setPhase(rollout.getPhase())
                    .setFailure(rollout.getFailure())
                    .setStartTimeMs(rollout.getStartTimeMs())
                    .build())
        .toList();
  }

  Optional<Rollout> findFinishedRollout(RolloutRequest request) {
    return await(metadata.getEntry(createRolloutKey(request)))
        .map(entry -> parseEntry(entry, Rollout.parser()));
  }

  CompletableFuture<Optional<ReleaseManifest>> findManifest(ByteString release) {
    return findManifest(MANIFEST_PREFIX + Hashes.formatHex(release));
  }

  private CompletableFuture<Optional<ReleaseManifest>> findManifest(String key) {
    return metadata
        .getEntry(key)
        .thenApply(found -> found.map(entry -> parseEntry(entry, ReleaseManifest.parser())));
  }

  Optional<ReleaseManifest> findEarlierManifest(ByteString release) {
    return EARLIER_MANIFEST_PREFIXES.stream()
        .flatMap(prefix -> await(findManifest(prefix + Hashes.formatHex(release))).stream())
        .findFirst();
  }

  List<ImportNamespace> listActiveImports() {
    return await(metadata.listEntries(Protocol.IMPORT_DEFINITION_KEY_PREFIX)).stream()
        .map(entry -> parseEntry(entry, ImportDefinition.parser()).getNamespace())
        .filter(namespace -> !isImportFinished(namespace.getImportName()))
        .toList();
  }

  private boolean isImportFinished(String name) {
    return await(metadata.getEntry(Protocol.IMPORT_PROGRESS_KEY_PREFIX + name))
        .map(entry -> parseEntry(entry, ImportProgress.parser()).getPhase())
        .filter(
            phase ->
                phase == ImportPhase.IMPORT_PHASE_COMPLETED
                    || phase == ImportPhase.IMPORT_PHASE_ABANDONED)
        .isPresent();
  }

  /** Throws {@code OVERLOADED} instead of letting a flood fill the group with {@code refusal}. */
  void checkRefusalCount(String application, Failure refusal) {
    if (await(metadata.listEntries(ROLLOUT_PREFIX + application + "/")).stream()
            .filter(entry -> parseEntry(entry, Rollout.parser()).hasFailure())
            .count()
        >= MAX_REFUSAL_COUNT) {
      throw new PinlogException(
          Failure.newBuilder()
              .setCode(ErrorCode.OVERLOADED)
              .setReason(Outcomes.TOO_MANY_REFUSALS)
              .setMessage(
                  "Application %s has reached its limit of %d refused rollouts in seven days, so this refusal is not final: %s"
                      .formatted(application, MAX_REFUSAL_COUNT, refusal.getMessage()))
              .build());
    }
  }

  /**
   * Deletes the rollout outcomes from before {@code minTimeMs}, except for the latest {@code
   * retainedCount} of each application.
   */
  void deleteOldOutcomes(int retainedCount, long minTimeMs) {
    Map<String, Integer> countsByApplication = new HashMap<>();
    for (MetadataEntry outcome : listOutcomes(ROLLOUT_PREFIX)) {
      String application =
          outcome.getKey().substring(ROLLOUT_PREFIX.length(), outcome.getKey().lastIndexOf('/'));
      if (countsByApplication.merge(application, 1, Integer::sum) > retainedCount
          && parseEntry(outcome, Rollout.parser()).getStartTimeMs() < minTimeMs) {
        deleteEntry(outcome);
      }
    }
  }

  /** Returns the newest first. A restore assigns new revisions, so those only break ties. */
  private List<MetadataEntry> listOutcomes(String keyPrefix) {
    record Outcome(MetadataEntry entry, long startTimeMs) {}
    return await(metadata.listEntries(keyPrefix)).stream()
        .map(entry -> new Outcome(entry, parseEntry(entry, Rollout.parser()).getStartTimeMs()))
        .sorted(
            Comparator.comparingLong(Outcome::startTimeMs)
                .thenComparingLong(outcome -> outcome.entry().getRevision())
                .reversed())
        .map(Outcome::entry)
        .toList();
  }

  /** Racing with a deploy is harmless, because a missing manifest is recomputed from its JAR. */
  void deleteUnusedManifests() {
    List<MetadataEntry> manifests = await(metadata.listEntries(RELEASE_PREFIX));
    Set<String> retainedKeys =
        listStates().stream()
            .flatMap(state -> Deployments.getRetainedReleases(state).stream())
            .map(Hashes::formatHex)
            .flatMap(
                release ->
                    Stream.concat(Stream.of(MANIFEST_PREFIX), EARLIER_MANIFEST_PREFIXES.stream())
                        .map(prefix -> prefix + release))
            .collect(Collectors.toSet());
    manifests.stream()
        .filter(entry -> !retainedKeys.contains(entry.getKey()))
        .forEach(this::deleteEntry);
  }

  /** Also rewrites a state that has {@code note}, so that every transition in flight conflicts. */
  void addNoteToRunningRollouts(String note) {
    for (ApplicationState listed : listStates()) {
      String application = listed.getDeployment().getApplication();
      StoredState stored;
      do {
        stored = readState(application);
      } while (stored.state().hasRollout() && !writeNote(stored, note));
    }
  }

  private boolean writeNote(StoredState stored, String note) {
    ApplicationState.Builder state = stored.state().toBuilder();
    if (!state.getRollout().getNotesList().contains(note)) {
      state.getRolloutBuilder().addNotes(note);
    }
    return writeEntries(
        List.of(
            createEntry(STATE_PREFIX + state.getDeployment().getApplication())
                .setRevision(stored.revision())
                .setValue(state.build().toByteString())
                .build()));
  }

  /** Edits every stored report. States come first, because a rollout moves from there. */
  void updateReports(
      UnaryOperator<ApplicationState> stateUpdate,
      UnaryOperator<GenerationRecord> generationUpdate,
      UnaryOperator<Rollout> outcomeUpdate) {
    updateEntries(STATE_PREFIX, ApplicationRepository::parseState, stateUpdate);
    updateEntries(
        GENERATION_PREFIX, entry -> parseEntry(entry, GenerationRecord.parser()), generationUpdate);
    updateEntries(ROLLOUT_PREFIX, entry -> parseEntry(entry, Rollout.parser()), outcomeUpdate);
  }

  private <T extends MessageLite> void updateEntries(
      String keyPrefix, Function<MetadataEntry, T> parser, UnaryOperator<T> update) {
    boolean hasConflict;
    do {
      hasConflict = false;
      for (MetadataEntry entry : await(metadata.listEntries(keyPrefix))) {
        T stored = parser.apply(entry);
        T updated = update.apply(stored);
        hasConflict |=
            !updated.equals(stored)
                && !writeEntries(
                    List.of(entry.toBuilder().setValue(updated.toByteString()).build()));
      }
    } while (hasConflict);
  }

  private void deleteEntry(MetadataEntry entry) {
    writeEntries(List.of(entry.toBuilder().clearValue().build()));
  }

  /** Stores a manifest unless it is stored already. */
  void storeManifest(ReleaseManifest manifest) {
    writeEntries(
        List.of(
            createEntry(MANIFEST_PREFIX + Hashes.formatHex(manifest.getRelease()))
                .setValue(manifest.toByteString())
                .build()));
  }

  /**
   * Writes {@code transition}, unless the state has changed since {@code expected} was read.
   *
   * @return false if nothing was written, in which case the caller reads and decides again
   */
  boolean writeTransition(StoredState expected, Transition transition) {
    return storeTransition(
        expected,
        ReportRedactor.hasOverlappedPurge(expected.state().getRollout())
            ? new ReportRedactor(executor).redactTransition(transition)
            : transition);
  }

  private boolean storeTransition(StoredState expected, Transition transition) {
    ApplicationState state = transition.state();
    String application = state.getDeployment().getApplication();
    List<MetadataEntry> entries = new ArrayList<>();
    MetadataEntry.Builder stateEntry =
        createEntry(STATE_PREFIX + application).setRevision(expected.revision());
    if (state.getDeployment().getGeneration() > 0) {
      stateEntry.setValue(state.toByteString());
    }
    entries.add(stateEntry.build());
    if (state.hasRollout()) {
      // Deleting an absent key checks that no copy of this request has an outcome.
      entries.add(createEntry(createRolloutKey(state.getRollout().getRequest())).build());
    }
    for (Rollout rollout : transition.finishedRollouts()) {
      entries.add(
          createEntry(createRolloutKey(rollout.getRequest()))
              .setValue(rollout.toByteString())
              .build());
    }
    GenerationRecord generation = transition.generation();
    if (generation != null) {
      String key =
          String.format(
              Locale.ROOT,
              "%s%s/%019d",
              GENERATION_PREFIX,
              application,
              generation.getDeployment().getGeneration());
      entries.add(createEntry(key).setValue(generation.toByteString()).build());
      entries.addAll(createReservations(state.getDeployment()));
    }
    return writeEntries(entries);
  }

  /** Returns the writes that reserve new stream types and projection names, if they are free. */
  List<MetadataEntry> createReservations(Deployment deployment) {
    String application = deployment.getApplication();
    return Stream.concat(
            deployment.getStreamTypesList().stream()
                .map(
                    type ->
                        createReservation(
                            application,
                            Protocol.STREAM_TYPE_KEY_PREFIX + type.getStreamType(),
                            "stream type " + type.getStreamType())),
            deployment.getProjectionsList().stream()
                .map(
                    projection ->
                        createReservation(
                            application,
                            Protocol.PROJECTION_KEY_PREFIX + projection.getName(),
                            "projection name " + projection.getName())))
        .flatMap(Optional::stream)
        .toList();
  }

  private Optional<MetadataEntry> createReservation(
      String application, String key, String description) {
    Optional<String> owner =
        await(metadata.getEntry(key)).map(entry -> entry.getValue().toStringUtf8());
    if (owner.isEmpty()) {
      return Optional.of(createEntry(key).setValue(ByteString.copyFromUtf8(application)).build());
    } else if (owner.get().equals(application)) {
      return Optional.empty();
    }
    throw new PinlogException(
        ErrorCode.RELEASE_REFUSED,
        "Application %s cannot use %s, which %s"
            .formatted(
                application,
                description,
                owner.get().isEmpty()
                    ? "is used without the workflow SDK"
                    : "belongs to application " + owner.get()));
  }

  private boolean writeEntries(List<MetadataEntry> entries) {
    return await(metadata.writeUnlessChanged(entries));
  }

  private static MetadataEntry.Builder createEntry(String key) {
    return MetadataEntry.newBuilder().setKey(key);
  }

  private static String createRolloutKey(RolloutRequest request) {
    return ROLLOUT_PREFIX + request.getApplication() + "/" + request.getRequestId();
  }

  private static ApplicationState parseState(MetadataEntry entry) {
    ApplicationState state = parseEntry(entry, ApplicationState.parser());
    if (state.getFormatVersion() != RolloutTransitions.FORMAT_VERSION) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "Metadata entry %s: expected format version %d, found %d"
              .formatted(
                  entry.getKey(), RolloutTransitions.FORMAT_VERSION, state.getFormatVersion()));
    }
    return state;
  }

  private static <T> T parseEntry(MetadataEntry entry, Parser<T> parser) {
    try {
      return parser.parseFrom(entry.getValue());
    } catch (InvalidProtocolBufferException e) {
      throw new PinlogException(
          ErrorCode.INTERNAL, "Cannot parse metadata entry " + entry.getKey(), e);
    }
  }
}
