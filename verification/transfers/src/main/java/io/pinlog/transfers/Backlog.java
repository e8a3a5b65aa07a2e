package io.pinlog.transfers;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.Deployments;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.VersionAssignment;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Finds work that the cluster must finish under the given deployments, without any request. */
final class Backlog {
  private final RunContext context;
  private final Ledger ledger;
  private final Map<String, Deployment> deployments;
  private final Map<String, StoredStateModel> storedStates;

  Backlog(
      RunContext context,
      Ledger ledger,
      Map<String, Deployment> deployments,
      Map<String, StoredStateModel> storedStates) {
    this.storedStates = storedStates;
    this.context = context;
    this.ledger = ledger;
    this.deployments = deployments;
  }

  Optional<String> findUnfinishedWork() {
    return ledger.listAccounts().stream()
        .filter(account -> !isBlocked(account))
        .flatMap(account -> findUnfinishedWork(account).stream())
        .findFirst();
  }

  private Optional<String> findUnfinishedWork(Account account) {
    if (account.head.hasParking()) {
      return Optional.of(account + " is parked: " + account.head.getParking().getReason());
    } else if (account.hasPendingTimerOrEffect()) {
      return Optional.of(account + " has a pending timer or effect");
    }
    // Only the first transfer to each target can proceed.
    Set<String> targetIds = new HashSet<>();
    for (Account.Transfer transfer : account.pendingTransfers.values()) {
      if (targetIds.add(transfer.targetId()) && !mayWait(transfer)) {
        return Optional.of(account + " has a pending " + transfer);
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether the account's version is suspended, it is open and has diverged, or it is
   * parked on a stored state as the model allows.
   */
  boolean isBlocked(Account account) {
    List<AccountRelease.Variant> variants = listVariants(account);
    return variants.isEmpty()
        || (!account.isClosed() && variants.stream().anyMatch(account::divergesFrom))
        || (StoredStateModel.isParkedOnStoredState(account)
            && getExpectation(account).allowsParking());
  }

  StoredStateModel.Expectation getExpectation(Account account) {
    return requireNonNull(storedStates.get(account.getApplication())).getExpectation(account);
  }

  /** Returns the highest served version, whose release converts every schema version up to it. */
  int getLatestVersion(String application) {
    return getDeployment(application)
        .getStreamTypes(0)
        .getVersionsList()
        .getLast()
        .getLogicVersion();
  }

  /** Returns whether only a suspended release has the latest schema. Projections may then wait. */
  boolean hasSuspendedSchema(String application) {
    return getDeployment(application).getStreamTypes(0).getSuspendedVersionsList().stream()
        .anyMatch(version -> version.getLogicVersion() > getLatestVersion(application));
  }

  private boolean mayWait(Account.Transfer transfer) {
    if (transfer.schemaVersion() > getLatestVersion(StreamIds.getType(transfer.targetId()))) {
      context.environment.countPath(TransferPath.TRANSFER_AWAITED_A_SCHEMA);
      return true;
    }
    Optional<Account> target = ledger.findAccount(transfer.targetId());
    if (transfer.entry().cents() == AccountRelease.THROWING_CENTS
        && target
            .filter(account -> listVariants(account).contains(AccountRelease.Variant.THROWING))
            .isPresent()) {
      context.environment.countPath(TransferPath.TRANSFER_AWAITED_A_FIX);
      return true;
    }
    return target.filter(this::isBlocked).isPresent();
  }

  private List<AccountRelease.Variant> listVariants(Account account) {
    String application = account.getApplication();
    VersionAssignment assignment =
        Deployments.findAssignment(
            getDeployment(application), application, account.head.getPin().getLogicVersion());
    return assignment == null ? List.of() : context.releases.listVariants(assignment);
  }

  private Deployment getDeployment(String application) {
    return requireNonNull(deployments.get(application));
  }
}
