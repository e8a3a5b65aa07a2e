package io.pinlog.server.security;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.CreateTokenRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.TokenRecord;
import io.pinlog.api.v1.TokenRequest;
import io.pinlog.api.v1.TokenResponse;
import io.pinlog.client.Futures;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.core.history.StoredMessages;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, lists and revokes tokens. A name is never reused, so it identifies one token in every
 * history. Thread-safe; blocks.
 */
final class TokenService {
  private static final Logger LOG = LoggerFactory.getLogger(TokenService.class);
  private static final int FORMAT_VERSION = 1;

  /** Keeps a token within gRPC's default header limit of 8 KiB. */
  private static final int MAX_APPLICATION_COUNT = 32;

  /** Not stored unless it is revoked, because it exists before the cluster does. */
  private static final TokenRecord FIRST_RECORD =
      TokenRecord.newBuilder()
          .setFormatVersion(FORMAT_VERSION)
          .setIdentity(Identities.FIRST_ADMIN)
          .build();

  private static final Set<String> RESERVED_NAMES =
      Set.of(
          Identities.FIRST_ADMIN.getName(),
          Identities.NODE.getName(),
          Identities.ANONYMOUS.getName());

  private final TokenKey key;
  private final MetadataClient metadata;
  private final RevocationSender sender;
  private final Runnable refresher;

  TokenService(TokenKey key, MetadataClient metadata, RevocationSender sender, Runnable refresher) {
    this.sender = sender;
    this.refresher = refresher;
    this.key = key;
    this.metadata = metadata;
  }

  Response handleRequest(TokenRequest request) {
    TokenResponse.Builder response = TokenResponse.newBuilder();
    switch (request.getOperationCase()) {
      case CREATE -> response.setToken(createToken(request.getCaller(), request.getCreate()));
      case LIST ->
          response
              .addAllTokens(listTokens(request.getCaller()))
              .setCallerName(request.getCaller().getName())
              .setCaller(request.getCaller())
              .setSignatureHash(key.computeSignatureHash(request.getSignedContent()));
      case REVOKE -> {
        String name = request.getRevoke();
        revokeToken(request.getCaller(), name);
        response.addAllUnconfirmedAddresses(
            sender.sendRevocations(List.of(key.getRevocationPrefix() + name)));
      }
      case SPREAD_REVOCATIONS -> {
        List<MetadataEntry> revocations =
            Futures.await(metadata.listEntries(key.getRevocationPrefix()));
        response.addAllUnconfirmedAddresses(
            sender.sendRevocations(revocations.stream().map(MetadataEntry::getKey).toList()));
      }
      case REFRESH -> refresher.run();
      case OPERATION_NOT_SET ->
          throw new PinlogException(
              ErrorCode.INVALID_ARGUMENT, "The token request has no known operation");
    }
    return Response.newBuilder().setToken(response).build();
  }

  private String createToken(Identity caller, CreateTokenRequest request) {
    Identity identity = request.getIdentity();
    Identities.checkScope(caller, identity.getApplicationsList());
    validateRequest(request);
    String recordKey = key.getRecordPrefix() + identity.getName();
    TokenRecord record =
        TokenRecord.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setIdentity(identity)
            .setCreatedBy(caller.getName())
            .setCreateTimeMs(System.currentTimeMillis())
            .setRequestId(request.getRequestId())
            .build();
    if (RESERVED_NAMES.contains(identity.getName())) {
      throw createNameConflict(identity);
    } else if (writeUnlessChanged(
        MetadataEntry.newBuilder().setKey(recordKey).setValue(record.toByteString()).build())) {
      LOG.info("Token {} created token {}", caller.getName(), identity.getName());
    } else {
      TokenRecord stored = parseRecord(Futures.await(metadata.getEntry(recordKey)).orElseThrow());
      if (!stored.getRequestId().equals(request.getRequestId())
          || !stored.getIdentity().equals(identity)) {
        throw createNameConflict(identity);
      }
    }
    return key.signToken(identity);
  }

  private List<TokenRecord> listTokens(Identity caller) {
    Map<String, TokenRecord> records =
        new TreeMap<>(Map.of(Identities.FIRST_ADMIN.getName(), FIRST_RECORD));
    for (MetadataEntry entry : Futures.await(metadata.listEntries(key.getRecordPrefix()))) {
      TokenRecord record = parseRecord(entry);
      records.put(record.getIdentity().getName(), record.toBuilder().clearRequestId().build());
    }
    return records.values().stream()
        .filter(
            record -> Identities.coversScope(caller, record.getIdentity().getApplicationsList()))
        .toList();
  }

  private void revokeToken(Identity caller, String name) {
    StreamIds.validateName("token name", name);
    if (name.equals(caller.getName())) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Token %s cannot revoke itself, because it may be the last admin token; use another one"
              .formatted(name));
    }
    String recordKey = key.getRecordPrefix() + name;
    Optional<MetadataEntry> stored = Futures.await(metadata.getEntry(recordKey));
    if (stored.isEmpty() && !name.equals(Identities.FIRST_ADMIN.getName())) {
      throw new PinlogException(ErrorCode.NOT_FOUND, "Token " + name + " does not exist");
    }
    TokenRecord record = stored.map(TokenService::parseRecord).orElse(FIRST_RECORD);
    Identities.checkScope(caller, record.getIdentity().getApplicationsList());
    // Only a revocation changes a record, so a conflict means that the token is revoked already.
    if (writeUnlessChanged(
        MetadataEntry.newBuilder()
            .setKey(recordKey)
            .setRevision(stored.map(MetadataEntry::getRevision).orElse(0L))
            .setValue(record.toBuilder().setRevokedBy(caller.getName()).build().toByteString())
            .build(),
        MetadataEntry.newBuilder()
            .setKey(key.getRevocationPrefix() + name)
            .setValue(ByteString.EMPTY)
            .build())) {
      LOG.info("Token {} revoked token {}", caller.getName(), name);
    }
  }

  private boolean writeUnlessChanged(MetadataEntry... entries) {
    return Futures.await(metadata.writeUnlessChanged(List.of(entries)));
  }

  private static void validateRequest(CreateTokenRequest request) {
    Identity identity = request.getIdentity();
    StreamIds.validateName("token name", identity.getName());
    StreamIds.validateName("request ID", request.getRequestId());
    Identities.parseRole(Identities.formatRole(identity.getRole()));
    if (identity.getApplicationsCount() > MAX_APPLICATION_COUNT) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "Token %s: expected at most %d applications, found %d"
              .formatted(
                  identity.getName(), MAX_APPLICATION_COUNT, identity.getApplicationsCount()));
    }
    identity
        .getApplicationsList()
        .forEach(application -> StreamIds.validateName("application", application));
  }

  static TokenRecord parseRecord(MetadataEntry entry) {
    TokenRecord record = StoredMessages.parseMessage(TokenRecord.parser(), entry.getValue());
    if (record.getFormatVersion() != FORMAT_VERSION) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "Metadata entry %s: expected format version %d, found %d"
              .formatted(entry.getKey(), FORMAT_VERSION, record.getFormatVersion()));
    }
    return record;
  }

  private static PinlogException createNameConflict(Identity identity) {
    return new PinlogException(
        ErrorCode.CONFLICT,
        "The token name %s is taken. Names are not reused, even after a revocation"
            .formatted(identity.getName()));
  }
}
