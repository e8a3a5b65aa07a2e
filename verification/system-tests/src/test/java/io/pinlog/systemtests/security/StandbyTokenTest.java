package io.pinlog.systemtests.security;

import static io.pinlog.api.v1.TokenRole.ROLE_ADMIN;
import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.local.cluster.CliProcess;
import io.pinlog.systemtests.ClusterExtension;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The primary's revocations, on a standby with the same security directory. */
@Timeout(300)
class StandbyTokenTest {
  private static final SecuredCluster PRIMARY = SecuredCluster.createSingleNode();
  @RegisterExtension static final ClusterExtension EXTENSION = PRIMARY.extension;

  @RegisterExtension
  static final ClusterExtension STANDBY =
      PRIMARY.createExtension(options -> options.setNodeCount(1).setPartitionCount(1));

  @TempDir static Path location;

  private static String revokedToken;
  private static String activeToken;
  private static CliProcess.Result creationWithRevokedToken;

  @BeforeAll
  static void promoteStandby() {
    revokedToken = PRIMARY.createToken("revoked", ROLE_ADMIN);
    activeToken = PRIMARY.createToken("active", ROLE_ADMIN);
    PRIMARY.runCommand(PRIMARY.adminToken, "token", "revoke", "revoked").requireSuccess();
    try (CliProcess _ =
        PRIMARY.startCommand(
            PRIMARY.adminToken, "backup", "create", location.toString(), "--continuous")) {
      waitUntil(() -> Files.exists(location.resolve("cuts/000001.manifest")));
      runOnStandby(PRIMARY.adminToken, "cluster", "init", "--standby-of", location.toString())
          .requireSuccess();
      creationWithRevokedToken =
          runOnStandby(revokedToken, "token", "create", "derived", "--role", "admin");
      String laterToken = PRIMARY.createToken("later", ROLE_ADMIN);
      runOnStandby(laterToken, "token", "list").requireSuccess();
      PRIMARY.runCommand(PRIMARY.adminToken, "token", "revoke", "later").requireSuccess();
      waitUntil(
          () ->
              runOnStandby(laterToken, "token", "list").errorOutput().contains("UNAUTHENTICATED"));
      CliProcess.Result promotion =
          runOnStandby(PRIMARY.adminToken, "cluster", "promote", "--wait=120", "--json");
      assertThat(promotion.requireSuccess().parseJson().get("complete").asBoolean()).isTrue();
    }
    runOnStandby(activeToken, "token", "list").requireSuccess();
  }

  @Test
  void promotedClusterRefusesATokenThatWasRevokedBeforeTheCut() {
    assertThat(runOnStandby(revokedToken, "token", "list").errorOutput())
        .contains("UNAUTHENTICATED");
  }

  @Test
  void standbyRefusesATokenThatThePrimaryHasRevoked() {
    assertThat(creationWithRevokedToken.exitCode())
        .as("exit code of `token create` with a revoked token")
        .isNotZero();
  }

  @Test
  void fencedPrimaryAcknowledgesNoRevocationThatThePromotedClusterLacks() {
    CliProcess.Result revocation =
        PRIMARY.runCommand(PRIMARY.adminToken, "token", "revoke", "active");

    assertThat(revocation.exitCode()).isNotZero();
    assertThat(revocation.errorOutput()).contains("CONFLICT", "was promoted");
  }

  @Test
  void fencedPrimaryAcknowledgesNoTokenThatThePromotedClusterLacks() {
    CliProcess.Result creation =
        PRIMARY.runCommand(PRIMARY.adminToken, "token", "create", "late", "--role", "admin");

    assertThat(creation.exitCode())
        .as("exit code of `token create` on a fenced primary")
        .isNotZero();
  }

  private static CliProcess.Result runOnStandby(String token, String... arguments) {
    Map<String, String> environment = new HashMap<>(PRIMARY.createEnvironment(token));
    environment.put("PINLOG_ADDRESS", STANDBY.getCluster().getAddresses());
    return STANDBY.startCommand(environment, arguments).awaitResult(SecuredCluster.TIMEOUT);
  }
}
