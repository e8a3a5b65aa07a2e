package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.sleepFor;

import io.pinlog.api.Hashes;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;
import io.pinlog.client.StoreClient;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Takes the application under load through every kind of rollout, one logic version per cycle. */
final class UpgradeScript {
  private final RecordingClient client;
  private final AuditRecord record;
  private final Releases releases;
  private final String streamType;
  private final Rollouts rollouts;
  private int logicVersion = 1;

  /** Deploys the first version. */
  UpgradeScript(RecordingClient client, AuditRecord record, Releases releases, String streamType) {
    this.client = client;
    this.record = record;
    this.releases = releases;
    this.streamType = streamType;
    this.rollouts = new Rollouts(client, record, streamType);
    rollouts.deployRelease(getRelease(Releases.Variant.ORIGINAL), false);
  }

  void runCycle(SplittableRandom random) {
    Releases.Release original = getRelease(Releases.Variant.ORIGINAL);
    Releases.Release refactored = getRelease(Releases.Variant.REFACTORED);
    String streamId = streamType + "/parked-" + logicVersion;
    client.sendSignal(streamId, Signals.createDeposit(1));
    rollouts.probeRefusal(
        Check.CHANGED_VERSION_NEEDS_TAKEOVER, refactored, false, ErrorCode.RELEASE_REFUSED);
    rollouts.probeRefusal(
        Check.DIVERGENT_RELEASE_IS_REFUSED,
        getRelease(Releases.Variant.DIVERGENT),
        true,
        ErrorCode.DIGEST_MISMATCH);

    rollouts.deployRelease(refactored, true);
    observeReplacement(original, random);
    rollouts.rollBack(false);
    observeReplacement(refactored, random);

    rollouts.runExclusively(() -> triggerShadowMismatch(streamId, original));

    rollouts.deployRelease(refactored, true);
    rollouts.finalizeTakeover();
    observeReplacement(original, random);
    rollouts.replayStreams(original);

    logicVersion++;
    rollouts.deployRelease(getRelease(Releases.Variant.ORIGINAL), false);
    sleepFor(drawInterval(random));
    rollouts.migrateStreams(logicVersion);
  }

  void startRebuild() {
    rollouts.startRebuild(streamType);
  }

  /** The signal parks its stream until the automatic rollback, and then commits on the original. */
  private void triggerShadowMismatch(String streamId, Releases.Release original) {
    rollouts.deployRelease(getRelease(Releases.Variant.LATENT), true);
    SignalRequest signal = client.createSignal(streamId, Signals.createEvent("Adjust", 1, ""));
    Operation<SignalRequest, SignalResponse> call =
        RecordingClient.retryUntil(
            () -> client.sendSignal(client.getRoutedConnection(), signal),
            attempt -> !attempt.isRetryable() && !attempt.hasCode(ErrorCode.STREAM_PARKED));
    record.addProbe(
        Check.SHADOW_MISMATCH_IS_ROLLED_BACK,
        streamId,
        Hashes.formatHex(original.hash()),
        call.isSuccessful()
            ? Hashes.formatHex(
                await(
                        new StoreClient(client.getClient())
                            .readStream(streamId, call.getResponse().getPosition()))
                    .getRecords(0)
                    .getRelease())
            : call);
    rollouts.awaitAutomaticRollout();
  }

  private void observeReplacement(Releases.Release replaced, RandomGenerator random) {
    long startNanos = System.nanoTime();
    sleepFor(drawInterval(random));
    record.replacements.add(
        new AuditRecord.Replacement(replaced.hash(), startNanos, System.nanoTime()));
  }

  private static Duration drawInterval(RandomGenerator random) {
    return Duration.ofMillis(random.nextInt(1_000, 3_000));
  }

  private Releases.Release getRelease(Releases.Variant variant) {
    return releases.getRelease(streamType, logicVersion, variant);
  }
}
