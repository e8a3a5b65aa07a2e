/** The import configuration file. */
@NullMarked
package io.pinlog.importer.config;

import org.jspecify.annotations.NullMarked;
