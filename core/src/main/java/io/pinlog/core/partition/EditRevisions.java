package io.pinlog.core.partition;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.pinlog.api.Edits;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.Table;

/**
 * The revisions that fence the {@link Edits} of indexes, consumer groups and schedules. A revision
 * outlives the deletion of its target. Targets share 65,536 of them by hash, so the table is
 * bounded and keeps no name. A collision costs a concurrent edit one more attempt.
 */
final class EditRevisions {
  private EditRevisions() {}

  /** Must precede each change that {@code command} makes to the entry at {@code key}. */
  static void advanceRevision(
      CommandContext context, StoreCommand command, Table table, ByteString key) {
    if (context.featureLevel < FeatureLevels.FIFTH_LEVEL) {
      return;
    }
    int hash =
        Hashing.crc32c().newHasher().putInt(table.id()).putBytes(key.toByteArray()).hash().asInt();
    ByteString revisionKey = Keys.encodeLong(hash & 0xffff);
    ByteString stored = context.transaction.getValue(Table.EDIT_REVISIONS, revisionKey);
    long revision = stored == null ? 0 : Keys.decodeLong(stored, 0);
    Edits.checkRevision(command.hasEditRevision(), command.getEditRevision(), revision);
    context.transaction.putValue(Table.EDIT_REVISIONS, revisionKey, Keys.encodeLong(revision + 1));
  }
}
