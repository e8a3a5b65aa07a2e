package io.pinlog.server.security;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.TokenRole;
import java.util.List;
import java.util.Locale;

/** The built-in identities, and the rules for comparing and naming identities. */
public final class Identities {
  /** A node or a worker. */
  public static final Identity NODE = createIdentity("node", TokenRole.ROLE_NODE);

  /** Every caller of a node that is not secured. */
  static final Identity ANONYMOUS = createIdentity("anonymous", TokenRole.ROLE_NODE);

  /** The token that is created together with the certificates. */
  static final Identity FIRST_ADMIN = createIdentity("admin", TokenRole.ROLE_ADMIN);

  private static final String ROLE_PREFIX = "ROLE_";

  private Identities() {}

  public static String formatRole(TokenRole role) {
    return role.name().replace(ROLE_PREFIX, "").toLowerCase(Locale.ROOT);
  }

  /** Parses a role that a token can have, in any letter case. */
  public static TokenRole parseRole(String name) {
    if (!name.matches("(?i)read|write|deploy|admin")) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected the role read, write, deploy or admin, found \"%.200s\"".formatted(name));
    }
    return TokenRole.valueOf(ROLE_PREFIX + name.toUpperCase(Locale.ROOT));
  }

  /** Throws {@code PERMISSION_DENIED} unless the role of {@code caller} includes {@code role}. */
  public static void checkRole(Identity caller, TokenRole role) {
    if (caller.getRoleValue() < role.getNumber()) {
      throw new PinlogException(
          ErrorCode.PERMISSION_DENIED,
          role == TokenRole.ROLE_NODE
              ? "Token %s: only nodes and workers may send this request".formatted(caller.getName())
              : "Token %s: expected the role %s, found %s"
                  .formatted(caller.getName(), formatRole(role), formatRole(caller.getRole())));
    }
  }

  /** An empty list of {@code applications} stands for the whole cluster. */
  static boolean coversScope(Identity caller, List<String> applications) {
    return caller.getApplicationsCount() == 0
        || (!applications.isEmpty() && caller.getApplicationsList().containsAll(applications));
  }

  /** Throws {@code PERMISSION_DENIED} unless {@link #coversScope} holds. */
  static void checkScope(Identity caller, List<String> applications) {
    if (!coversScope(caller, applications)) {
      String expected =
          applications.isEmpty()
              ? "the whole cluster, because the request is not limited to an application or a stream type"
              : "application " + String.join(", ", applications);
      throw new PinlogException(
          ErrorCode.PERMISSION_DENIED,
          "Token %s: expected access to %.300s; found access to %s"
              .formatted(
                  caller.getName(), expected, String.join(", ", caller.getApplicationsList())));
    }
  }

  private static Identity createIdentity(String name, TokenRole role) {
    return Identity.newBuilder().setName(name).setRole(role).build();
  }
}
