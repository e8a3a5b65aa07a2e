package io.pinlog.server.security;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** When the first certificate of a PEM file expires. Thread-safe. */
final class CertificateExpiry {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateExpiry.class);
  private static final Duration WARNING_PERIOD = Duration.ofDays(30);
  private static final Duration LOG_INTERVAL = Duration.ofHours(1);

  private final Path file;
  private final Instant expiryTime;
  private Instant nextLogTime;

  CertificateExpiry(Path file) throws IOException {
    this.file = file;
    try (InputStream input = Files.newInputStream(file)) {
      expiryTime =
          ((X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input))
              .getNotAfter()
              .toInstant();
    } catch (CertificateException e) {
      throw new IOException("Cannot parse " + file, e);
    }
    nextLogTime = expiryTime.minus(WARNING_PERIOD);
  }

  Instant getExpiryTime() {
    return expiryTime;
  }

  void logIfDue() {
    Instant now = Instant.now();
    pollMessage(now)
        .ifPresent(
            message ->
                LOG.atLevel(now.isBefore(expiryTime) ? Level.WARN : Level.ERROR).log(message));
  }

  /**
   * Returns a message once per interval from the start of the warning period, and at the expiry.
   */
  synchronized Optional<String> pollMessage(Instant now) {
    if (now.isBefore(nextLogTime)) {
      return Optional.empty();
    }
    boolean expired = !now.isBefore(expiryTime);
    nextLogTime = now.plus(LOG_INTERVAL);
    if (!expired && nextLogTime.isAfter(expiryTime)) {
      nextLogTime = expiryTime;
    }
    return Optional.of(
        "The certificate %s %s at %s, after which new TLS connections fail. Renew it with `pinlog security %s`, and restart the node"
            .formatted(
                file,
                expired ? "expired" : "expires",
                expiryTime,
                file.endsWith(NodeSecurity.CA_FILE) ? "init" : "add-node"));
  }
}
