package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.Protocol;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.worker.extension.WorkerContext;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;

/**
 * Decides whether this cluster, after a restore, succeeds the one whose checkpoints a database has.
 * Its methods run inside the session's transactions, which are serial.
 */
final class ClusterLineage {
  private final IdleDetector idleDetector;
  private final String clusterId;

  /** The clusters from whose backups this one descends. */
  private final List<String> ancestorIds;

  /** Blocks while it reads the metadata. */
  ClusterLineage(WorkerContext context) {
    idleDetector = new IdleDetector(context.getEnvironment());
    clusterId = await(new ClusterClient(context.getExecutor()).getClusterMap()).getClusterId();
    ancestorIds =
        await(new MetadataClient(context.getExecutor()).listEntries(Protocol.ANCESTOR_KEY_PREFIX))
            .stream()
            .map(entry -> entry.getKey().substring(Protocol.ANCESTOR_KEY_PREFIX.length()))
            .toList();
  }

  String getClusterId() {
    return clusterId;
  }

  /**
   * Assigns the projection to this cluster. Throws unless the two clusters have a common origin,
   * this one is the later restore and so has the higher {@code epoch}, and the other one has
   * stopped committing.
   */
  void succeedCluster(JdbcSession session, String name, String storedId, long epoch)
      throws SQLException {
    String refusal =
        "expected checkpoints of %s with cluster ID %s, found %s"
            .formatted(name, clusterId, storedId);
    insertPredecessor(session, name, storedId);
    List<String> predecessorIds =
        session.queryRows(
            row -> row.getString(1),
            "SELECT cluster_id FROM pinlog_projections.predecessors WHERE name = ?",
            name);
    List<Long> laterEpochs =
        session.queryLongs(
            "SELECT epoch FROM pinlog_projections.owners WHERE name = ? AND epoch >= ?",
            name,
            epoch);
    if (!laterEpochs.isEmpty() || Collections.disjoint(predecessorIds, ancestorIds)) {
      throw new SQLException(refusal);
    } else if (!hasStoppedCommitting(session, name)) {
      throw new SQLException(
          "%s. The tables are rebuilt once that cluster has committed nothing for %d s"
              .formatted(refusal, IdleDetector.MIN_IDLE_TIME.toSeconds()));
    }
    session.executeSql(
        "UPDATE pinlog_projections.projections SET cluster_id = ? WHERE name = ?", clusterId, name);
  }

  /** Lets another restore of an ancestor's backup succeed this cluster. */
  void storeAncestors(JdbcSession session, String name) throws SQLException {
    for (String ancestorId : ancestorIds) {
      insertPredecessor(session, name, ancestorId);
    }
  }

  private boolean hasStoppedCommitting(JdbcSession session, String name) throws SQLException {
    List<String> progress =
        session.queryRows(
            row -> row.getString(1),
            """
            SELECT encode(progress, 'hex') FROM pinlog_projections.checkpoints
            JOIN pinlog_projections.builds USING (build_id) WHERE name = ? ORDER BY build_id, group_id
            """,
            name);
    return idleDetector.isIdle(progress);
  }

  private static void insertPredecessor(JdbcSession session, String name, String predecessorId)
      throws SQLException {
    session.executeSql(
        "INSERT INTO pinlog_projections.predecessors VALUES (?, ?) ON CONFLICT DO NOTHING",
        name,
        predecessorId);
  }
}
