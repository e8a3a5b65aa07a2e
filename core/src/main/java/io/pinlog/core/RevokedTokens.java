package io.pinlog.core;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.TokenResponse;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.Table;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A group's own copy of the token revocations, so that its leader knows them without the metadata
 * group. One thread writes, and any may read.
 */
final class RevokedTokens {
  /** Null until the table has been read. */
  private volatile @Nullable ImmutableSet<String> keys;

  @Nullable Set<String> findKeys() {
    return keys;
  }

  void loadKeys(HistoryReader reader) {
    ImmutableSet.Builder<String> stored = ImmutableSet.builder();
    reader.scanPrefix(
        Table.REVOKED_TOKENS,
        ByteString.EMPTY,
        (key, _) -> {
          stored.add(key.toStringUtf8());
          return true;
        });
    keys = stored.build();
  }

  /** A group that has split refuses, so that the sender also reaches the other half. */
  Response revokeToken(HistoryTransaction transaction, SlotRange slots, Request request) {
    if (request.hasPartitionSlots()) {
      Slots.checkPartitionSlots(slots, request.getPartitionSlots());
    }
    transaction.putValue(Table.REVOKED_TOKENS, request.getRevokeTokenBytes(), ByteString.EMPTY);
    loadKeys(transaction);
    return Response.newBuilder().setToken(TokenResponse.getDefaultInstance()).build();
  }
}
