package io.pinlog.worker.replay;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.Deployments;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.ReplayMismatch;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.List;

/**
 * Stores the last mismatch of each release and logic version in the metadata group. An entry names
 * no stream, so that no deletion has to remove it. Every method blocks.
 */
public final class ReplayMismatches {
  private static final String KEY_PREFIX = "replay/mismatch/";

  /** How long the status shows a mismatch that does not recur. */
  private static final Duration REPORT_DURATION = Duration.ofDays(1);

  private final MetadataClient metadata;
  private final WorkerEnvironment environment;

  public ReplayMismatches(RequestExecutor executor, WorkerEnvironment environment) {
    this.environment = environment;
    metadata = new MetadataClient(executor);
  }

  /** A concurrent write has stored the same finding, so its conflict is ignored. */
  void putMismatch(ReplayMismatch mismatch) {
    String key =
        createKey(mismatch.getStreamType(), mismatch.getLogicVersion(), mismatch.getRelease());
    MetadataEntry entry =
        MetadataEntry.newBuilder()
            .setKey(key)
            .setValue(mismatch.toByteString())
            .setRevision(await(metadata.getEntry(key)).map(MetadataEntry::getRevision).orElse(0L))
            .build();
    await(metadata.writeUnlessChanged(List.of(entry)));
  }

  public boolean hasMismatch(String streamType, int logicVersion, ByteString release) {
    return await(metadata.getEntry(createKey(streamType, logicVersion, release))).isPresent();
  }

  /** Adds to each application the recent mismatches of the releases that still serve it. */
  public List<ApplicationState> addMismatches(List<ApplicationState> states) {
    long nowMs = environment.getTimeMs();
    List<ReplayMismatch> mismatches =
        await(metadata.listEntries(KEY_PREFIX)).stream()
            .map(ReplayMismatches::parseEntry)
            .filter(mismatch -> nowMs - mismatch.getTimeMs() < REPORT_DURATION.toMillis())
            .toList();
    return states.stream()
        .map(
            state ->
                state.toBuilder()
                    .addAllReplayMismatches(
                        mismatches.stream().filter(found -> isServing(state, found)).toList())
                    .build())
        .toList();
  }

  private static boolean isServing(ApplicationState state, ReplayMismatch mismatch) {
    VersionAssignment assignment =
        Deployments.findAssignment(
            state.getDeployment(), mismatch.getStreamType(), mismatch.getLogicVersion());
    return assignment != null && assignment.getRelease().equals(mismatch.getRelease());
  }

  private static String createKey(String streamType, int logicVersion, ByteString release) {
    return KEY_PREFIX + streamType + "/" + logicVersion + "/" + Hashes.formatHex(release);
  }

  private static ReplayMismatch parseEntry(MetadataEntry entry) {
    try {
      return ReplayMismatch.parseFrom(entry.getValue());
    } catch (InvalidProtocolBufferException e) {
      throw new PinlogException(
          ErrorCode.INTERNAL, "Malformed metadata entry " + entry.getKey(), e);
    }
  }
}
