/** Plans deployments and rollout state transitions, without I/O. */
@NullMarked
package io.pinlog.worker.deploy.plan;

import org.jspecify.annotations.NullMarked;
