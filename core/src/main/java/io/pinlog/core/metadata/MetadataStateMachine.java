package io.pinlog.core.metadata;

import com.google.protobuf.ByteString;
import io.pinlog.api.Failures;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.MetadataCommand;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.MetadataQuery;
import io.pinlog.api.v1.MetadataResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.core.HistoryStateMachine;
import io.pinlog.core.command.Command;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.Table;
import java.util.HashSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A key-value store with multi-key compare-and-set. Each new, valid command takes the next
 * revision, whether or not it succeeds, and its response is kept to answer retries.
 */
public final class MetadataStateMachine extends HistoryStateMachine {
  /** A retry older than this many commands is executed again, as a new compare-and-set. */
  static final int RETAINED_RESPONSE_COUNT = 16_384;

  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final ByteString REVISION_KEY = ByteString.copyFromUtf8("revision");
  private static final ByteString STANDBY_KEY = ByteString.copyFromUtf8(Protocol.STANDBY_KEY);

  public MetadataStateMachine(HistoryStore store) {
    super(store);
  }

  @Override
  public long getConfigurationIndex() {
    return 0;
  }

  @Override
  public Set<ByteString> getReferencedReleases() {
    return Set.of();
  }

  /** Returns the refusal of writes, if a promotion has fenced the group. Thread-safe. */
  public Optional<PinlogException> findFenceRefusal() {
    try (HistoryView view = openView()) {
      return MetadataFence.findRefusal(view);
    }
  }

  /** Returns the location in which the leader looks for a promotion's fence. Thread-safe. */
  public Optional<String> findWatchedFenceUrl() {
    try (HistoryView view = openView()) {
      return MetadataFence.findWatchedUrl(view);
    }
  }

  /** Reads this replica, which may be behind. */
  public boolean hasEntry(String key) {
    try (HistoryView view = openView()) {
      return view.getValue(Table.METADATA_ENTRIES, ByteString.copyFromUtf8(key)) != null;
    }
  }

  @Override
  protected Supplier<Response> applyDecodedCommand(
      HistoryTransaction transaction, long index, Command decoded) {
    if (!(decoded instanceof Command.Parsed(Request request))) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected a metadata command, found an append");
    }
    Response response = applyRequest(transaction, request);
    return () -> response;
  }

  private Response applyRequest(HistoryTransaction transaction, Request request) {
    boolean hasFence = getFeatureLevel() >= FeatureLevels.FIFTH_LEVEL;
    if (hasFence
        && (request.getBackupRequest().hasWatchFence() || request.getBackupRequest().hasFence())) {
      return MetadataFence.applyCommand(transaction, request.getBackupRequest());
    }
    MetadataCommand command = getCommand(request);
    validateCommand(command);
    ByteString requestId = command.getRequestIdBytes();
    Response original =
        transaction.getMessage(Table.METADATA_RESPONSES, requestId, Response.parser());
    if (original != null) {
      checkRetry(transaction, command);
      return original;
    }
    if (getFeatureLevel() >= FeatureLevels.FOURTH_LEVEL) {
      checkStandbyWrite(transaction, request);
    }
    if (hasFence) {
      MetadataFence.checkWrite(transaction, command);
    }
    long revision = readRevision(transaction) + 1;
    Response response = compareAndSet(transaction, command, revision);
    transaction.putValue(Table.METADATA_COUNTERS, REVISION_KEY, Keys.encodeLong(revision));
    transaction.putValue(Table.METADATA_RESPONSES, requestId, response.toByteString());
    transaction.putValue(Table.METADATA_REQUEST_IDS, Keys.encodeLong(revision), requestId);
    transaction.putValue(
        Table.METADATA_COMMAND_HASHES, requestId, Hashes.computeSha256(command.toByteArray()));
    deleteResponse(transaction, Keys.encodeLong(revision - RETAINED_RESPONSE_COUNT));
    return response;
  }

  @Override
  protected Response answerQuery(HistoryView view, Request request) {
    if (request.getBackupQuery().hasReadMetadata()) {
      MetadataResponse.Builder page = MetadataResponse.newBuilder();
      String afterKey = request.getBackupQuery().getReadMetadata();
      readPage(
          view,
          MetadataQuery.newBuilder().setAfterKey(afterKey).build(),
          key -> isBackedUp(key, request.getBackupQuery().getClientFeatureLevel()),
          page);
      return Response.newBuilder().setMetadata(page).build();
    }
    checkOperation(request, Request.OperationCase.METADATA_QUERY);
    MetadataQuery query = request.getMetadataQuery();
    MetadataResponse.Builder response =
        MetadataResponse.newBuilder().setRevision(readRevision(view));
    switch (query.getSelectorCase()) {
      case KEY -> {
        MetadataEntry entry =
            view.getMessage(Table.METADATA_ENTRIES, query.getKeyBytes(), MetadataEntry.parser());
        if (entry != null) {
          response.addEntries(entry);
        }
      }
      case KEY_PREFIX -> readPage(view, query, _ -> true, response);
      case SELECTOR_NOT_SET ->
          throw new PinlogException(
              ErrorCode.INVALID_ARGUMENT,
              "Expected key or key_prefix in a metadata query, found neither");
    }
    return Response.newBuilder().setMetadata(response).build();
  }

  private MetadataCommand getCommand(Request request) {
    if (!request.getRestoreCommand().hasWriteMetadata()) {
      checkOperation(request, Request.OperationCase.METADATA_COMMAND);
      return request.getMetadataCommand();
    }
    MetadataCommand command = request.getRestoreCommand().getWriteMetadata();
    for (MetadataEntry entry : command.getEntriesList()) {
      if (!isBackedUp(entry.getKey(), getFeatureLevel())) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "Expected a metadata key that a backup contains, found %.200s"
                .formatted(entry.getKey()));
      }
    }
    return command;
  }

  /** A promotion must find none of the keys that it restores, and must not write them late. */
  private static void checkStandbyWrite(HistoryReader reader, Request request) {
    boolean restoresOnly = request.getRestoreCommand().getRequiresStandby();
    boolean writesOwnKeys =
        request.getMetadataCommand().getEntriesList().stream()
            .map(MetadataEntry::getKey)
            .allMatch(
                key ->
                    key.startsWith(Protocol.CLUSTER_KEY_PREFIX)
                        || key.startsWith(Protocol.TOKEN_KEY_PREFIX));
    if (writesOwnKeys && !restoresOnly) {
      return;
    }
    boolean isStandby = reader.getValue(Table.METADATA_ENTRIES, STANDBY_KEY) != null;
    if (isStandby && !restoresOnly) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "The cluster is a standby; use the primary, or run `pinlog cluster promote`");
    } else if (!isStandby && restoresOnly) {
      throw new PinlogException(ErrorCode.CONFLICT, "The cluster is no longer a standby");
    }
  }

  /** Membership is part of a cluster's identity. A token outlives it with its key file. */
  private static boolean isBackedUp(String key, int featureLevel) {
    return !key.startsWith(Protocol.CLUSTER_KEY_PREFIX)
        && (featureLevel >= FeatureLevels.THIRD_LEVEL
            || !key.startsWith(Protocol.TOKEN_KEY_PREFIX));
  }

  private static Response compareAndSet(
      HistoryTransaction transaction, MetadataCommand command, long revision) {
    for (MetadataEntry write : command.getEntriesList()) {
      MetadataEntry stored =
          transaction.getMessage(
              Table.METADATA_ENTRIES, write.getKeyBytes(), MetadataEntry.parser());
      long storedRevision = stored == null ? 0 : stored.getRevision();
      if (storedRevision != write.getRevision()) {
        return Failures.createResponse(
            ErrorCode.CONFLICT,
            // The response is stored, so its digits must not depend on the node's locale.
            String.format(
                Locale.ROOT,
                "Metadata key %s: expected revision %d, found %d",
                write.getKey(),
                write.getRevision(),
                storedRevision));
      }
    }
    for (MetadataEntry write : command.getEntriesList()) {
      if (write.hasValue()) {
        transaction.putValue(
            Table.METADATA_ENTRIES,
            write.getKeyBytes(),
            write.toBuilder().setRevision(revision).build().toByteString());
      } else {
        transaction.deleteValue(Table.METADATA_ENTRIES, write.getKeyBytes());
      }
    }
    return Response.newBuilder()
        .setMetadata(MetadataResponse.newBuilder().setRevision(revision))
        .build();
  }

  /**
   * A command that was applied at feature level 1 has no hash, so any other counts as its retry.
   */
  private static void checkRetry(HistoryReader reader, MetadataCommand command) {
    ByteString hash = reader.getValue(Table.METADATA_COMMAND_HASHES, command.getRequestIdBytes());
    if (hash != null && !hash.equals(Hashes.computeSha256(command.toByteArray()))) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Expected request ID %s to repeat its metadata command, found different entries"
              .formatted(command.getRequestId()));
    }
  }

  private void deleteResponse(HistoryTransaction transaction, ByteString revisionKey) {
    ByteString requestId = transaction.getValue(Table.METADATA_REQUEST_IDS, revisionKey);
    if (requestId != null) {
      transaction.deleteValue(Table.METADATA_COMMAND_HASHES, requestId);
      transaction.deleteValue(Table.METADATA_RESPONSES, requestId);
      transaction.deleteValue(Table.METADATA_REQUEST_IDS, revisionKey);
    }
  }

  private static void readPage(
      HistoryView view,
      MetadataQuery query,
      Predicate<String> keyFilter,
      MetadataResponse.Builder page) {
    ByteString prefix = query.getKeyPrefixBytes();
    if (!query.getAfterKey().isEmpty() && !query.getAfterKeyBytes().startsWith(prefix)) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected an after_key that starts with \"%.200s\", found \"%.200s\""
              .formatted(query.getKeyPrefix(), query.getAfterKey()));
    }
    AtomicLong pageBytes = new AtomicLong();
    boolean complete =
        view.scanRange(
            Table.METADATA_ENTRIES,
            query.getAfterKey().isEmpty() ? prefix : Keys.getSuccessor(query.getAfterKeyBytes()),
            Keys.getPrefixEnd(prefix),
            (key, value) -> {
              if (!keyFilter.test(key.toStringUtf8())) {
                return true;
              }
              if (pageBytes.getAndAdd(value.size()) >= MAX_PAGE_BYTES) {
                return false;
              }
              page.addEntries(StoredMessages.parseMessage(MetadataEntry.parser(), value));
              return true;
            });
    page.setHasMore(!complete);
  }

  private static long readRevision(HistoryReader reader) {
    ByteString value = reader.getValue(Table.METADATA_COUNTERS, REVISION_KEY);
    return value == null ? 0 : Keys.decodeLong(value, 0);
  }

  private static void validateCommand(MetadataCommand command) {
    checkLength("request_id", command.getRequestId().length(), 1, Protocol.MAX_REQUEST_ID_LENGTH);
    Set<String> keys = new HashSet<>();
    for (MetadataEntry entry : command.getEntriesList()) {
      checkLength("key", entry.getKey().length(), 1, Protocol.MAX_KEY_LENGTH);
      checkLength(
          "value of " + entry.getKey(), entry.getValue().size(), 0, Protocol.MAX_APPEND_BYTES);
      if (!keys.add(entry.getKey())) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "Expected distinct metadata keys, found " + entry.getKey() + " twice");
      }
    }
  }

  private static void checkLength(String field, int length, int minLength, int maxLength) {
    if (length < minLength || length > maxLength) {
      throw new PinlogException(
          length < minLength ? ErrorCode.INVALID_ARGUMENT : ErrorCode.LIMIT_EXCEEDED,
          "Metadata %s: expected a length from %d to %d, found %d"
              .formatted(field, minLength, maxLength, length));
    }
  }

  private static void checkOperation(Request request, Request.OperationCase expected) {
    if (request.getOperationCase() != expected) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "The metadata group expected %s, found %s"
              .formatted(expected, request.getOperationCase()));
    }
  }
}
