package io.pinlog.systemtests.security;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.pinlog.api.EffectRequests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.Schedules;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.TokenRole;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.server.disk.FullDiskPolicy;
import io.pinlog.systemtests.ClusterExtension;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Enumerates the operations of the request envelope from its descriptor. Each must declare what a
 * delayed attempt does, and what it gets on a full disk, with a token that only its group knows as
 * revoked, on a standby, and on a fenced primary.
 */
class OperationRulesTest {
  /** Why a delayed attempt undoes no later operation. The named tests check the behavior. */
  private enum DelayedAttempt {
    /** It changes no replicated state. */
    READ,
    /** The first outcome of its request ID is final: {@code DelayedAttemptTest}. */
    REQUEST_ID,
    /** It has an {@code edit_revision}: {@code DelayedEditTest}. */
    EDIT,
    /** It names the epoch, revision, position or lease on which it acts. */
    CONDITIONAL,
    /** No operation undoes its change. */
    MONOTONIC,
    /** It can repeat or delay work, and changes no result. */
    WORK
  }

  private enum Outcome {
    SERVED,
    REFUSED
  }

  private record Rule(
      DelayedAttempt delayedAttempt,
      Outcome fullDisk,
      Outcome revokedToken,
      Outcome standby,
      Outcome fenced) {}

  /**
   * The fields of a {@link Rule}, a parent and its operations. Only the commands of a group meet a
   * full disk themselves. The operations that a node executes check a token with that node's copy
   * of the revocations, or with the metadata group's keys.
   */
  private static final String RULES =
      """
      REQUEST_ID  REFUSED REFUSED REFUSED REFUSED store_command append store_outcome
      REQUEST_ID  SERVED  REFUSED REFUSED REFUSED store_command.handoff application stream_type stream_id
      MONOTONIC   SERVED  REFUSED REFUSED REFUSED store_command install_deployment declare_stream_type
      MONOTONIC   SERVED  REFUSED REFUSED REFUSED store_command record_attempts sweep_outcomes anonymize_refusal
      CONDITIONAL SERVED  REFUSED REFUSED REFUSED store_command set_parking refuse_delivery withdraw_refusal list_refusal
      CONDITIONAL REFUSED REFUSED REFUSED REFUSED store_command put_snapshots write_values write_rows update_effect
      WORK        SERVED  REFUSED REFUSED REFUSED store_command delete_snapshots
      EDIT        REFUSED REFUSED REFUSED REFUSED store_command write_schedule
      CONDITIONAL SERVED  REFUSED REFUSED REFUSED store_command.retention set_policy delete_streams index_streams
      MONOTONIC   SERVED  REFUSED REFUSED REFUSED store_command.retention add_archive trim_notices erase_quarantine
      EDIT        SERVED  REFUSED REFUSED REFUSED store_command.search create delete
      CONDITIONAL REFUSED REFUSED REFUSED REFUSED store_command.search write
      EDIT        SERVED  REFUSED REFUSED REFUSED store_command.consumer_group create delete
      CONDITIONAL SERVED  REFUSED REFUSED REFUSED store_command.consumer_group acquire acknowledge extend release
      CONDITIONAL REFUSED REFUSED REFUSED REFUSED import_command append_feed load_slice restart_stream
      CONDITIONAL SERVED  REFUSED REFUSED REFUSED import_command acquire open_slice arm abort settle rollback retract
      MONOTONIC   SERVED  REFUSED REFUSED REFUSED import_command complete abandon_generation report_probe delete_fingerprints
      READ        SERVED  REFUSED REFUSED REFUSED import_command check_rollback
      REQUEST_ID  SERVED  REFUSED REFUSED REFUSED - metadata_command
      MONOTONIC   SERVED  REFUSED SERVED  SERVED  - revoke_token
      CONDITIONAL SERVED  REFUSED SERVED  SERVED  restore_command begin prepare activate follow promote
      CONDITIONAL REFUSED REFUSED SERVED  SERVED  restore_command load
      REQUEST_ID  SERVED  REFUSED SERVED  REFUSED restore_command write_metadata
      READ        SERVED  REFUSED REFUSED SERVED  store_query read_stream list_streams get_partition_state
      READ        SERVED  REFUSED REFUSED REFUSED store_query load_stream find_record list_due_tasks read_values read_changes
      READ        SERVED  REFUSED REFUSED REFUSED store_query list_unused_snapshots read_histories find_requests get_delivery
      READ        SERVED  REFUSED REFUSED REFUSED store_query list_deliveries list_tasks find_reply read_effect_queue
      READ        SERVED  REFUSED REFUSED REFUSED store_query.rows read_rows list_projections list_archived_streams
      READ        SERVED  REFUSED REFUSED REFUSED store_query.retention get_state inspect_stream list_closed_streams list_last_archived
      READ        SERVED  REFUSED REFUSED REFUSED store_query.search search list_indexes get_work
      READ        SERVED  REFUSED REFUSED REFUSED store_query.consumer_group list probe_wait_ms
      READ        SERVED  REFUSED REFUSED REFUSED store_query.schedule get list
      READ        SERVED  REFUSED REFUSED REFUSED import_query list_namespaces list_buckets read_quarantine check_namespace sum_totals find_deleted_streams
      READ        SERVED  REFUSED SERVED  SERVED  metadata_query key key_prefix
      READ        SERVED  REFUSED SERVED  SERVED  backup_query get_catalog read_import_entries read_metadata read_deletion_entries
      READ        SERVED  REFUSED REFUSED REFUSED - upcast_query check_mapping await
      READ        SERVED  REFUSED REFUSED REFUSED workflow get
      REQUEST_ID  SERVED  REFUSED REFUSED REFUSED workflow signal cancel request_cancel reset reset_with_actions cancel_task
      EDIT        SERVED  REFUSED REFUSED REFUSED workflow unpark retry_task
      READ        SERVED  REFUSED REFUSED SERVED  deploy list_applications inspect_release list_generations
      REQUEST_ID  SERVED  REFUSED REFUSED REFUSED deploy.rollout deploy rollback finalize_takeover patch retirement
      REQUEST_ID  SERVED  REFUSED REFUSED REFUSED deploy.rollout upgrade change_build stop_previous_release shadow_mismatch
      REQUEST_ID  SERVED  REFUSED REFUSED REFUSED deploy.job migration
      CONDITIONAL SERVED  REFUSED REFUSED REFUSED deploy.job handoff
      WORK        SERVED  REFUSED REFUSED REFUSED deploy.job replay cancel collect_snapshots advance_snapshot replica_replay
      READ        SERVED  REFUSED REFUSED REFUSED projection get_row list_rows merge_rows
      WORK        SERVED  REFUSED REFUSED REFUSED projection rebuild
      READ        SERVED  REFUSED REFUSED REFUSED delivery list
      REQUEST_ID  SERVED  REFUSED REFUSED REFUSED delivery fail
      REQUEST_ID  SERVED  REFUSED REFUSED REFUSED retention delete_workflow delete_stream
      CONDITIONAL SERVED  REFUSED REFUSED REFUSED retention set_policy
      READ        SERVED  REFUSED REFUSED REFUSED retention read_archive replay_archive query_archive get_status preview check_archive
      WORK        SERVED  REFUSED REFUSED REFUSED retention create_archive hold_deletions prepare_purge
      READ        SERVED  REFUSED REFUSED REFUSED effect get_status
      WORK        SERVED  REFUSED REFUSED REFUSED effect offer await_grants await_permits
      CONDITIONAL SERVED  REFUSED REFUSED REFUSED effect lease complete fail return_lease
      EDIT        SERVED  REFUSED REFUSED REFUSED effect heartbeat
      EDIT        SERVED  REFUSED REFUSED REFUSED schedule put pause resume trigger delete
      READ        SERVED  SERVED  SERVED  SERVED  cluster get_cluster_map get_cluster_status get_node_status
      MONOTONIC   SERVED  SERVED  SERVED  SERVED  cluster initialize_cluster declare_lost finalize_upgrade
      WORK        SERVED  SERVED  SERVED  SERVED  cluster scrub purge
      EDIT        SERVED  SERVED  SERVED  SERVED  cluster.update_map drain_node change_settings permit_stop
      MONOTONIC   SERVED  SERVED  SERVED  SERVED  cluster.update_map join_node remove_node raise_feature_level
      CONDITIONAL SERVED  SERVED  SERVED  SERVED  cluster.update_map complete_move assign_group
      CONDITIONAL SERVED  SERVED  SERVED  SERVED  cluster.update_map.split request cancel publish complete_child_id
      READ        SERVED  SERVED  SERVED  SERVED  blob get_status read_chunk
      WORK        SERVED  SERVED  SERVED  SERVED  blob write_chunk fetch replicate replicate_in_group
      REQUEST_ID  SERVED  SERVED  SERVED  REFUSED token create
      MONOTONIC   SERVED  SERVED  SERVED  SERVED  token revoke refresh spread_revocations
      READ        SERVED  SERVED  SERVED  SERVED  token list
      WORK        SERVED  REFUSED SERVED  SERVED  backup_request upload witness
      WORK        SERVED  REFUSED REFUSED SERVED  backup_request hold mark
      WORK        SERVED  SERVED  SERVED  SERVED  backup_request stage
      CONDITIONAL SERVED  REFUSED SERVED  SERVED  backup_request adopt
      MONOTONIC   SERVED  REFUSED REFUSED SERVED  backup_request watch_fence fence
      READ        SERVED  SERVED  SERVED  SERVED  - fan_out
      """;

  private static final String STREAM = "claim/a";
  private static final String TOKEN_NAME = "revoked-in-groups";

  /** Makes each request valid, and as large as its kind can be. By field name, in text format. */
  private static final Map<String, String> FIELD_VALUES =
      Map.ofEntries(
          Map.entry("stream_id", "'claim/a'"),
          Map.entry("receiver_id", "'claim/a'"),
          Map.entry("erase_quarantine", "'claim/a'"),
          Map.entry("stream_type", "'claim'"),
          Map.entry("name", "'test'"),
          Map.entry("application", "'test'"),
          Map.entry("request_id", "'test'"),
          Map.entry("GroupAssignment.group_id", "99"),
          Map.entry("new_owner", "'test'"),
          Map.entry("table", "'test'"),
          Map.entry("projection", "'test'"),
          Map.entry("fence", "'standby'"),
          Map.entry("acknowledge", "1"),
          Map.entry("extend", "1"),
          Map.entry("Delivery.id", "{sender_id: 'claim/a'}"),
          Map.entry("AppendRequest.records", "{request_id: 'test' payload {type: 'Test'}}"),
          Map.entry("StoreOutcomeRequest.outcome", "{refusal {}}"),
          Map.entry("InstallDeploymentRequest.deployment", "{application: 'test' generation: 1}"),
          Map.entry("WriteValuesRequest.entries", "{key: 'a' value: '1'}"),
          Map.entry("WriteRowsCommand.fragments", "{key: 'a' value: '1'}"),
          Map.entry("WriteRowsCommand.checkpoint", "'a'"),
          Map.entry(
              "UpdateEffectCommand.task",
              "{stream_id: 'claim/a' attempts {handler_fingerprint: 'a'}}"),
          Map.entry("WriteScheduleCommand.name", "{stream_type: 'claim' name: 'test'}"),
          Map.entry("WriteScheduleCommand.schedule", "{status {}}"),
          Map.entry("IndexBatch.rows", "{stream_id: 'claim/a'}"),
          Map.entry("SearchIndex.fields", "'a'"),
          Map.entry("PartitionSearch.request", "{stream_type: 'claim'}"),
          Map.entry("PartitionSearch.ranges", "{}"),
          Map.entry("ConsumerGroupCommand.group", "{name: 'test'}"),
          Map.entry("ConsumerGroupCommand.id", "1"),
          Map.entry("ConsumerGroupCommand.release", "1"),
          Map.entry("AcquireLeaseCommand.end", "{slots {end: 16384}}"),
          Map.entry("ListSchedulesRequest.max_count", "1"),
          Map.entry("RetentionPolicy.revision", "1"),
          Map.entry("ArchiveLocation.url", "'file:///test'"),
          Map.entry("ArchiveLocation.cluster_id", "'test'"),
          Map.entry("MetadataCommand.entries", "{key: 'test' value: ''}"),
          Map.entry("CreateTokenRequest.identity", "{name: 'test' role: ROLE_READ}"),
          Map.entry("EffectRequest.effect", "{stream_type: 'claim' name: 'test'}"),
          Map.entry("lease_token", "'" + AccessMatrix.createLeaseToken(STREAM) + "'"),
          Map.entry("return_lease", "'" + AccessMatrix.createLeaseToken(STREAM) + "'"),
          Map.entry("FailEffectRequest.message", "'test'"),
          Map.entry("owner", "'test'"),
          Map.entry("list_projections", "'test'"),
          Map.entry("WriteRowsCommand.rows", "{build_id: 1}"),
          Map.entry("BackupMarker.id", "1"),
          Map.entry("no_event", "true"),
          Map.entry("max_count", "1"),
          Map.entry("EffectOffer.ready_count", "1"),
          Map.entry("LeaseEffectsRequest.grant", "{count: 1}"),
          Map.entry(
              "PutScheduleRequest.schedule",
              "{stream_type: 'claim' name: 'test' cron: '@yearly' signal {type: 'Test' schema_version: 1}}"),
          Map.entry("PauseScheduleRequest.schedule", "{stream_type: 'claim' name: 'test'}"),
          Map.entry("TriggerScheduleRequest.schedule", "{stream_type: 'claim' name: 'test'}"),
          Map.entry("TriggerScheduleRequest.time_ms", "1700000000000"));

  private static final SecuredCluster PRIMARY = SecuredCluster.createSingleNode();
  private static final SecuredCluster STANDBY = SecuredCluster.createSingleNode();
  @RegisterExtension static final ClusterExtension PRIMARY_EXTENSION = PRIMARY.extension;
  @RegisterExtension static final ClusterExtension STANDBY_EXTENSION = STANDBY.extension;

  @Test
  void everyOperationDeclaresItsRules() {
    assertThat(parseRules().keySet()).containsExactlyInAnyOrderElementsOf(listRequests().keySet());
  }

  @Test
  void delayedAttemptsHaveTheFieldsThatFenceThem() {
    Map<String, Rule> rules = parseRules();
    listRequests()
        .forEach(
            (path, request) -> {
              switch (rules.get(path).delayedAttempt()) {
                case EDIT -> assertThat(hasField(request, "edit_revision")).as(path).isTrue();
                case REQUEST_ID ->
                    assertThat(hasField(request, "request_id") || hasField(request, "job_id"))
                        .as(path)
                        .isTrue();
                default -> {}
              }
            });
  }

  @Test
  void fullDiskRefusesWhatAddsData() {
    checkOutcomes(
        Rule::fullDisk, request -> isCommand(request) && FullDiskPolicy.addsData(request));
    assertThat(
            FullDiskPolicy.addsData(
                Request.newBuilder().setStoreCommand(StoreCommand.getDefaultInstance()).build()))
        .as("an unknown command")
        .isTrue();
  }

  /** The fence comes last, because it cannot be undone. */
  @Test
  void revokedTokenAndFenceRefuseWhatIsDeclared() {
    PRIMARY.createToken(TOKEN_NAME, TokenRole.ROLE_ADMIN);
    try (PinlogClient node = PRIMARY.connectAsNode()) {
      String revocationKey =
          await(new MetadataClient(node).listEntries(Protocol.TOKEN_KEY_PREFIX)).stream()
              .map(entry -> entry.getKey().replace("/issued/", "/revoked/"))
              .filter(key -> key.endsWith("/" + TOKEN_NAME))
              .findAny()
              .orElseThrow();
      executeInGroups(node, Request.newBuilder().setRevokeToken(revocationKey));
      checkOutcomes(
          Rule::revokedToken,
          request ->
              isRefused(
                  node,
                  PRIMARY,
                  request.toBuilder().setTokenName(TOKEN_NAME).build(),
                  "token is revoked"));

      executeInGroups(
          node,
          Request.newBuilder().setBackupRequest(BackupRequest.newBuilder().setFence("other")));
      checkOutcomes(
          Rule::fenced, request -> isRefused(node, PRIMARY, request, "cluster is fenced"));
    }
  }

  @Test
  void standbyRefusesWhatIsDeclared(@TempDir Path directory) {
    try (PinlogClient node = STANDBY.connectAsNode()) {
      String url = directory.toUri().toString();
      await(
          new MetadataClient(node).putEntry(Protocol.STANDBY_KEY, ByteString.copyFromUtf8(url), 0));
      var follow =
          RestoreCommand.newBuilder().setBackupId(Protocol.STANDBY_BACKUP_ID).setFollow(url);
      await(node.execute(Request.newBuilder().setGroupId(1).setRestoreCommand(follow).build()));
      Request deploy = listRequests().get("deploy.list_applications");
      // The node learns of its state from the partition.
      Awaitility.await()
          .atMost(SecuredCluster.TIMEOUT)
          .until(() -> isRefused(node, STANDBY, deploy, "is a standby"));

      checkOutcomes(Rule::standby, request -> isRefused(node, STANDBY, request, "is a standby"));
    }
  }

  private static void executeInGroups(PinlogClient node, Request.Builder request) {
    await(node.execute(request.setGroupId(Protocol.METADATA_GROUP_ID).build()));
    await(node.execute(request.setGroupId(1).setPartitionSlots(Slots.ALL).build()));
  }

  private static void checkOutcomes(Function<Rule, Outcome> column, Predicate<Request> isRefused) {
    Map<String, Rule> rules = parseRules();
    SoftAssertions.assertSoftly(
        softly ->
            listRequests()
                .forEach(
                    (path, request) ->
                        softly
                            .assertThat(isRefused.test(request) ? Outcome.REFUSED : Outcome.SERVED)
                            .as(path)
                            .isEqualTo(column.apply(rules.get(path)))));
  }

  /** Sends one attempt. Any other error shows that the request has passed the guard. */
  private static boolean isRefused(
      PinlogClient node, SecuredCluster cluster, Request request, String refusalText) {
    // A node that joins must be reachable, so only the node itself can.
    Request.Builder addressed = request.toBuilder();
    if (request.getCluster().getUpdateMap().hasJoinNode()) {
      addressed
          .getClusterBuilder()
          .getUpdateMapBuilder()
          .getJoinNodeBuilder()
          .setAddress(cluster.getAddress());
    }
    return node.executeOnNode(cluster.getAddress(), addressed.build())
        .handle(
            (_, error) ->
                error != null
                    && PinlogException.from(error).getFailure().getMessage().contains(refusalText))
        .join();
  }

  private static boolean isCommand(Request request) {
    return request.hasStoreCommand()
        || request.hasImportCommand()
        || request.hasRestoreCommand()
        || request.hasMetadataCommand()
        || request.hasRevokeToken();
  }

  private static boolean hasField(Message message, String name) {
    return message.getDescriptorForType().findFieldByName(name) != null
        || message.getAllFields().values().stream()
            .flatMap(value -> value instanceof List<?> values ? values.stream() : Stream.of(value))
            .anyMatch(value -> value instanceof Message child && hasField(child, name));
  }

  private static Map<String, Rule> parseRules() {
    Map<String, Rule> rules = new HashMap<>();
    for (String line : RULES.lines().toList()) {
      List<String> words = Splitter.on(' ').omitEmptyStrings().splitToList(line);
      List<Outcome> outcomes = Lists.transform(words.subList(1, 5), Outcome::valueOf);
      Rule rule =
          new Rule(
              DelayedAttempt.valueOf(words.getFirst()),
              outcomes.get(0),
              outcomes.get(1),
              outcomes.get(2),
              outcomes.get(3));
      String parent = words.get(5).equals("-") ? "" : words.get(5) + ".";
      for (String name : words.subList(6, words.size())) {
        assertThat(rules.put(parent + name, rule)).as(parent + name).isNull();
      }
    }
    return rules;
  }

  private static Map<String, Request> listRequests() {
    Map<String, Request> requests = new TreeMap<>();
    enumerateOperations("", Request.getDefaultInstance())
        .forEach((path, request) -> requests.put(path, addTarget((Request) request)));
    return requests;
  }

  private static Request addTarget(Request request) {
    Request.Builder targeted = request.toBuilder();
    if (request.hasMetadataCommand()
        || request.hasMetadataQuery()
        || request.getBackupQuery().hasReadMetadata()
        || request.getRestoreCommand().hasWriteMetadata()
        || (request.hasDeploy() && !request.getDeploy().hasJob())) {
      targeted.setGroupId(Protocol.METADATA_GROUP_ID);
    } else if (request.hasEffect()) {
      targeted.setSlot(EffectRequests.validateRequest(request.getEffect()));
    } else if (request.hasSchedule()) {
      targeted.setSlot(Schedules.validateRequest(request.getSchedule()));
    } else {
      targeted.setGroupId(1).setPartitionSlots(Slots.ALL);
    }
    return targeted.build();
  }

  /** Returns one copy of {@code message} for each path through its nested oneofs. */
  private static Map<String, Message> enumerateOperations(String path, Message message) {
    Map<String, Message> variants = new TreeMap<>();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.getRealContainingOneof() == null
          || field.getRealContainingOneof().getName().equals("target")) {
        continue;
      }
      String fieldPath = (path.isEmpty() ? "" : path + ".") + field.getName();
      if (field.getType() != FieldDescriptor.Type.MESSAGE) {
        variants.put(
            fieldPath,
            fillField(message.toBuilder().setField(field, field.getDefaultValue()), field).build());
        continue;
      }
      Message.Builder child = message.toBuilder().newBuilderForField(field);
      child.getDescriptorForType().getFields().stream()
          .filter(childField -> childField.getRealContainingOneof() == null)
          .forEach(childField -> fillField(child, childField));
      // An upcast query is one operation, which has the type of a store query.
      (fieldPath.equals("upcast_query")
              ? Map.of(fieldPath, child.build())
              : enumerateOperations(fieldPath, child.build()))
          .forEach(
              (name, value) ->
                  variants.put(name, message.toBuilder().setField(field, value).build()));
    }
    return variants.isEmpty() ? Map.of(path, message) : variants;
  }

  private static Message.Builder fillField(Message.Builder message, FieldDescriptor field) {
    String value =
        FIELD_VALUES.getOrDefault(
            field.getContainingType().getName() + "." + field.getName(),
            field.getType() == FieldDescriptor.Type.MESSAGE
                ? null
                : FIELD_VALUES.get(field.getName()));
    if (value != null) {
      try {
        TextFormat.merge(field.getName() + ": " + value, message.clearField(field));
      } catch (TextFormat.ParseException e) {
        throw new IllegalArgumentException(field.getFullName(), e);
      }
    }
    return message;
  }
}
