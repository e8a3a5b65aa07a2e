package io.pinlog.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateExpiryTest {
  @Test
  void warnsHourlyBeforeTheExpiryAndAtOnceAfterIt(@TempDir Path directory) throws IOException {
    CertificateAuthority authority = new CertificateAuthority(directory);
    authority.createAuthority();
    CertificateExpiry expiry =
        new CertificateExpiry(authority.issueNodeCertificate(List.of("db1")).resolve("node.pem"));
    Instant time = expiry.getExpiryTime();

    assertThat(expiry.pollMessage(time.minus(Duration.ofDays(31)))).isEmpty();
    assertThat(expiry.pollMessage(time.minusSeconds(2)).orElseThrow()).contains("node.pem expires");
    assertThat(expiry.pollMessage(time.minusSeconds(1))).isEmpty();
    assertThat(expiry.pollMessage(time).orElseThrow()).contains("node.pem expired", "add-node");
  }
}
