package io.pinlog.core.imports;

import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportQuery;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.HistoryView;

/** Runs a partition's import commands and queries. All of its state is in tables 32 to 40. */
public interface ImportHandler {
  /**
   * Applies a command deterministically. A {@code PinlogException} undoes everything that the
   * command did and becomes its response. A returned failure keeps the command's writes.
   */
  Response applyCommand(ImportContext context, ImportCommand command);

  /** Answers a query on any thread. A {@code PinlogException} becomes the response. */
  Response executeQuery(HistoryView view, SlotRange partitionSlots, ImportQuery query);

  /** Returns whether the imports allow a split that gives {@code childSlots} to the child. */
  default boolean canSplit(HistoryView view, SlotRange childSlots) {
    return true;
  }
}
