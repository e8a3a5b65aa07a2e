package io.pinlog.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.MetadataCommand;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.TokenKeyFingerprint;
import io.pinlog.api.v1.TokenRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which entries of tokens a restore and a standby take from a location. */
class RestoredTokensTest {
  private static final MetadataEntry REVOCATION =
      MetadataEntry.newBuilder().setKey("token/0a" + Protocol.REVOCATION_KEY_INFIX + "old").build();

  @TempDir Path directory;

  @Test
  void earlierBackupGetsTheTokensAndRevocationsOfTheLatest() throws IOException {
    BackupLocation location = new BackupLocation(directory);
    BackupManifest first = createManifest(1, createRecord("old", "")).build();
    location.writeManifest(first);
    location.writeManifest(
        createManifest(2, createRecord("new", ""), createRecord("old", "admin"), REVOCATION)
            .addRevokedTokenNames("old")
            .build());

    BackupManifest merged = location.readManifestForRestore(1, _ -> {});

    assertThat(merged.getTokenEntriesList())
        .containsExactly(createRecord("new", ""), createRecord("old", "admin"), REVOCATION);
    assertThat(merged.getRevokedTokenNamesList()).containsExactly("old");
  }

  /** A shipper of release 0.4.0 does not omit them. */
  @Test
  void earlierBackupGetsNoStandbyEntriesOfTheLatest() throws IOException {
    BackupLocation location = new BackupLocation(directory);
    MetadataEntry kept = createRecord("kept", "");
    location.writeManifest(createManifest(1, kept).build());
    location.writeManifest(
        createManifest(
                2,
                kept,
                kept.toBuilder().setKey(Protocol.PRIMARY_TOKEN_KEY_PREFIX + kept.getKey()).build(),
                MetadataEntry.newBuilder()
                    .setKey(Protocol.LISTED_TOKENS_ONLY_KEY)
                    .setValue(ByteString.copyFromUtf8("7f3a"))
                    .build())
            .build());

    assertThat(location.readManifestForRestore(1, _ -> {}).getTokenEntriesList())
        .containsExactly(kept);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyListsTokensOnlyIfItsPrimaryDoes(boolean isRestored) throws IOException {
    MetadataCommand.Builder write = MetadataCommand.newBuilder();
    write.addEntriesBuilder().setKey(isRestored ? Protocol.RESTORE_ID_KEY : "other");
    BackupManifest cut =
        createManifest(1, createRecord("kept", ""), REVOCATION)
            .setMetadataFile(
                CommandFiles.writeFile(
                    directory,
                    "1.metadata",
                    output -> output.accept(RestoreCommand.newBuilder().setWriteMetadata(write))))
            .build();

    assertThat(
            new StandbyTokens(new StandbyLocation(new BackupLocation(directory))).listEntries(cut))
        .map(MetadataEntry::getKey)
        .isEqualTo(
            isRestored
                ? List.of(
                    REVOCATION.getKey(),
                    "token/primary/token/0a/issued/kept",
                    Protocol.LISTED_TOKENS_ONLY_KEY)
                : List.of(REVOCATION.getKey()));
  }

  @Test
  void cutMustNotLoseARevocationOfThePreviousOne() {
    BackupLocation location = new BackupLocation(directory);
    BackupManifest before = createManifest(1, createRecord("old", "")).build();
    BackupManifest after = createManifest(2, createRecord("old", "admin"), REVOCATION).build();

    TokenRevocations.checkNotBehind(location, before, after);
    assertThatThrownBy(() -> TokenRevocations.checkNotBehind(location, after, before))
        .hasMessageContaining("lacks the entry " + REVOCATION.getKey());
  }

  private static BackupManifest.Builder createManifest(int number, MetadataEntry... entries) {
    return BackupManifest.newBuilder()
        .setNumber(number)
        .setTokenKey(TokenKeyFingerprint.getDefaultInstance())
        .addAllTokenEntries(List.of(entries));
  }

  private static MetadataEntry createRecord(String name, String revokedBy) {
    return MetadataEntry.newBuilder()
        .setKey("token/0a/issued/" + name)
        .setValue(TokenRecord.newBuilder().setRevokedBy(revokedBy).build().toByteString())
        .build();
  }
}
