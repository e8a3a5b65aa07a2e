/** Not part of the client's API: these classes may change in any release. */
@NullMarked
package io.pinlog.client.internal;

import org.jspecify.annotations.NullMarked;
