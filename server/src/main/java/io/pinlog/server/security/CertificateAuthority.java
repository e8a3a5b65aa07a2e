package io.pinlog.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.io.MoreFiles;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import io.pinlog.api.DurableFiles;
import io.pinlog.api.PinlogException;
import io.pinlog.api.PrivateFiles;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Credentials;
import io.pinlog.storage.wal.DiskDirectory;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** The directory with a cluster's certificate authority, token key and first token. */
public final class CertificateAuthority {
  private static final String AUTHORITY_KEY_FILE = "ca.key";
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
  private static final Duration NODE_VALIDITY = Duration.ofDays(5 * 365);
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
  private static final List<String> IMPLICIT_NAMES =
      List.of(Credentials.NODE_NAME, "localhost", "127.0.0.1", "::1");
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path directory;

  public CertificateAuthority(Path directory) {
    this.directory = directory;
  }

  public Path getCaFile() {
    return directory.resolve(NodeSecurity.CA_FILE);
  }

  public Path getAdminTokenFile() {
    return directory.resolve("admin.token");
  }

  public Path getNodeDirectory(String host) {
    return directory.resolve("nodes").resolve(host);
  }

  /** Creates the authority in a directory that is absent or empty. */
  public void createAuthority() throws IOException {
    if (Files.exists(directory) && !MoreFiles.listFiles(directory).isEmpty()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Directory %s is not empty. To add a node, use `pinlog security add-node`"
              .formatted(directory));
    }
    DiskDirectory.open(directory);
    try {
      KeyPair keys = generateKeys();
      X500Name name = new X500Name("CN=Pinlog CA " + UUID.randomUUID());
      X509v3CertificateBuilder certificate =
          startCertificate(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      writePrivateKey(directory.resolve(AUTHORITY_KEY_FILE), keys.getPrivate());
      writePublicFile(getCaFile(), signCertificate(certificate, keys.getPrivate()));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot create the CA certificate", e);
    }
    byte[] tokenKey = new byte[TokenKey.KEY_BYTES];
    RANDOM.nextBytes(tokenKey);
    writeSecret(
        directory.resolve(NodeSecurity.TOKEN_KEY_FILE), HexFormat.of().formatHex(tokenKey) + "\n");
    writeSecret(
        getAdminTokenFile(), new TokenKey(tokenKey).signToken(Identities.FIRST_ADMIN) + "\n");
    DurableFiles.syncPath(directory);
  }

  /**
   * Writes or replaces the security directory of a node, and returns it.
   *
   * @param hosts the node's DNS names and IP addresses; the first names the directory
   */
  public Path issueNodeCertificate(List<String> hosts) throws IOException {
    hosts.forEach(CertificateAuthority::validateHost);
    GeneralName[] names =
        Stream.concat(hosts.stream(), IMPLICIT_NAMES.stream())
            .distinct()
            .map(
                host ->
                    new GeneralName(
                        InetAddresses.isInetAddress(host)
                            ? GeneralName.iPAddress
                            : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new);
    X509CertificateHolder authority = readPem(getCaFile(), X509CertificateHolder.class);
    PrivateKey authorityKey =
        new JcaPEMKeyConverter()
            .getPrivateKey(readPem(directory.resolve(AUTHORITY_KEY_FILE), PrivateKeyInfo.class));
    String tokenKey = Files.readString(directory.resolve(NodeSecurity.TOKEN_KEY_FILE));
    Path nodeDirectory = getNodeDirectory(hosts.getFirst());
    DiskDirectory.open(nodeDirectory);
    try {
      KeyPair keys = generateKeys();
      X509v3CertificateBuilder certificate =
          startCertificate(
                  authority.getSubject(),
                  new X500Name("CN=" + Credentials.NODE_NAME),
                  keys.getPublic(),
                  NODE_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(
                  Extension.extendedKeyUsage,
                  false,
                  new ExtendedKeyUsage(
                      new KeyPurposeId[] {
                        KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                      }))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(authority.getSubjectPublicKeyInfo()))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      writePublicFile(
          nodeDirectory.resolve(NodeSecurity.CERTIFICATE_FILE),
          signCertificate(certificate, authorityKey));
      writePrivateKey(nodeDirectory.resolve(NodeSecurity.PRIVATE_KEY_FILE), keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot create a certificate for " + hosts, e);
    }
    writePublicFile(nodeDirectory.resolve(NodeSecurity.CA_FILE), Files.readString(getCaFile()));
    writeSecret(nodeDirectory.resolve(NodeSecurity.TOKEN_KEY_FILE), tokenKey);
    DurableFiles.syncPath(nodeDirectory);
    return nodeDirectory;
  }

  public static void validateHost(String host) {
    if (!CharMatcher.ascii().matchesAllOf(host)
        || !(InetAddresses.isInetAddress(host) || InternetDomainName.isValid(host))) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected an ASCII host name or an IP address, without a port, found \"%.300s\""
              .formatted(host));
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name issuer, X500Name subject, PublicKey key, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(128, RANDOM),
            Date.from(now.minus(MAX_CLOCK_SKEW)),
            Date.from(now.plus(validity)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static String signCertificate(X509v3CertificateBuilder certificate, PrivateKey key)
      throws IOException, OperatorCreationException {
    return formatPem(
        "CERTIFICATE",
        certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)).getEncoded());
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      Object content = parser.readObject();
      if (!type.isInstance(content)) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "Expected the PEM content that `pinlog security init` wrote in " + file);
      }
      return type.cast(content);
    }
  }

  private static String formatPem(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }

  private static void writePrivateKey(Path file, PrivateKey key) throws IOException {
    writeSecret(file, formatPem("PRIVATE KEY", key.getEncoded()));
  }

  private static void writeSecret(Path file, String content) throws IOException {
    Files.deleteIfExists(file);
    try (OutputStream output = PrivateFiles.openOutput(file)) {
      output.write(content.getBytes(UTF_8));
    }
    DurableFiles.syncPath(file);
  }

  private static void writePublicFile(Path file, String content) throws IOException {
    DurableFiles.syncPath(Files.writeString(file, content));
  }
}
