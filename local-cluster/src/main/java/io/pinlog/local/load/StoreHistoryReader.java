package io.pinlog.local.load;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.StoreClient;
import java.util.Collections;
import java.util.Iterator;

/** Reads histories from a Pinlog cluster. */
public final class StoreHistoryReader implements HistoryAudit.HistoryReader {
  private final StoreClient store;

  public StoreHistoryReader(RequestExecutor executor) {
    this.store = new StoreClient(executor);
  }

  @Override
  public Iterator<StreamRecord> readHistory(String streamId) {
    try {
      Iterator<StreamRecord> records = store.scanRecords(streamId, 0).iterator();
      return records.hasNext() ? records : Collections.emptyIterator();
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        return Collections.emptyIterator();
      }
      throw e;
    }
  }
}
