package io.pinlog.transfers;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.RequestExecutor;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.List;

/** Starts workflows through schedules, and runs their remote effects. */
public final class JobWorkload implements ClusterWorkload {
  static final String APPLICATION = "job";

  private static final ByteString JAR =
      ByteString.copyFrom(
          ReleaseCompiler.compileRelease(AccountReleases.readSource("Job", APPLICATION)));

  private final ApplicationOperator operator;
  private final ScheduleOperator schedules;
  private final RemoteEffectService service;

  public JobWorkload(
      TransferEnvironment environment,
      AccountReleases releases,
      RequestExecutor executor,
      JobInvariant.Checker checker) {
    RunContext context = new RunContext(environment, releases);
    operator = new ApplicationOperator(context, executor, APPLICATION);
    schedules = new ScheduleOperator(context, executor, checker);
    service = new RemoteEffectService(context, executor, checker);
  }

  public static List<ByteString> listJars() {
    return List.of(JAR);
  }

  @Override
  public void deployApplications() {
    operator.deployOtherRelease(Hashes.computeSha256(JAR.toByteArray()));
  }

  @Override
  public List<TransferWorkload.Client> listClients() {
    var operatorClient =
        new TransferWorkload.Client("schedule operator", 1_000, schedules::runRandomScript);
    var serviceClient =
        new TransferWorkload.Client("remote service", 200, service::runRandomScript);
    return List.of(operatorClient, operatorClient, serviceClient, serviceClient, serviceClient);
  }

  @Override
  public void finishRun() {
    schedules.finishJobs(service);
  }
}
