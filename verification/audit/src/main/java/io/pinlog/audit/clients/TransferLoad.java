package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;

import com.google.common.base.Ascii;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Probe;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ReleaseClient;
import io.pinlog.local.cluster.Polling;
import io.pinlog.transfers.AccountReleases;
import io.pinlog.transfers.TransferEnvironment;
import io.pinlog.transfers.TransferInvariant;
import io.pinlog.transfers.TransferWorkload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link TransferWorkload} in real time, and records its checks as probes. */
final class TransferLoad implements TransferEnvironment {
  private static final Logger LOG = LoggerFactory.getLogger(TransferLoad.class);

  private final AuditRecord record;
  private final PinlogClient client;
  private final AccountReleases releases;
  private final TransferWorkload workload;
  private volatile String archiveUrl = "";

  TransferLoad(PinlogClient client, AuditRecord record, String runId) {
    this.record = record;
    this.client = client;
    releases = new AccountReleases("-" + runId);
    workload = new TransferWorkload(this, releases, client);
  }

  List<String> listStreamTypes() {
    return releases.listApplications();
  }

  /** With an empty {@code archiveUrl}, expired tickets are not archived. */
  void deployApplications(String archiveUrl) {
    this.archiveUrl = archiveUrl;
    uploadReleases(client);
    workload.deployApplications();
  }

  void startClients(ClientScheduler scheduler) {
    for (TransferWorkload.Client each : workload.listClients()) {
      scheduler.repeatAction(
          "transfer " + each.name(),
          Duration.ofMillis(each.intervalMs()),
          1,
          each.action()::accept);
    }
  }

  void runBackup(BooleanSupplier backup) {
    workload.runBackup(backup);
  }

  void finishRun() {
    probeCompletion("transfers", workload);
  }

  /** Lets a cluster that was restored in the middle of the run drain, and checks it likewise. */
  void finishRestoredRun(PinlogClient restoredClient) {
    // A backup must hold the retained JARs. The repairs may also deploy others.
    ReleaseClient jars = new ReleaseClient(restoredClient);
    await(new DeployClient(restoredClient).listApplications()).stream()
        .flatMap(state -> Deployments.getRetainedReleases(state).stream())
        .forEach(release -> await(jars.downloadRelease(release)));
    uploadReleases(restoredClient);
    TransferWorkload restored = workload.createRestoredRun(restoredClient);
    if (!archiveUrl.isEmpty()) {
      restored.takeOverArchive();
    }
    probeCompletion("restored transfers", restored);
  }

  /** The notice period exceeds the duration of a backup under faults. */
  @Override
  public RetentionPolicy.Builder createPolicyTemplate() {
    return RetentionPolicy.newBuilder()
        .setArchiveUrl(archiveUrl)
        .setNoticePeriodMs(Duration.ofMinutes(2).toMillis());
  }

  @Override
  public long getTimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public void sleepFor(long durationMs) {
    Polling.sleepFor(Duration.ofMillis(durationMs));
  }

  @Override
  public void checkCondition(
      TransferInvariant invariant, boolean condition, Supplier<String> description) {
    record.addProbe(
        Check.valueOf(invariant.name()),
        "transfers",
        Probe.OK,
        condition ? Probe.OK : description.get());
  }

  @Override
  public void reportLongWait(String description) {
    LOG.info("Waiting, because {}", Ascii.truncate(description.replace('\n', ' '), 300, "..."));
  }

  @Override
  public void writeTrace(Supplier<String> line) {
    LOG.atDebug().log(line);
  }

  private void uploadReleases(PinlogClient target) {
    DeployClient deploys = new DeployClient(target);
    releases.listJars().forEach(jar -> await(deploys.uploadRelease(jar::asReadOnlyByteBuffer)));
  }

  private void probeCompletion(String name, TransferWorkload run) {
    String outcome = Probe.OK;
    try {
      run.finishRun();
    } catch (RuntimeException e) {
      LOG.error("The {} did not finish", name, e);
      outcome = e.toString();
    }
    record.addProbe(Check.AUDIT_CLIENT_FINISHES, name, Probe.OK, outcome);
  }
}
