package io.pinlog.transfers;

import java.util.List;

/**
 * One run. The caller uploads the releases, calls {@link #deployApplications}, repeats the action
 * of each of {@link #listClients} on a thread of its own, stops them, and calls {@link #finishRun}.
 */
public interface ClusterWorkload {
  void deployApplications();

  List<TransferWorkload.Client> listClients();

  void finishRun();
}
