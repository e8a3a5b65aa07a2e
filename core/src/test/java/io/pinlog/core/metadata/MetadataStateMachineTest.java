package io.pinlog.core.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.MetadataCommand;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.MetadataQuery;
import io.pinlog.api.v1.MetadataResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "feature level {0}")
@ValueSource(ints = {FeatureLevels.FOURTH_LEVEL, FeatureLevels.FIFTH_LEVEL})
final class MetadataStateMachineTest {
  private final MetadataStateMachine stateMachine =
      new MetadataStateMachine(new InMemoryHistoryStore());
  private int featureLevel;

  MetadataStateMachineTest(int featureLevel) {
    this.featureLevel = featureLevel;
  }

  @Test
  void commandWritesEveryEntryOrNone() {
    long revision = writeEntries("1", createEntry("a", "old", 0)).getMetadata().getRevision();

    Response conflict = writeEntries("2", createEntry("b", "new", 0), createEntry("a", "new", 0));

    assertThat(conflict.getFailure().getMessage())
        .isEqualTo("Metadata key a: expected revision 0, found 1");
    assertThat(listEntries("", "").getEntriesList())
        .containsExactly(createEntry("a", "old", revision));
  }

  @Test
  void storedConflictDoesNotDependOnTheLocale() {
    Locale original = Locale.getDefault(Locale.Category.FORMAT);
    Locale.setDefault(Locale.Category.FORMAT, Locale.forLanguageTag("ar-EG"));
    try {
      assertThat(writeEntries("1", createEntry("a", "", 7)).getFailure().getMessage())
          .isEqualTo("Metadata key a: expected revision 7, found 0");
    } finally {
      Locale.setDefault(Locale.Category.FORMAT, original);
    }
  }

  @Test
  void retriesGetTheOriginalResponseAndWriteNothing() {
    Response creation = writeEntries("1", createEntry("a", "first", 0));
    Response conflict = writeEntries("2", createEntry("a", "second", 0));
    writeEntries("3", MetadataEntry.newBuilder().setKey("a").setRevision(1).build());

    assertThat(writeEntries("1", createEntry("a", "first", 0))).isEqualTo(creation);
    assertThat(writeEntries("2", createEntry("a", "second", 0))).isEqualTo(conflict);
    assertThat(listEntries("", "").getEntriesList()).isEmpty();
  }

  @Test
  void anotherCommandCannotReuseARequestId() {
    writeEntries("2", createEntry("c", "", 0));
    assertThat(writeEntries("2", createEntry("d", "", 0)).getFailure().getCode())
        .isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void onlyRecentResponsesAreRetained() {
    for (int revision = 0; revision <= MetadataStateMachine.RETAINED_RESPONSE_COUNT; revision++) {
      writeEntries("request-" + revision, createEntry("a", "", revision));
    }

    assertThat(writeEntries("request-1", createEntry("a", "", 1)).getMetadata().getRevision())
        .isEqualTo(2);
    assertThat(writeEntries("request-0", createEntry("a", "", 0)).getFailure().getCode())
        .isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void listingIsPagedAndLimitedToItsPrefix() {
    for (String key : List.of("a", "b/3", "b/1", "b/2", "c")) {
      writeEntries(key, createEntry(key, "x".repeat(3 << 20), 0));
    }

    MetadataResponse firstPage = listEntries("b/", "");
    MetadataResponse lastPage = listEntries("b/", "b/2");

    assertThat(firstPage.getEntriesList())
        .extracting(MetadataEntry::getKey)
        .containsExactly("b/1", "b/2");
    assertThat(firstPage.getHasMore()).isTrue();
    assertThat(lastPage.getEntriesList()).extracting(MetadataEntry::getKey).containsExactly("b/3");
    assertThat(lastPage.getHasMore()).isFalse();
  }

  @Test
  void invalidCommandsAreRefusedAndStoreNothing() {
    assertThat(
            List.of(
                writeEntries("", createEntry("a", "", 0)),
                writeEntries("1", createEntry("", "", 0)),
                writeEntries("2", createEntry("a", "", 0), createEntry("a", "", 0)),
                applyRequest(Request.newBuilder())))
        .allMatch(response -> response.getFailure().getCode() == ErrorCode.INVALID_ARGUMENT);
    assertThat(listEntries("", "")).isEqualTo(MetadataResponse.getDefaultInstance());
  }

  @Test
  void fencedGroupAcceptsOnlyMembershipRevocationsAndRetries() {
    featureLevel = FeatureLevels.FIFTH_LEVEL;
    Response earlier = writeEntries("1", createEntry("a", "", 0));
    applyRequest(
        Request.newBuilder().setBackupRequest(BackupRequest.newBuilder().setFence("standby")));

    for (String key : List.of("b", "token/key/name/late", "application/state/revoked/")) {
      assertThat(writeEntries(key, createEntry(key, "", 0)).getFailure())
          .matches(
              failure ->
                  failure.getCode() == ErrorCode.UNAVAILABLE
                      && failure.getMessage().contains("fenced"));
    }
    assertThat(writeEntries("1", createEntry("a", "", 0))).isEqualTo(earlier);
    assertThat(writeEntries("2", createEntry("cluster/map", "", 0)).hasFailure()).isFalse();
    assertThat(
            writeEntries(
                    "3",
                    createEntry("token/key/name/old", "", 0),
                    createEntry("token/key/revoked/old", "", 0))
                .hasFailure())
        .isFalse();
  }

  @Test
  void fenceNeedsTheFifthLevel() {
    featureLevel = FeatureLevels.FOURTH_LEVEL;

    assertThat(
            applyRequest(
                    Request.newBuilder()
                        .setBackupRequest(BackupRequest.newBuilder().setFence("standby")))
                .getFailure()
                .getMessage())
        .isEqualTo("The metadata group expected METADATA_COMMAND, found BACKUP_REQUEST");
    assertThat(writeEntries("1", createEntry("a", "", 0)).hasFailure()).isFalse();
  }

  private Response writeEntries(String requestId, MetadataEntry... entries) {
    return applyRequest(
        Request.newBuilder()
            .setMetadataCommand(
                MetadataCommand.newBuilder()
                    .setRequestId(requestId)
                    .addAllEntries(List.of(entries))));
  }

  private Response applyRequest(Request.Builder request) {
    RequestBatch batch =
        RequestBatch.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .setFeatureLevel(featureLevel)
            .addRequests(request)
            .build();
    Response response =
        stateMachine
            .applyCommand(stateMachine.getAppliedIndex() + 1, batch.toByteArray())
            .getFirst();
    stateMachine.finishBatch();
    return response;
  }

  private MetadataResponse listEntries(String prefix, String afterKey) {
    MetadataQuery.Builder query =
        MetadataQuery.newBuilder().setKeyPrefix(prefix).setAfterKey(afterKey);
    return stateMachine
        .executeQuery(Request.newBuilder().setMetadataQuery(query).build())
        .getMetadata();
  }

  private static MetadataEntry createEntry(String key, String value, long revision) {
    return MetadataEntry.newBuilder()
        .setKey(key)
        .setValue(ByteString.copyFromUtf8(value))
        .setRevision(revision)
        .build();
  }
}
