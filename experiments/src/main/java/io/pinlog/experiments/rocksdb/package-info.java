/** The history store on RocksDB. */
@NullMarked
package io.pinlog.experiments.rocksdb;

import org.jspecify.annotations.NullMarked;
