/** The demo: deploys, a pause, a rollback and an import under audited load. */
@NullMarked
package io.pinlog.cli.demo;

import org.jspecify.annotations.NullMarked;
