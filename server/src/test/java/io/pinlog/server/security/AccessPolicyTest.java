package io.pinlog.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.TokenRole;
import org.junit.jupiter.api.Test;

class AccessPolicyTest {
  @Test
  void onlyANodeAppendsADeliveryIdOrSnapshots() {
    StreamRecord event = StreamRecord.newBuilder().setKind(RecordKind.EVENT).build();
    AppendRequest append =
        AppendRequest.newBuilder().setStreamId("ledger/1").addRecords(event).build();

    assertThat(getRole(append.toBuilder())).isEqualTo(TokenRole.ROLE_WRITE);
    assertThat(getRole(append.toBuilder().setHeadSnapshots(ByteString.fromHex("ff"))))
        .isEqualTo(TokenRole.ROLE_NODE);
    assertThat(
            getRole(
                append.toBuilder()
                    .addRecords(event.toBuilder().setDeliveryId(DeliveryId.getDefaultInstance()))))
        .isEqualTo(TokenRole.ROLE_NODE);
  }

  private static TokenRole getRole(AppendRequest.Builder append) {
    return AccessPolicy.getPermission(
            Request.newBuilder()
                .setStoreCommand(StoreCommand.newBuilder().setAppend(append))
                .build())
        .role();
  }
}
