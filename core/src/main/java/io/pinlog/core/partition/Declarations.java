package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Ownership;
import io.pinlog.api.v1.RangeOwnership;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.api.v1.StreamTypeBinding;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.StreamTypeOwnership;
import io.pinlog.core.history.StoredMessages;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Installs deployments and declares stream types. */
final class Declarations {
  private Declarations() {}

  static void declareStreamType(CommandContext context, String streamType) {
    checkNoApplication(context.getCatalog(), streamType);
    if (!context.getCatalog().containsStreamType(streamType)) {
      context.addStreamType(
          StreamTypeOwnership.newBuilder()
              .setStreamType(streamType)
              .addRanges(createUnownedRange(context))
              .build());
      context.checkCatalogSize();
    }
  }

  static void checkNoApplication(Catalog catalog, String streamType) {
    ApplicationOwnership application = catalog.findApplicationOfType(streamType);
    if (application != null) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "Stream type %s: expected no application, found %s",
          streamType,
          application.getApplication());
    }
  }

  static void installDeployment(CommandContext context, Deployment deployment) {
    if (!isNewGeneration(context.getCatalog(), deployment)) {
      return;
    }
    String name = deployment.getApplication();
    List<StreamTypeBinding> bindings = createBindings(context.getCatalog(), deployment);
    context.updateCatalog(
        catalog -> {
          ApplicationOwnership.Builder application =
              findApplication(catalog, name)
                  .orElseGet(
                      () ->
                          catalog
                              .addApplicationsBuilder()
                              .setApplication(name)
                              .addRanges(createUnownedRange(context)));
          // The catalog outlives the log entry, whose array the deployment's hashes share.
          application.addDeployments(
              StoredMessages.parseMessage(Deployment.parser(), deployment.toByteString()));
          removeUnusedDeployments(application);
          catalog.addAllBindings(bindings).setConfigurationIndex(context.logIndex);
        });
    context.checkCatalogSize();
  }

  static Optional<ApplicationOwnership.Builder> findApplication(
      StoredCatalog.Builder catalog, String name) {
    return catalog.getApplicationsBuilderList().stream()
        .filter(application -> application.getApplication().equals(name))
        .findFirst();
  }

  /** Keeps the target deployment and those that a range uses. */
  static void removeUnusedDeployments(ApplicationOwnership.Builder application) {
    Set<Long> generations = new HashSet<>();
    generations.add(application.getDeploymentsList().getLast().getGeneration());
    application
        .getRangesList()
        .forEach(range -> generations.add(range.getOwnership().getGeneration()));
    List<Deployment> used =
        application.getDeploymentsList().stream()
            .filter(deployment -> generations.contains(deployment.getGeneration()))
            .toList();
    application.clearDeployments().addAllDeployments(used);
  }

  private static boolean isNewGeneration(Catalog catalog, Deployment deployment) {
    for (ApplicationOwnership application : catalog.getStored().getApplicationsList()) {
      if (application.getApplication().equals(deployment.getApplication())) {
        Deployment target = application.getDeploymentsList().getLast();
        if (target.getGeneration() == deployment.getGeneration() && !target.equals(deployment)) {
          throw createRefusal(
              ErrorCode.CONFLICT,
              "Application %s: expected the installed content of generation %d, found different content",
              deployment.getApplication(),
              deployment.getGeneration());
        }
        return deployment.getGeneration() > target.getGeneration();
      }
    }
    return true;
  }

  /** Returns a binding for each stream type that is new to the partition. */
  private static List<StreamTypeBinding> createBindings(Catalog catalog, Deployment deployment) {
    List<StreamTypeBinding> bindings = new ArrayList<>();
    for (StreamTypeDeployment type : deployment.getStreamTypesList()) {
      String streamType = type.getStreamType();
      ApplicationOwnership application = catalog.findApplicationOfType(streamType);
      if (!catalog.containsStreamType(streamType)) {
        bindings.add(
            StreamTypeBinding.newBuilder()
                .setStreamType(streamType)
                .setApplication(deployment.getApplication())
                .build());
      } else if (application == null
          || !application.getApplication().equals(deployment.getApplication())) {
        throw createRefusal(
            ErrorCode.CONFLICT,
            "Stream type %s: expected application %s, found %s",
            streamType,
            deployment.getApplication(),
            application == null ? "a type without an application" : application.getApplication());
      }
    }
    return bindings;
  }

  private static RangeOwnership createUnownedRange(CommandContext context) {
    return OwnershipRanges.createRange(context.slots, Ownership.getDefaultInstance());
  }
}
