package io.pinlog.importer.cutover;

import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ImportProgress;

/** What the coordinator needs from the importer's session. Every method blocks. */
public interface CutoverContext {
  /** Reads linearizably. */
  ImportProgress readProgress();

  void storeProgress();

  /** Throws if the source shows a gap that its feed does not. */
  void checkSource();

  /** Withdraws the request for a cutover, so that a later deploy does not start one unattended. */
  void refuseCutover(Failure mappingFailure);
}
