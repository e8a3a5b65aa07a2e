package io.pinlog.systemtests.security;

import static io.pinlog.api.v1.TokenRole.ROLE_ADMIN;
import static io.pinlog.api.v1.TokenRole.ROLE_DEPLOY;
import static io.pinlog.api.v1.TokenRole.ROLE_READ;
import static io.pinlog.api.v1.TokenRole.ROLE_WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.pinlog.api.EffectRequests;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BatchReceipt;
import io.pinlog.api.v1.BatchRequest;
import io.pinlog.api.v1.ConsumerGroup;
import io.pinlog.api.v1.ConsumerGroupCommand;
import io.pinlog.api.v1.FailDeliveryRequest;
import io.pinlog.api.v1.PartitionSearch;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TokenRole;
import io.pinlog.client.ConsumerGroupClient;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/**
 * Tries an operation on application {@code freight} with every role and scope, and without a valid
 * token.
 */
final class AccessMatrix {
  /** The tokens that are accepted, besides those for the whole cluster. */
  enum Scope {
    ANY,
    APPLICATION,
    CLUSTER
  }

  record Access(TokenRole role, Scope scope) {}

  interface Operation {
    /** Returns the name of the error code, or OK. An empty {@code token} sends none. */
    String sendRequest(String token) throws Exception;
  }

  private record Token(String text, TokenRole role, List<String> applications) {}

  private static final Map<String, String> FIELD_VALUES =
      Map.of(
          "stream_id",
          "claim/a",
          "sender",
          "claim/a",
          "stream_type",
          "claim",
          "stream_types",
          "claim",
          "application",
          "freight",
          "list_generations",
          "freight",
          "list_indexes",
          "claim",
          "name",
          "claim-totals");

  private final List<Token> tokens = new ArrayList<>();
  private final String foreignToken = SecuredCluster.createSingleNode().adminToken;

  private final ConsumerGroupClient groups;

  AccessMatrix(SecuredCluster cluster) {
    cluster.deployExample("freight-v1");
    groups = new ConsumerGroupClient(cluster.extension.getClient());
    // The wrong scope has the names of freight's stream type and projection, which must not count.
    List<List<String>> scopes =
        List.of(
            List.of(), List.of("counter", "freight"), List.of("counter", "claim", "claim-totals"));
    for (TokenRole role : List.of(ROLE_READ, ROLE_WRITE, ROLE_DEPLOY, ROLE_ADMIN)) {
      for (List<String> scope : scopes) {
        tokens.add(
            new Token(
                cluster.createToken("token-" + tokens.size(), role, scope.toArray(String[]::new)),
                role,
                scope));
      }
    }
  }

  /** Returns a receipt that is well-formed, and belongs to no batch. */
  static String createReceipt() {
    return Base64.getUrlEncoder()
        .encodeToString(BatchReceipt.newBuilder().addSlots(Slots.ALL).build().toByteArray());
  }

  /** The permission depends on the stored group, which {@code operation} may delete. */
  Operation withConsumerGroup(Operation operation) {
    return token -> {
      groups.putGroup(
          ConsumerGroup.newBuilder().setName("claim-totals").addStreamTypes("claim").build());
      try {
        return operation.sendRequest(token);
      } finally {
        groups.deleteGroup("claim-totals");
      }
    };
  }

  /** Makes the fields of {@code message} that are outside a oneof refer to the application. */
  static Message.Builder fillFields(Message.Builder message) {
    if (message instanceof FailDeliveryRequest.Builder request) {
      request.getIdBuilder().setSenderId("claim/a");
    } else if (message instanceof ConsumerGroupCommand.Builder command) {
      command.getGroupBuilder().addStreamTypes("claim");
    } else if (message instanceof BatchRequest.Builder batch) {
      batch.setReceipt(createReceipt());
    } else if (message instanceof PartitionSearch.Builder search) {
      search.getRequestBuilder().setStreamType("claim");
    }
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.getName().equals("lease_token")) {
        message.setField(field, createLeaseToken("claim/a"));
      } else if (field.getName().equals("effect") && field.getRealContainingOneof() == null) {
        message.setField(field, EffectRequests.createName("claim", "pay"));
      } else if (field.getName().equals("schedule") && field.getRealContainingOneof() == null) {
        message.setField(field, fillFields(message.newBuilderForField(field)).build());
      }
    }
    message.getDescriptorForType().getFields().stream()
        .filter(
            field ->
                field.getRealContainingOneof() == null
                    && field.getType() == FieldDescriptor.Type.STRING
                    && FIELD_VALUES.containsKey(field.getName()))
        .forEach(field -> fillField(message, field));
    return message;
  }

  /** Returns a well-formed token of a lease that does not exist. */
  static String createLeaseToken(String streamId) {
    Task.Builder task = Task.newBuilder().setStreamId(streamId).setTaskId("effect:0:0");
    task.getRemoteBuilder().getLeaseBuilder().setId(1);
    return EffectRequests.formatToken(task.build());
  }

  static Message.Builder fillField(Message.Builder message, FieldDescriptor field) {
    Object value =
        FIELD_VALUES.containsKey(field.getName())
            ? FIELD_VALUES.get(field.getName())
            : field.getDefaultValue();
    return message.setField(field, field.isRepeated() ? List.of(value) : value);
  }

  void checkOperation(Access expected, Operation operation) throws Exception {
    assertThat(operation.sendRequest("")).as("no token").isEqualTo("UNAUTHENTICATED");
    assertThat(operation.sendRequest(foreignToken))
        .as("another cluster's token")
        .isEqualTo("UNAUTHENTICATED");
    for (Token token : tokens) {
      boolean inScope =
          token.applications().isEmpty()
              || expected.scope() == Scope.ANY
              || (expected.scope() == Scope.APPLICATION
                  && token.applications().contains("freight"));
      var outcome =
          assertThat(operation.sendRequest(token.text()))
              .as("%s for %s", token.role(), token.applications());
      if (inScope && token.role().getNumber() >= expected.role().getNumber()) {
        outcome.isNotIn("UNAUTHENTICATED", "PERMISSION_DENIED");
      } else {
        outcome.isEqualTo("PERMISSION_DENIED");
      }
    }
  }
}
