/** Commands that deploy, roll back, finalize, replay and migrate. */
@NullMarked
package io.pinlog.cli.deploy;

import org.jspecify.annotations.NullMarked;
