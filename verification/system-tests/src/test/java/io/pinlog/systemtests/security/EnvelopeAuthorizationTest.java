package io.pinlog.systemtests.security;

import static io.pinlog.api.v1.TokenRole.ROLE_NODE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ExchangeServiceGrpc;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.ResponseBatch;
import io.pinlog.api.v1.TokenRole;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.security.AccessMatrix.Access;
import io.pinlog.systemtests.security.AccessMatrix.Scope;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Enumerates the operations of the request envelope from its descriptor. */
class EnvelopeAuthorizationTest {
  /** A role, a scope, and operations or their prefixes. Any other must be refused to all tokens. */
  private static final String EXPECTED_ACCESS =
      """
      READ ANY cluster.get_cluster_map cluster.get_cluster_status cluster.get_node_status
      READ ANY deploy.list_applications store_query.get_partition_state
      READ APPLICATION store_query.read_stream store_query.load_stream store_query.find_record
      READ APPLICATION store_query.list_streams store_query.read_changes workflow.get
      READ APPLICATION projection.get_row projection.list_rows projection.merge_rows
      READ APPLICATION deploy.list_generations store_query.find_requests
      READ APPLICATION upcast_query.read_stream upcast_query.read_changes
      READ CLUSTER import_query
      READ APPLICATION delivery.list
      WRITE APPLICATION delivery.fail
      WRITE APPLICATION store_command.append store_command.declare_stream_type
      WRITE APPLICATION store_command.handoff.stream_id store_command.handoff.stream_type
      WRITE APPLICATION workflow.signal workflow.cancel workflow.unpark
      WRITE APPLICATION workflow.retry_task workflow.cancel_task workflow.request_cancel
      READ APPLICATION await retention.query_archive
      READ APPLICATION effect.get_status
      READ APPLICATION store_query.schedule
      WRITE APPLICATION schedule.pause schedule.resume schedule.trigger
      DEPLOY APPLICATION schedule.put schedule.delete
      WRITE APPLICATION effect.await_grants effect.lease effect.heartbeat effect.complete
      WRITE APPLICATION effect.fail effect.return_lease
      READ APPLICATION store_query.search.search store_query.search.list_indexes
      DEPLOY APPLICATION store_command.search.create store_command.search.delete
      READ ANY store_query.consumer_group.list
      DEPLOY APPLICATION store_command.consumer_group.create store_command.consumer_group.delete
      WRITE APPLICATION store_query.consumer_group store_command.consumer_group
      DEPLOY APPLICATION workflow.reset workflow.reset_with_actions
      DEPLOY ANY blob.get_status blob.write_chunk blob.fetch deploy.inspect_release
      DEPLOY APPLICATION deploy.rollout.deploy deploy.rollout.rollback deploy.rollout.patch
      DEPLOY APPLICATION deploy.rollout.finalize_takeover deploy.job.replay deploy.job.migration
      DEPLOY APPLICATION projection.rebuild deploy.rollout.retirement deploy.rollout.change_build
      DEPLOY CLUSTER deploy.job.collect_snapshots blob.read_chunk
      DEPLOY ANY blob.replicate
      ADMIN CLUSTER cluster.finalize_upgrade cluster.purge retention.prepare_purge
      READ APPLICATION retention.read_archive retention.get_status retention.preview
      DEPLOY APPLICATION retention.replay_archive
      ADMIN APPLICATION retention.delete_workflow retention.delete_stream retention.set_policy
      ADMIN CLUSTER retention.create_archive retention.check_archive retention.hold_deletions
      ADMIN ANY token.list token.revoke
      ADMIN CLUSTER token.spread_revocations backup_query restore_command check_mapping
      ADMIN CLUSTER backup_request
      ADMIN CLUSTER token.create import_command cluster.initialize_cluster cluster.declare_lost
      ADMIN CLUSTER cluster.update_map.drain_node cluster.update_map.remove_node cluster.scrub
      ADMIN CLUSTER cluster.update_map.change_settings cluster.update_map.split.request
      ADMIN CLUSTER cluster.update_map.permit_stop
      """;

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
  Stream<DynamicTest> everyOperationChecksTokenRoleAndApplication() {
    Map<String, Message> requests =
        enumerateOperations("", Request.newBuilder().setGroupId(1).build());
    assertThat(requests).containsKeys("store_command.put_snapshots.", "deploy.job.handoff.");
    return requests.entrySet().stream()
        .map(
            entry ->
                DynamicTest.dynamicTest(
                    entry.getKey(),
                    () ->
                        checkRequest(
                            getExpectedAccess(entry.getKey()), (Request) entry.getValue())));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NODE   | CLUSTER     | store_command {append {stream_id: "claim/a" records {} records {kind: SIGNAL}}}
          READ   | CLUSTER     | store_query {list_streams {}}
          READ   | CLUSTER     | store_query {search {list_indexes: ""}}
          READ   | CLUSTER     | delivery {list {}}
          ADMIN  | CLUSTER     | retention {set_policy {stream_type: "claim" archive_url: "file:///archive"}}
          READ   | APPLICATION | delivery {list {receiver: "claim"}}
          NODE   | CLUSTER     | workflow {signal {stream_id: "claim/a" delivery_id {}}}
          READ   | CLUSTER     | store_query {read_changes {}}
          READ   | CLUSTER     | store_query {read_changes {stream_types: ["claim", "ledger"]}}
          READ   | APPLICATION | projection {name: "claim-totals"}
          READ   | APPLICATION | fan_out {template {projection {name: "claim-totals"}} variants {group_id: 1}}
          NODE   | CLUSTER     | fan_out {template {projection {name: "claim-totals"}} variants {group_id: 1} variants {projection {name: "other"}}}
          NODE   | CLUSTER     | fan_out {template {projection {name: "claim-totals"}} variants {token {list {}}}}
          DEPLOY | CLUSTER     | deploy {job {replay {}}}
          DEPLOY | CLUSTER     | deploy {job {replay {stream_id: "ledger/a" stream_type: "claim"}}}
          DEPLOY | APPLICATION | deploy {job {replay {targets {stream_type: "claim"}}}}
          NODE   | CLUSTER     | deploy {job {replay {stream_type: "claim" write_snapshots: true}}}
          READ   | APPLICATION | metadata_query {key: "stream-type/claim"}
          READ   | CLUSTER     | metadata_query {key_prefix: "import/"}
          NODE   | CLUSTER     | metadata_query {key_prefix: "stream-type/"}
          NODE   | CLUSTER     | metadata_query {key_prefix: "token/"}
          WRITE  | APPLICATION | metadata_command {entries {key: "stream-type/claim" value: ""}}
          NODE   | CLUSTER     | metadata_command {entries {key: "stream-type/claim" value: "counter"}}
          NODE   | CLUSTER     | metadata_command {entries {key: "stream-type/claim" value: "" revision: 3}}
          ADMIN  | CLUSTER     | metadata_command {entries {key: "import/progress/a"}}
          NODE   | CLUSTER     | metadata_command {entries {key: "import/a"} entries {key: "application/state/a"}}
          ADMIN  | APPLICATION | token {create {identity {applications: "freight"}}}
          ADMIN  | CLUSTER     | token {caller {role: ROLE_ADMIN} create {identity {applications: "ledger"}}}
          """)
  void accessDependsOnContent(String role, Scope scope, String request) throws Exception {
    checkRequest(
        new Access(TokenRole.valueOf("ROLE_" + role), scope),
        TextFormat.parse("group_id: 0 " + request, Request.class));
  }

  private static void checkRequest(Access expected, Request request) throws Exception {
    RequestBatch batch =
        RequestBatch.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .addRequests(request)
            .build();
    matrix.checkOperation(
        expected,
        token -> {
          CompletableFuture<Message> call =
              probe.callMethod(
                  token,
                  ExchangeServiceGrpc.getExchangeMethod().getFullMethodName(),
                  batch,
                  // A batch may only announce leaderships.
                  message ->
                      message.getUnknownFields().hasField(ResponseBatch.RESPONSES_FIELD_NUMBER));
          if (call.isCompletedExceptionally()) {
            return SecuredCluster.getOutcome(call);
          }
          Response response = ResponseBatch.parseFrom(call.join().toByteString()).getResponses(0);
          return response.hasFailure() ? response.getFailure().getCode().name() : "OK";
        });
  }

  /** Returns one copy of {@code message} for each path through its nested oneofs. */
  private static Map<String, Message> enumerateOperations(String path, Message message) {
    Map<String, Message> variants = new TreeMap<>();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.getRealContainingOneof() == null
          || field.getRealContainingOneof().getName().equals("target")) {
        continue;
      }
      String fieldPath = path + field.getName() + ".";
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        enumerateOperations(
                fieldPath,
                AccessMatrix.fillFields(message.toBuilder().newBuilderForField(field)).build())
            .forEach(
                (name, child) ->
                    variants.put(name, message.toBuilder().setField(field, child).build()));
      } else {
        variants.put(fieldPath, AccessMatrix.fillField(message.toBuilder(), field).build());
      }
    }
    return variants.isEmpty() ? Map.of(path, message) : variants;
  }

  private static Access getExpectedAccess(String path) {
    return EXPECTED_ACCESS
        .lines()
        .map(Splitter.on(' ')::splitToList)
        .filter(words -> words.stream().skip(2).anyMatch(prefix -> path.startsWith(prefix + ".")))
        .map(
            words ->
                new Access(TokenRole.valueOf("ROLE_" + words.get(0)), Scope.valueOf(words.get(1))))
        .findFirst()
        .orElse(new Access(ROLE_NODE, Scope.CLUSTER));
  }
}
