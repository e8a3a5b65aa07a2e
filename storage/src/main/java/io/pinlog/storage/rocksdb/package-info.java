/** The history store on RocksDB. */
@NullMarked
package io.pinlog.storage.rocksdb;

import org.jspecify.annotations.NullMarked;
