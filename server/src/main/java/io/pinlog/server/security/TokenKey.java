package io.pinlog.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.auth0.jwt.JWT;
import com.auth0.jwt.JWTVerifier;
import com.auth0.jwt.algorithms.Algorithm;
import com.auth0.jwt.interfaces.DecodedJWT;
import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Identity;
import java.util.List;

/** Signs and verifies tokens: JSON Web Tokens with HMAC-SHA256. Thread-safe. */
final class TokenKey {
  static final int KEY_BYTES = 32;
  private static final int FORMAT_VERSION = 1;
  private static final String VERSION_CLAIM = "version";
  private static final String ROLE_CLAIM = "role";
  private static final String APPLICATIONS_CLAIM = "applications";

  private final Algorithm algorithm;
  private final JWTVerifier verifier;
  private final String metadataPrefix;

  TokenKey(byte[] key) {
    Preconditions.checkArgument(
        key.length == KEY_BYTES,
        "Expected a token key of %s bytes, found %s",
        KEY_BYTES,
        key.length);
    algorithm = Algorithm.HMAC256(key);
    verifier = JWT.require(algorithm).withClaim(VERSION_CLAIM, FORMAT_VERSION).build();
    // A new key starts with no issued and no revoked names.
    metadataPrefix =
        Protocol.TOKEN_KEY_PREFIX + Hashes.formatHex(Hashes.computeSha256(key).substring(0, 8));
  }

  /** Returns the prefix of the metadata keys that hold the tokens' records. */
  String getRecordPrefix() {
    return metadataPrefix + "/issued/";
  }

  /** Returns the prefix of the metadata keys whose presence revokes a token. */
  String getRevocationPrefix() {
    return metadataPrefix + Protocol.REVOCATION_KEY_INFIX;
  }

  String signToken(Identity identity) {
    return JWT.create()
        .withClaim(VERSION_CLAIM, FORMAT_VERSION)
        .withSubject(identity.getName())
        .withClaim(ROLE_CLAIM, Identities.formatRole(identity.getRole()))
        .withClaim(APPLICATIONS_CLAIM, List.copyOf(identity.getApplicationsList()))
        .sign(algorithm);
  }

  /** Lets the holder of a token compare keys. The hash cannot be used as a signature. */
  ByteString computeSignatureHash(String signedContent) {
    return Hashes.computeSha256(algorithm.sign(signedContent.getBytes(UTF_8)));
  }

  Identity verifyToken(String token) {
    try {
      DecodedJWT claims = verifier.verify(token);
      return Identity.newBuilder()
          .setName(claims.getSubject())
          .setRole(Identities.parseRole(claims.getClaim(ROLE_CLAIM).asString()))
          .addAllApplications(claims.getClaim(APPLICATIONS_CLAIM).asList(String.class))
          .build();
    } catch (RuntimeException e) {
      // For some malformed tokens the library does not throw JWTVerificationException.
      throw new PinlogException(
          ErrorCode.UNAUTHENTICATED,
          "Invalid token: expected one of format version %d that this cluster has signed"
              .formatted(FORMAT_VERSION),
          e);
    }
  }
}
