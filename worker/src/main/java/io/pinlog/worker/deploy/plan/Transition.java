package io.pinlog.worker.deploy.plan;

import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.Rollout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one compare-and-set writes to the metadata group.
 *
 * @param finishedRollouts outcomes to keep, so that a repeated request does not run again
 * @param generation the generation that this transition commits, if any
 */
public record Transition(
    ApplicationState state,
    List<Rollout> finishedRollouts,
    @Nullable GenerationRecord generation) {}
