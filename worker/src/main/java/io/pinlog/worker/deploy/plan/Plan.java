package io.pinlog.worker.deploy.plan;

import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.VersionChange;
import java.util.List;

/**
 * The deployment that a rollout intends to commit.
 *
 * @param deployment keeps the current generation if it equals the current deployment
 * @param parentGeneration the default rollback target once {@code deployment} is committed
 */
public record Plan(
    Deployment deployment,
    long parentGeneration,
    List<VersionChange> changes,
    List<String> notes) {}
