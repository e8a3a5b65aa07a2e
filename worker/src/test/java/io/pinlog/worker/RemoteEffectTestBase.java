package io.pinlog.worker;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.Task;
import io.pinlog.client.EffectClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deploys a release with the remote effect {@code remote}, and leases one attempt. */
abstract class RemoteEffectTestBase extends WorkerTestBase {
  static final String SOURCE =
      AccountReleases.SOURCE
          .replace(
              "AccountLogic implements ImportLogic<State, Event> {",
              """
                  AccountLogic implements ImportLogic<State, Event>, CancellationHandler<Event> {
                    public Event createCancellationEvent(String reason) { return new Deposit(0); }
                  """)
          .replace(
              "context.scheduleEffect(call.effect(), call);",
              """
                  int count = call.mode().isEmpty() ? 1 : Integer.parseInt(call.mode());
                  for (int index = 0; index < count; index++) context.scheduleEffect(call.effect(), call);
                  """)
          .replace(
              "public static final class HourlyHandler extends Handler {}",
              """
              public static final class HourlyHandler extends Handler {}
              @Effect(type = "account", name = "remote", timeoutMs = 86_400_000, heartbeatTimeoutMs = 600_000)
              public static final class RemoteHandler implements RemoteEffectHandler<Call, Deposit> {
                public Deposit createFailureEvent(Call call, String message) { return new Deposit(1); }
              }
              """);
  static final ByteString REMOTE_HANDLER = AccountReleases.compileRelease(SOURCE);

  void installHandler(ByteString release, long generation) {
    var deployment =
        Deployment.newBuilder()
            .setApplication("account")
            .setGeneration(generation)
            .setCurrentRelease(release);
    deployment
        .addStreamTypesBuilder()
        .setStreamType("account")
        .setStartVersion(1)
        .addVersions(TestPartition.assignVersion(1, release));
    deployment
        .getBindingTableBuilder()
        .addBindingsBuilder()
        .setMinVersion(1)
        .setMaxVersion(1)
        .setRelease(release)
        .getKeyBuilder()
        .setKind(BindingKind.BINDING_HANDLER)
        .setStreamType("account")
        .setName("remote")
        .setEvent("Call")
        .setSchemaVersion(1);
    await(partition.store.installDeployment(TestPartition.GROUP_ID, deployment.build()));
  }

  /** Returns the lease's token. */
  String leaseEffect(EffectClient effects) {
    installHandler(REMOTE_HANDLER, 1_000);
    restartWorker();
    worker.network = this::routeRequest;
    worker.sendDeposit(STREAM, 0);
    worker.sendSignal(STREAM, "Call", "{'effect':'remote','mode':'','logFile':''}");
    return await(effects.pollEffects("test", 1, Duration.ofMinutes(1))).getFirst().getLeaseToken();
  }

  CompletableFuture<Response> routeRequest(Request request) {
    return request.hasStoreCommand() || request.hasStoreQuery()
        ? partition.execute(request)
        : worker.host.handleRequest(request).thenCompose(TestPartition::convertResponse);
  }

  List<Task> listTasks() {
    return await(partition.store.listTasks(STREAM, "", 10)).getTasksList();
  }
}
