/** Computes and serves each owned partition's share of the deployed projections. */
@NullMarked
package io.pinlog.worker.projection;

import org.jspecify.annotations.NullMarked;
