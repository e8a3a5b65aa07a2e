package io.pinlog.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.core.replica.FrameCodec;
import io.pinlog.core.replica.Replica;
import io.pinlog.core.replica.ReplicaException;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.raft.Message;
import io.pinlog.simulator.cluster.Network.Action;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.workload.MetadataWorkload;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/** Scripts one metadata group. It starts with node {@link #A} leading and every voter healthy. */
final class Scenario {
  static final long A = 1;
  static final long B = 2;
  static final long C = 3;
  static final long D = 4;
  static final long E = 5;

  final Cluster cluster;
  private int writeCount;

  Scenario(int voterCount) {
    this(voterCount, 1);
  }

  Scenario(int voterCount, long seed) {
    this(Settings.createFixed(voterCount, voterCount + 1), seed);
  }

  Scenario(Settings settings, long seed) {
    int voterCount = settings.replicaCount();
    cluster = new Cluster(new Scheduler(seed, null), settings);
    getReplica(A).startElection();
    waitUntil(() -> getStatus(A).caughtUpMembers().size() == voterCount);
    commitWrite(A);
    runFor(200);
  }

  Replica<List<Response>> getReplica(long nodeId) {
    return cluster.getNode(nodeId).findReplica(0).replica();
  }

  ReplicaStatus getStatus(long nodeId) {
    return getReplica(nodeId).getStatus();
  }

  NodeProcess getProcess(long nodeId) {
    return cluster.getNode(nodeId).process;
  }

  long getTimeMillis() {
    return cluster.scheduler.getTimeMillis();
  }

  Request createWrite() {
    return MetadataWorkload.createWrite("write" + ++writeCount, 0);
  }

  CompletableFuture<Response> sendRequest(long nodeId, Request request) {
    return Client.executeRequest(
        cluster, cluster.groups.getFirst(), cluster.getNode(nodeId).findReplica(0), request);
  }

  CompletableFuture<Response> proposeWrite(long nodeId) {
    return sendRequest(nodeId, createWrite());
  }

  void commitWrite(long nodeId) {
    awaitSuccess(proposeWrite(nodeId));
  }

  void awaitSuccess(CompletableFuture<?> future) {
    waitUntil(future::isDone);
    future.join();
  }

  ReplicaException awaitFailure(CompletableFuture<?> future) {
    waitUntil(future::isDone);
    assertThat(future).isCompletedExceptionally();
    return (ReplicaException) future.exceptionNow();
  }

  void setFilter(Network.Filter filter) {
    cluster.network.filter = filter;
  }

  void deliverOnly(BiPredicate<Network.Link, Message> condition) {
    setFilter((link, message) -> condition.test(link, message) ? Action.DELIVER : Action.DROP);
  }

  void connectOnly(Long... nodeIds) {
    deliverOnly((link, _) -> isAmong(link, nodeIds));
  }

  static boolean isAmong(Network.Link link, Long... nodeIds) {
    return List.of(nodeIds).containsAll(List.of(link.senderId(), link.receiverId()));
  }

  /** Delivers a recorded message, as a delayed duplicate. */
  void deliverMessage(long senderId, long receiverId, Message message) {
    getProcess(receiverId)
        .receiveFrame(
            senderId, FrameCodec.encodeFrame(List.of(new FrameCodec.GroupMessage(0, message))));
  }

  void pauseNode(long nodeId, long durationMs) {
    cluster.getNode(nodeId).pausedUntilMs = getTimeMillis() + durationMs;
  }

  void crashNode(long nodeId) {
    cluster.getNode(nodeId).stopProcess(/* powerFailure= */ true);
  }

  void startNode(long nodeId) {
    cluster.getNode(nodeId).startProcess();
  }

  void restartNode(long nodeId) {
    crashNode(nodeId);
    cluster.getNode(nodeId).startProcess();
  }

  Disk createBackup(long nodeId) {
    return cluster.getNode(nodeId).disk.createBackup();
  }

  void restoreNode(long nodeId, Disk backup) {
    cluster.getNode(nodeId).restoreDisk(backup);
    cluster.getNode(nodeId).startProcess();
  }

  void runFor(long durationMs) {
    cluster.scheduler.runFor(durationMs);
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(cluster.scheduler.runUntil(condition, 30_000)).as("condition within 30 s").isTrue();
  }

  void assertNever(BooleanSupplier condition, long durationMs) {
    assertThat(cluster.scheduler.runUntil(condition, durationMs)).as("forbidden state").isFalse();
  }

  /** Heals the network and checks that all replicas reach the committed state. */
  void checkRecovery() {
    setFilter(null);
    Simulation.checkConvergence(cluster);
  }
}
