/** Restartable jobs over one partition's streams: replay, migration and handoff. */
@NullMarked
package io.pinlog.worker.deploy.job;

import org.jspecify.annotations.NullMarked;
