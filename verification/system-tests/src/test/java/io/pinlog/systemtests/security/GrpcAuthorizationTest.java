package io.pinlog.systemtests.security;

import static io.pinlog.api.v1.TokenRole.ROLE_ADMIN;
import static io.pinlog.api.v1.TokenRole.ROLE_DEPLOY;
import static io.pinlog.api.v1.TokenRole.ROLE_NODE;
import static io.pinlog.api.v1.TokenRole.ROLE_READ;
import static io.pinlog.api.v1.TokenRole.ROLE_WRITE;
import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.MethodDescriptorProto;
import com.google.protobuf.DescriptorProtos.ServiceDescriptorProto;
import com.google.protobuf.Message;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServerReflectionResponse;
import io.grpc.reflection.v1.ServiceResponse;
import io.pinlog.api.v1.CompleteEffectRequest;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.FailEffectRequest;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.PutScheduleRequest;
import io.pinlog.api.v1.ReleaseChunk;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.SearchIndex;
import io.pinlog.api.v1.SearchRequest;
import io.pinlog.api.v1.TriggerScheduleRequest;
import io.pinlog.client.DeployClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.security.AccessMatrix.Access;
import io.pinlog.systemtests.security.AccessMatrix.Scope;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Enumerates the gRPC methods of a running node through server reflection. */
class GrpcAuthorizationTest {
  private static final SecuredCluster CLUSTER = SecuredCluster.createSingleNode();
  @RegisterExtension static final ClusterExtension EXTENSION = CLUSTER.extension;

  private static AccessMatrix matrix;
  private static GrpcProbe probe;

  @BeforeAll
  static void createTokens() throws IOException {
    matrix = new AccessMatrix(CLUSTER);
    probe = new GrpcProbe(CLUSTER.openChannel());
  }

  @AfterAll
  static void closeChannel() {
    probe.channel().shutdownNow();
  }

  @TestFactory
  Stream<DynamicTest> everyMethodChecksTokenRoleAndApplication() throws Exception {
    List<DynamicTest> tests = new ArrayList<>();
    for (ServiceResponse service :
        callReflection(ServerReflectionRequest.newBuilder().setListServices(""))
            .getListServicesResponse()
            .getServiceList()) {
      FileDescriptorProto file =
          FileDescriptorProto.parseFrom(
              callReflection(
                      ServerReflectionRequest.newBuilder()
                          .setFileContainingSymbol(service.getName()))
                  .getFileDescriptorResponse()
                  .getFileDescriptorProto(0));
      ServiceDescriptorProto descriptor =
          file.getServiceList().stream()
              .filter(candidate -> service.getName().endsWith("." + candidate.getName()))
              .findFirst()
              .orElseThrow();
      for (MethodDescriptorProto method : descriptor.getMethodList()) {
        String name = service.getName() + "/" + method.getName();
        tests.add(DynamicTest.dynamicTest(name, () -> checkMethod(name, method)));
      }
    }
    assertThat(tests)
        .extracting(DynamicTest::getDisplayName)
        .contains("pinlog.v1.ExchangeService/Exchange");
    return tests.stream();
  }

  @Test
  void deployRecordsTheCallerInsteadOfTheNameThatItSent() throws Exception {
    String token = CLUSTER.createToken("grpc-deployer", ROLE_DEPLOY, "counter");
    ReleaseChunk jar =
        ReleaseChunk.newBuilder()
            .setData(ByteString.copyFrom(Files.readAllBytes(Examples.getReleaseJar("counter-v1"))))
            .build();
    ReleaseManifest manifest =
        ReleaseManifest.parseFrom(
            await(probe.callMethod(token, "pinlog.v1.DeployService/UploadRelease", jar))
                .toByteString());
    RolloutRequest request =
        RolloutRequest.newBuilder()
            .setRequestId("r1")
            .setApplication(manifest.getApplication())
            .setRequestedBy("admin")
            .setDeploy(DeployOptions.newBuilder().setRelease(manifest.getRelease()))
            .build();

    Rollout rollout =
        Rollout.parseFrom(
            await(probe.callMethod(token, "pinlog.v1.DeployService/RunRollout", request))
                .toByteString());

    assertThat(rollout.getPhase()).isEqualTo(RolloutPhase.ROLLOUT_COMPLETED);
    assertThat(await(new DeployClient(EXTENSION.getClient()).listGenerations("counter")))
        .extracting(generation -> generation.getRequest().getRequestedBy())
        .containsExactly("grpc-deployer");
  }

  private static void checkMethod(String name, MethodDescriptorProto method) throws Exception {
    Message request = createRequest(method.getInputType());
    AccessMatrix.Operation operation =
        token -> SecuredCluster.getOutcome(probe.callMethod(token, name, request));
    if (name.startsWith("grpc.health.v1.Health/")) {
      assertThat(operation.sendRequest("")).isNotIn("UNAUTHENTICATED", "PERMISSION_DENIED");
    } else {
      matrix.checkOperation(
          getExpectedAccess(method.getName()),
          name.contains("ConsumerGroupService") ? matrix.withConsumerGroup(operation) : operation);
    }
  }

  private static Access getExpectedAccess(String methodName) {
    return switch (methodName) {
      case "Exchange", "ServerReflectionInfo", "GetClusterStatus", "ListApplications" ->
          new Access(ROLE_READ, Scope.ANY);
      case "ReadStream",
          "ListStreams",
          "Subscribe",
          "GetWorkflow",
          "GetResult",
          "GetProjection",
          "ListGenerations" ->
          new Access(ROLE_READ, Scope.APPLICATION);
      case "AcquireStream", "Handoff", "Append", "Signal", "CancelWorkflow", "UnparkWorkflow" ->
          new Access(ROLE_WRITE, Scope.APPLICATION);
      case "ListDeliveries", "Search", "ListIndexes" -> new Access(ROLE_READ, Scope.APPLICATION);
      case "FailDelivery", "RequestCancellation", "RetryTask", "CancelTask" ->
          new Access(ROLE_WRITE, Scope.APPLICATION);
      case "ListGroups" -> new Access(ROLE_READ, Scope.ANY);
      case "FollowStream", "GetGroup" -> new Access(ROLE_READ, Scope.APPLICATION);
      case "PollBatch", "AcknowledgeBatch", "ExtendBatch", "ReleaseBatch" ->
          new Access(ROLE_WRITE, Scope.APPLICATION);
      case "PutGroup", "DeleteGroup" -> new Access(ROLE_DEPLOY, Scope.APPLICATION);
      case "GetEffectStatus" -> new Access(ROLE_READ, Scope.APPLICATION);
      case "PollEffects", "HeartbeatEffect", "CompleteEffect", "FailEffect" ->
          new Access(ROLE_WRITE, Scope.APPLICATION);
      case "GetSchedule", "ListSchedules" -> new Access(ROLE_READ, Scope.APPLICATION);
      case "PauseSchedule", "ResumeSchedule", "TriggerSchedule" ->
          new Access(ROLE_WRITE, Scope.APPLICATION);
      case "PutSchedule", "DeleteSchedule" -> new Access(ROLE_DEPLOY, Scope.APPLICATION);
      case "PurgeCluster" -> new Access(ROLE_ADMIN, Scope.CLUSTER);
      case "GetRetentionPolicy", "ListRetentionPolicies", "PreviewRetentionPolicy" ->
          new Access(ROLE_READ, Scope.APPLICATION);
      case "DeleteWorkflow", "DeleteStream", "SetRetentionPolicy", "RemoveRetentionPolicy" ->
          new Access(ROLE_ADMIN, Scope.APPLICATION);
      case "UploadRelease" -> new Access(ROLE_DEPLOY, Scope.ANY);
      case "RunRollout", "ResetWorkflow", "CreateIndex", "DeleteIndex" ->
          new Access(ROLE_DEPLOY, Scope.APPLICATION);
      default -> new Access(ROLE_NODE, Scope.CLUSTER);
    };
  }

  private static Message createRequest(String typeName) throws ReflectiveOperationException {
    if (!typeName.startsWith(".pinlog.")) {
      return Empty.getDefaultInstance();
    }
    var request =
        (Message.Builder)
            Class.forName(typeName.replace(".pinlog.", "io.pinlog.api."))
                .getMethod("newBuilder")
                .invoke(null);
    if (request instanceof HandoffRequest.Builder handoff) {
      handoff.setStreamId("claim/a");
    } else if (request instanceof RetentionPolicy.Builder policy) {
      policy.setClosedAfterMs(3_600_000);
    } else if (request instanceof RolloutRequest.Builder rollout) {
      rollout.setRollback(RollbackOptions.getDefaultInstance());
    } else if (request instanceof CompleteEffectRequest.Builder completion) {
      completion.setNoEvent(true);
    } else if (request instanceof FailEffectRequest.Builder failure) {
      failure.setMessage("down");
    } else if (request instanceof PutScheduleRequest.Builder put) {
      AccessMatrix.fillFields(put);
      put.getScheduleBuilder().setCron("@yearly").getSignalBuilder().setType("Filed");
      return put.build();
    } else if (request instanceof TriggerScheduleRequest.Builder trigger) {
      trigger.setTimeMs(1_700_000_000_000L);
    } else if (request instanceof SearchRequest.Builder search) {
      search.setWhere("amount > 1");
    } else if (request instanceof SearchIndex.Builder index) {
      index.addFields("amount");
    }
    return AccessMatrix.fillFields(request).build();
  }

  private static ServerReflectionResponse callReflection(ServerReflectionRequest.Builder request)
      throws IOException {
    return ServerReflectionResponse.parseFrom(
        await(
                probe.callMethod(
                    CLUSTER.adminToken,
                    ServerReflectionGrpc.getServerReflectionInfoMethod().getFullMethodName(),
                    request.build()))
            .toByteString());
  }
}
