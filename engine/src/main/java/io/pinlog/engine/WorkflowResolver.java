package io.pinlog.engine;

import io.pinlog.api.v1.Pin;
import org.jspecify.annotations.Nullable;

/** Chooses the code under which each segment of a history replays. */
@FunctionalInterface
public interface WorkflowResolver {
  /**
   * Returns the definition for a segment's pin, or null to verify only the segment's digest chain.
   * A {@code MIGRATED} record holds the whole state, so earlier segments are not needed for it.
   */
  @Nullable WorkflowDefinition resolveWorkflow(Pin pin);
}
