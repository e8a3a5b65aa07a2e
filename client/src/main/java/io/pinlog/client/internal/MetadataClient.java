package io.pinlog.client.internal;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.MetadataCommand;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.MetadataQuery;
import io.pinlog.api.v1.MetadataResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Linearizable access to the metadata group's key-value store. Thread-safe and non-blocking.
 *
 * <p>Every write names the revision that it expects, 0 for an absent key. It yields the new
 * revision, or fails with {@code CONFLICT}.
 */
public final class MetadataClient {
  private final RequestExecutor executor;

  public MetadataClient(RequestExecutor executor) {
    this.executor = executor;
  }

  public CompletableFuture<Optional<MetadataEntry>> getEntry(String key) {
    return execute(Request.newBuilder().setMetadataQuery(MetadataQuery.newBuilder().setKey(key)))
        .thenApply(response -> response.getEntriesList().stream().findFirst());
  }

  /** Returns the latest revision, which changes with every write to any key. */
  public CompletableFuture<Long> getRevision() {
    return execute(Request.newBuilder().setMetadataQuery(MetadataQuery.newBuilder().setKey("")))
        .thenApply(MetadataResponse::getRevision);
  }

  /** Returns the entries in key order. Each page of about 4 MiB is read atomically. */
  public CompletableFuture<List<MetadataEntry>> listEntries(String keyPrefix) {
    return listPages(keyPrefix, "", new ArrayList<>());
  }

  public CompletableFuture<Long> putEntry(String key, ByteString value, long expectedRevision) {
    return writeEntries(
        List.of(
            MetadataEntry.newBuilder()
                .setKey(key)
                .setValue(value)
                .setRevision(expectedRevision)
                .build()));
  }

  public CompletableFuture<Long> deleteEntry(String key, long expectedRevision) {
    return writeEntries(
        List.of(MetadataEntry.newBuilder().setKey(key).setRevision(expectedRevision).build()));
  }

  /** Writes all entries or none. An entry without a value deletes its key. */
  public CompletableFuture<Long> writeEntries(List<MetadataEntry> entries) {
    MetadataCommand.Builder command =
        MetadataCommand.newBuilder()
            .setRequestId(UUID.randomUUID().toString())
            .addAllEntries(entries);
    return execute(Request.newBuilder().setMetadataCommand(command))
        .thenApply(MetadataResponse::getRevision);
  }

  /** Like {@link #writeEntries}, but yields false instead of failing with {@code CONFLICT}. */
  public CompletableFuture<Boolean> writeUnlessChanged(List<MetadataEntry> entries) {
    return writeEntries(entries)
        .handle(
            (revision, error) -> {
              if (error != null && PinlogException.from(error).getCode() != ErrorCode.CONFLICT) {
                throw PinlogException.from(error);
              }
              return error == null;
            });
  }

  private CompletableFuture<List<MetadataEntry>> listPages(
      String keyPrefix, String afterKey, List<MetadataEntry> entries) {
    MetadataQuery.Builder query =
        MetadataQuery.newBuilder().setKeyPrefix(keyPrefix).setAfterKey(afterKey);
    return execute(Request.newBuilder().setMetadataQuery(query))
        .thenCompose(
            page -> {
              entries.addAll(page.getEntriesList());
              return page.getHasMore()
                  ? listPages(keyPrefix, entries.get(entries.size() - 1).getKey(), entries)
                  : CompletableFuture.completedFuture(entries);
            });
  }

  private CompletableFuture<MetadataResponse> execute(Request.Builder request) {
    return executor
        .execute(request.setGroupId(Protocol.METADATA_GROUP_ID).build())
        .thenApply(Response::getMetadata);
  }
}
