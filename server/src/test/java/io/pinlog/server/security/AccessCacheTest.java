package io.pinlog.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.TokenRecord;
import io.pinlog.api.v1.TokenRole;
import io.pinlog.client.internal.MetadataClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessCacheTest {
  private final TokenKey key = new TokenKey(new byte[TokenKey.KEY_BYTES]);
  private final List<MetadataEntry> entries = new CopyOnWriteArrayList<>();

  @Test
  void promotedClusterRefusesATokenOfALaterCut(@TempDir Path directory) throws IOException {
    Identity earlier = addRecord(Protocol.PRIMARY_TOKEN_KEY_PREFIX, "earlier");
    Identity later = addRecord(Protocol.PRIMARY_TOKEN_KEY_PREFIX, "later");
    addEntry(Protocol.LISTED_TOKENS_ONLY_KEY, ByteString.copyFromUtf8("primary"));
    try (AccessCache cache =
        new AccessCache(directory, new MetadataClient(this::executeQuery), key, () -> 1, _ -> {})) {
      cache.refreshEntries();
      assertThat(List.of(earlier, later)).as("on the standby").noneMatch(cache::isUnlisted);

      addRecord("", "earlier");
      addEntry(Protocol.RESTORE_ID_KEY, ByteString.copyFromUtf8("promotion"));
      cache.refreshEntries();

      assertThat(List.of(earlier, later)).filteredOn(cache::isUnlisted).containsExactly(later);
    }
  }

  private Identity addRecord(String keyPrefix, String name) {
    Identity identity = Identity.newBuilder().setName(name).setRole(TokenRole.ROLE_ADMIN).build();
    addEntry(
        keyPrefix + key.getRecordPrefix() + name,
        TokenRecord.newBuilder().setFormatVersion(1).setIdentity(identity).build().toByteString());
    return identity;
  }

  private void addEntry(String entryKey, ByteString value) {
    entries.add(MetadataEntry.newBuilder().setKey(entryKey).setValue(value).build());
  }

  private CompletableFuture<Response> executeQuery(Request request) {
    String prefix = request.getMetadataQuery().getKeyPrefix();
    Response.Builder response = Response.newBuilder();
    response
        .getMetadataBuilder()
        .setRevision(entries.size())
        .addAllEntries(
            entries.stream().filter(entry -> entry.getKey().startsWith(prefix)).toList());
    return CompletableFuture.completedFuture(response.build());
  }
}
