package io.pinlog.worker.projection;

import io.pinlog.api.v1.RowFragment;

/** Identifies one fragment of a row within a build. */
record RowKey(String key, int slot) {
  static RowKey fromFragment(RowFragment fragment) {
    return new RowKey(fragment.getKey(), fragment.getSlot());
  }

  RowFragment.Builder toFragment() {
    return RowFragment.newBuilder().setKey(key).setSlot(slot);
  }
}
