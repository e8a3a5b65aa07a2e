package io.pinlog.transfers;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.VersionAssignment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Every release of both applications. Immutable. */
public final class AccountReleases {
  private final List<String> applications;
  private final Map<ByteString, AccountRelease> releasesById = new LinkedHashMap<>();

  /** Compiles the releases. Each application and its stream type end in {@code nameSuffix}. */
  public AccountReleases(String nameSuffix) {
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
    return releasesById.values().stream().map(AccountRelease::jar).toList();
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
}
