package io.pinlog.transfers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Every release of both account applications, and those of the other workflows. Immutable. */
public final class AccountReleases {
  private final List<String> applications;
  private final String ticketApplication;
  private final String invoiceApplication;
  private final ByteString invoiceJar;
  private final String familyApplication;
  private final ByteString familyJar;

  /** Both make the same decisions. */
  private final List<ByteString> ticketJars;

  private final Map<ByteString, AccountRelease> releasesById = new LinkedHashMap<>();

  /** Compiles the releases. Each application and its stream type end in {@code nameSuffix}. */
  public AccountReleases(String nameSuffix) {
    ticketApplication = "ticket" + nameSuffix;
    ticketJars =
        List.of(
            compileTickets(ticketApplication, "state"),
            compileTickets(ticketApplication, "new Open()"));
    invoiceApplication = "invoice" + nameSuffix;
    invoiceJar =
        ByteString.copyFrom(
            ReleaseCompiler.compileRelease(readSource("Invoice", invoiceApplication)));
    familyApplication = "family" + nameSuffix;
    familyJar =
        ByteString.copyFrom(
            ReleaseCompiler.compileRelease(readSource("Family", familyApplication)));
    applications = List.of("bank" + nameSuffix, "shop" + nameSuffix);
    for (String application : applications) {
      for (int version = 1; version <= AccountRelease.MAX_VERSION; version++) {
        for (AccountRelease.Variant variant : AccountRelease.Variant.values()) {
          AccountRelease release = AccountRelease.compile(application, version, variant);
          releasesById.put(release.id(), release);
        }
      }
    }
  }

  public List<String> listApplications() {
    return applications;
  }

  public List<ByteString> listJars() {
    return Stream.concat(
            releasesById.values().stream().map(AccountRelease::jar),
            Stream.concat(ticketJars.stream(), Stream.of(invoiceJar, familyJar)))
        .toList();
  }

  List<String> listAccountHashes() {
    return releasesById.keySet().stream().map(Hashes::formatHex).toList();
  }

  String getInvoiceApplication() {
    return invoiceApplication;
  }

  ByteString getInvoiceRelease() {
    return Hashes.computeSha256(invoiceJar.toByteArray());
  }

  String getFamilyApplication() {
    return familyApplication;
  }

  ByteString getFamilyRelease() {
    return Hashes.computeSha256(familyJar.toByteArray());
  }

  String getTicketApplication() {
    return ticketApplication;
  }

  ByteString getTicketRelease(int index) {
    return Hashes.computeSha256(ticketJars.get(index % ticketJars.size()).toByteArray());
  }

  AccountRelease getRelease(ByteString releaseId) {
    return requireNonNull(releasesById.get(releaseId));
  }

  AccountRelease getRelease(String application, int logicVersion, AccountRelease.Variant variant) {
    return releasesById.values().stream()
        .filter(
            release ->
                release.application().equals(application)
                    && release.logicVersion() == logicVersion
                    && release.variant() == variant)
        .findAny()
        .orElseThrow();
  }

  /** Returns the variant of the serving release, and that of its shadow if it has one. */
  List<AccountRelease.Variant> listVariants(VersionAssignment assignment) {
    return Stream.of(assignment.getRelease(), assignment.getShadowRelease())
        .filter(release -> !release.isEmpty())
        .map(release -> getRelease(release).variant())
        .toList();
  }

  private static ByteString compileTickets(String application, String finalState) {
    return ByteString.copyFrom(
        ReleaseCompiler.compileRelease(
            readSource("Ticket", application).replace("$FINAL_STATE", finalState)));
  }

  static String readSource(String className, String application) {
    try {
      return Resources.toString(
              Resources.getResource(AccountReleases.class, className + ".java.txt"), UTF_8)
          .replace("$TYPE", application);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
