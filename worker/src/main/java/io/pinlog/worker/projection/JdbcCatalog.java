package io.pinlog.worker.projection;

import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.engine.SqlStatement;
import io.pinlog.worker.ownership.OwnedApplication;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One partition's access to the builds, owners and checkpoints of a projection, in a {@link
 * JdbcCatalogSchema}. Each build has a schema of its own, shared by all partitions.
 *
 * <p>Every writing transaction first locks the projection's row and checks the partition's epoch.
 * The lock also prevents deadlocks between partitions that update the same rows. Thread-safe.
 */
final class JdbcCatalog {
  private static final int FORMAT_VERSION = 1;

  /** The tables of a new build, and its initial checkpoints by group ID. */
  record BuildPlan(List<SqlStatement> statements, Map<Integer, ProjectionBuild> checkpoints) {}

  private final JdbcSession session;
  private final JdbcCatalogSchema schema;
  private final OwnedApplication ownership;
  private final ProjectionManifest manifest;
  private final String name;
  private volatile String clusterId = "";
  private volatile boolean isLiveSchemaRefused;

  JdbcCatalog(JdbcSession session, OwnedApplication ownership, ProjectionManifest manifest) {
    this.session = session;
    schema = new JdbcCatalogSchema(session);
    this.ownership = ownership;
    this.manifest = manifest;
    name = manifest.getName();
  }

  String getLiveSchema() {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "_");
  }

  /** Returns whether the live checkpoint was last found to describe other tables. */
  boolean isLiveSchemaRefused() {
    return isLiveSchemaRefused;
  }

  /**
   * Stores this owner's epoch, after which no earlier owner of the partition can commit. It changes
   * nothing if the tables are another cluster's, or if {@code historyCheck} refuses the
   * checkpoints.
   */
  void acquireOwnership(String ownClusterId, Predicate<ProjectionCheckpoint> historyCheck) {
    String storedId = registerProjection(ownClusterId);
    if (!storedId.equals(clusterId)) {
      throw createRefusal("of cluster %s, found those of %s".formatted(clusterId, storedId));
    } else if (!historyCheck.test(queryBuilds())) {
      throw createRefusal(
          "of the history of partition %d, found those of another, as after a restore of disk snapshots"
              .formatted(ownership.groupId()));
    }
    session.runInTransaction(
        () -> {
          if (!lockProjection().equals(clusterId)) {
            throw createReplacedError();
          }
          storeEpoch();
          // This precedes an owner's first read of its checkpoint, and follows each failed commit.
          for (long liveId : listBuildIds("live")) {
            if (schema.hasOtherBuild(getLiveSchema(), liveId)) {
              isLiveSchemaRefused = true;
            }
          }
        });
  }

  /**
   * Assigns the projection to this cluster, and starts it again. Idempotent by {@code requestId}.
   */
  void replaceTables(String ownClusterId, String requestId, BuildPlan plan) {
    registerProjection(ownClusterId);
    session.runInTransaction(
        () -> {
          if (schema.executeSql(
                  "UPDATE pinlog_projections.projections SET cluster_id = ?, rebuild_request_id = ? WHERE name = ? AND rebuild_request_id <> ?",
                  clusterId,
                  requestId,
                  name,
                  requestId)
              > 0) {
            replaceAllBuilds(plan);
          }
        });
  }

  /** Creates the catalog and the projection's row if needed, and returns the row's cluster ID. */
  private String registerProjection(String ownClusterId) {
    clusterId = ownClusterId;
    schema.selectAndCreate(name, getLiveSchema());
    return session.callInTransaction(
        () -> {
          schema.executeSql(
              "INSERT INTO pinlog_projections.projections VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
              name,
              FORMAT_VERSION,
              clusterId);
          String storedId = lockProjection();
          if (storedId.equals(clusterId)) {
            discardBuildsIfSchemaIsDropped();
          }
          return storedId;
        });
  }

  /** Without the live schema the checkpoints describe no rows, so the projection starts again. */
  private void discardBuildsIfSchemaIsDropped() throws SQLException {
    schema.executeSql(
        """
        UPDATE pinlog_projections.builds SET state = 'obsolete'
        WHERE name = ? AND NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = ?::name)
        """,
        name,
        getLiveSchema());
  }

  private PinlogException createRefusal(String mismatch) {
    return new PinlogException(
        ErrorCode.CONFLICT,
        "Database %s: expected checkpoints %s. If this cluster replaces their writer, run `pinlog projection rebuild %s --replace-tables`; otherwise give it another database"
            .formatted(manifest.getJdbcSecret(), mismatch, name));
  }

  private SQLException createReplacedError() {
    return new SQLException("the checkpoints of projection " + name + " were replaced");
  }

  /** The rows may include records that a restore lost, so they do not stay live meanwhile. */
  private void replaceAllBuilds(BuildPlan plan) throws SQLException {
    discardBuildsIfSchemaIsDropped();
    for (long liveId : listBuildIds("live")) {
      retireLiveBuild(liveId);
    }
    schema.executeSql(
        "UPDATE pinlog_projections.builds SET state = 'obsolete' WHERE name = ?", name);
    schema.executeSql("DELETE FROM pinlog_projections.owners WHERE name = ?", name);
    schema.executeSql(
        "UPDATE pinlog_projections.projections SET generation = ? WHERE name = ?",
        ownership.deployment().getGeneration(),
        name);
    createBuild(plan);
  }

  /** Locks the projection's row, and returns the ID of the cluster that may write. */
  private String lockProjection() throws SQLException {
    List<Map.Entry<Integer, String>> rows =
        schema.queryRows(
            row -> Map.entry(row.getInt(1), row.getString(2)),
            "SELECT format_version, cluster_id FROM pinlog_projections.projections WHERE name = ? FOR UPDATE",
            name);
    if (rows.isEmpty()) {
      throw new SQLException("the checkpoints of projection " + name + " were deleted");
    } else if (rows.getFirst().getKey() != FORMAT_VERSION) {
      throw new SQLException(
          "expected checkpoints of %s with format version %d, found %d"
              .formatted(name, FORMAT_VERSION, rows.getFirst().getKey()));
    }
    return rows.getFirst().getValue();
  }

  private void storeEpoch() throws SQLException {
    schema.executeSql(
        """
              INSERT INTO pinlog_projections.owners VALUES (?, ?, ?)
              ON CONFLICT (name, group_id) DO UPDATE SET epoch = greatest(owners.epoch, excluded.epoch)
              """,
        name,
        ownership.groupId(),
        ownership.epoch());
  }

  /**
   * Returns the builds with this partition's progress, and its epoch, which is 0 if it has none.
   */
  ProjectionCheckpoint readBuilds() {
    ProjectionCheckpoint builds = queryBuilds();
    Optional<ProjectionBuild> unsplit =
        Stream.of(builds.getLive(), builds.getPending())
            .filter(
                build ->
                    Slots.countSlots(build.getCursor().getSlots())
                        > Slots.countSlots(ownership.slots()))
            .findAny();
    if (unsplit.isEmpty()) {
      return builds;
    }
    runFenced(() -> splitCheckpoint(unsplit.get()));
    return readBuilds();
  }

  /** The tables are shared, so both halves of a split continue from their parent's cursor. */
  private void splitCheckpoint(ProjectionBuild parent) throws SQLException {
    SlotRange lower = Splits.getLowerHalf(parent.getCursor().getSlots());
    SlotRange upper = Splits.getUpperHalf(parent.getCursor().getSlots());
    schema.executeSql(
        """
        WITH parent AS (
          UPDATE pinlog_projections.checkpoints SET slots = int4range(?, ?), progress = ?
          WHERE build_id = ? AND progress = ? RETURNING *)
        INSERT INTO pinlog_projections.checkpoints
        SELECT build_id, ?, int4range(?, ?), watermark, highest_index, watermark_time, ? FROM parent
        """,
        lower.getStart(),
        lower.getEnd(),
        encodeProgress(parent, lower),
        parent.getBuildId(),
        parent.toByteArray(),
        Splits.computeChildId(upper),
        upper.getStart(),
        upper.getEnd(),
        encodeProgress(parent, upper));
  }

  private static byte[] encodeProgress(ProjectionBuild build, SlotRange slots) {
    return build.toBuilder()
        .setCursor(build.getCursor().toBuilder().setSlots(slots))
        .build()
        .toByteArray();
  }

  private ProjectionCheckpoint queryBuilds() {
    ProjectionCheckpoint.Builder builds = ProjectionCheckpoint.newBuilder();
    session
        .callInTransaction(
            () ->
                schema.queryRows(
                    JdbcCatalog::parseBuild,
                    """
        SELECT epoch, state, build_id, progress FROM pinlog_projections.projections
        LEFT JOIN pinlog_projections.owners ON owners.name = projections.name AND owners.group_id = ?
        LEFT JOIN (pinlog_projections.builds JOIN pinlog_projections.checkpoints USING (build_id))
          ON builds.name = projections.name AND slots @> ?::int
        WHERE projections.name = ? AND cluster_id = ?
        """,
                    ownership.groupId(),
                    ownership.slots().getStart(),
                    name,
                    clusterId))
        .forEach(builds::mergeFrom);
    return builds.build();
  }

  /**
   * Ensures that a build of the deployed version exists, unless a later generation has already done
   * so for its own. A new, nonempty {@code rebuildRequestId} always starts a build.
   *
   * @param withdrawnBuildIds builds that do not count, even if they have the deployed version
   * @param planner may wait for a handler process to start, so it runs outside any transaction, and
   *     only if a build is needed
   */
  void configureBuilds(
      String rebuildRequestId, long[] withdrawnBuildIds, Supplier<BuildPlan> planner) {
    if (!tryConfigureBuilds(rebuildRequestId, withdrawnBuildIds, Optional.empty())) {
      tryConfigureBuilds(rebuildRequestId, withdrawnBuildIds, Optional.of(planner.get()));
    }
  }

  /** Returns false, and changes nothing, if a build is needed and {@code plan} is empty. */
  private boolean tryConfigureBuilds(
      String rebuildRequestId, long[] withdrawnBuildIds, Optional<BuildPlan> plan) {
    return session.callInTransaction(
        () -> {
          lockAndCheckOwnership();
          session.executeSql("SAVEPOINT configure_builds");
          long generation = ownership.deployment().getGeneration();
          boolean rebuild =
              !rebuildRequestId.isEmpty()
                  && schema.executeSql(
                          "UPDATE pinlog_projections.projections SET rebuild_request_id = ? WHERE name = ? AND rebuild_request_id <> ?",
                          rebuildRequestId,
                          name,
                          rebuildRequestId)
                      > 0;
          if (schema.executeSql(
                  "UPDATE pinlog_projections.projections SET generation = ? WHERE name = ? AND generation <= ?",
                  generation,
                  name,
                  generation)
              == 0) {
            if (rebuild) {
              throw new SQLException("projection " + name + " is past generation " + generation);
            }
            return true;
          }
          schema.executeSql(
              """
              UPDATE pinlog_projections.builds SET state = 'obsolete'
              WHERE name = ? AND state = 'pending'
                AND (? OR version <> ? OR stream_type <> ? OR build_id = ANY (?))
              """,
              name,
              rebuild,
              manifest.getVersion(),
              manifest.getStreamType(),
              withdrawnBuildIds);
          if (rebuild
              || schema
                  .queryLongs(
                      """
              SELECT build_id FROM pinlog_projections.builds
              WHERE name = ? AND state <> 'obsolete' AND version = ? AND stream_type = ?
                AND build_id <> ALL (?)
              """,
                      name,
                      manifest.getVersion(),
                      manifest.getStreamType(),
                      withdrawnBuildIds)
                  .isEmpty()) {
            if (plan.isEmpty()) {
              session.executeSql("ROLLBACK TO configure_builds");
              return false;
            }
            createBuild(plan.get());
          }
          return true;
        });
  }

  /** Marks {@code build} if the database may have reset its unlogged tables since its last page. */
  void detectUnloggedReset(ProjectionBuild.Builder build) {
    long resetTimeMs = session.getStatisticsResetTimeMs();
    if (build.getStatisticsResetTimeMs() != 0 && build.getStatisticsResetTimeMs() != resetTimeMs) {
      runFenced(
          () -> {
            boolean isLive = listBuildIds("live").contains(build.getBuildId());
            if (JdbcSchemas.hasUnloggedTables(
                session, isLive ? quoteLiveSchema() : schema.getBuildSchema(build.getBuildId()))) {
              build.setHasLostUnloggedRows(true);
            }
          });
    }
    build.setStatisticsResetTimeMs(resetTimeMs);
  }

  /** Executes {@code statements} and replaces the checkpoint, if it is still {@code expected}. */
  void commitPage(ProjectionBuild expected, ProjectionBuild next, List<SqlStatement> statements) {
    runFenced(
        () -> {
          long watermark = next.getCursor().getLowIndex();
          List<String> states =
              schema.queryRows(
                  row -> row.getString(1),
                  """
              UPDATE pinlog_projections.checkpoints c
              SET progress = ?, watermark = ?, highest_index = ?,
                watermark_time = CASE WHEN ? THEN to_timestamp(? / 1000.0) END
              FROM pinlog_projections.builds b
              WHERE b.build_id = c.build_id AND state <> 'obsolete'
                AND c.build_id = ? AND group_id = ? AND progress = ?
              RETURNING state
              """,
                  next.toByteArray(),
                  watermark,
                  ProjectionRunner.getHighestIndex(next.getCursor()),
                  watermark > 0,
                  next.getWatermarkTimeMs(),
                  next.getBuildId(),
                  ownership.groupId(),
                  expected.toByteArray());
          if (!states.isEmpty()) {
            schema.checkLiveSchema(getLiveSchema());
            if (states.contains("live")) {
              schema.checkLiveBuild(getLiveSchema(), next.getBuildId());
              isLiveSchemaRefused = false;
            }
            session.executeStatements(
                next.getBuildId(),
                states.contains("live")
                    ? quoteLiveSchema()
                    : schema.getBuildSchema(next.getBuildId()),
                statements);
          }
        });
  }

  /** Makes the pending build live if it has caught up in every partition. Blocks no reader. */
  void switchBuilds() {
    runFenced(
        () -> {
          for (long pendingId : listBuildIds("pending")) {
            long liveId = listBuildIds("live").getFirst();
            if (schema
                .queryLongs(
                    """
                SELECT live.group_id FROM pinlog_projections.checkpoints pending
                JOIN pinlog_projections.checkpoints live ON live.slots && pending.slots
                WHERE pending.build_id = ? AND live.build_id = ?
                  AND pending.watermark < live.highest_index
                """,
                    pendingId,
                    liveId)
                .isEmpty()) {
              retireLiveBuild(liveId);
              moveBuild(pendingId, "live", schema.getBuildSchema(pendingId), quoteLiveSchema());
            }
          }
        });
  }

  /**
   * Discards {@code pending}, unless a later generation has configured the builds. The live build
   * gets its start time in every partition, so that none of them repeats the request.
   */
  void cancelRebuild(ProjectionBuild pending) {
    runFenced(
        () -> {
          if (schema.executeSql(
                  """
                  UPDATE pinlog_projections.builds b SET state = 'obsolete' FROM pinlog_projections.projections p
                  WHERE p.name = b.name AND b.name = ? AND build_id = ? AND state = 'pending' AND generation <= ?
                  """,
                  name,
                  pending.getBuildId(),
                  ownership.deployment().getGeneration())
              == 0) {
            return;
          }
          for (ProjectionBuild live :
              schema.queryRows(
                  JdbcCatalog::parseProgress,
                  "SELECT build_id, progress FROM pinlog_projections.checkpoints WHERE build_id = ?",
                  listBuildIds("live").getFirst())) {
            schema.executeSql(
                "UPDATE pinlog_projections.checkpoints SET progress = ? WHERE build_id = ? AND slots @> ?::int",
                live.toBuilder().setStartTimeMs(pending.getStartTimeMs()).build().toByteArray(),
                live.getBuildId(),
                live.getCursor().getSlots().getStart());
          }
        });
  }

  /** Drops an obsolete build. Fails while an object in another schema depends on it. */
  void dropBuild(long buildId) {
    runFenced(
        () -> {
          if (JdbcSchemas.tryDropSchema(session, schema.getBuildSchema(buildId))) {
            schema.executeSql("DELETE FROM pinlog_projections.builds WHERE build_id = ?", buildId);
          }
        });
  }

  private void createBuild(BuildPlan plan) throws SQLException {
    boolean isFirst = listBuildIds("live").isEmpty();
    long buildId =
        schema
            .queryLongs(
                "INSERT INTO pinlog_projections.builds VALUES (DEFAULT, ?, ?, ?, ?) RETURNING build_id",
                name,
                isFirst ? "live" : "pending",
                manifest.getVersion(),
                manifest.getStreamType())
            .getFirst();
    String buildSchema = isFirst ? quoteLiveSchema() : schema.getBuildSchema(buildId);
    // Fails if the schema exists, so a schema that Pinlog did not create is never dropped.
    schema.executeSql("CREATE SCHEMA " + buildSchema);
    schema.createWatermarkView(buildSchema, buildId);
    session.executeStatements(buildId, buildSchema, plan.statements());
    JdbcSchemas.setTablesLogged(session, buildSchema);
    for (Map.Entry<Integer, ProjectionBuild> entry : plan.checkpoints().entrySet()) {
      SlotRange slots = entry.getValue().getCursor().getSlots();
      schema.executeSql(
          "INSERT INTO pinlog_projections.checkpoints (build_id, group_id, slots, progress) VALUES (?, ?, int4range(?, ?), ?)",
          buildId,
          entry.getKey(),
          slots.getStart(),
          slots.getEnd(),
          entry.getValue().toBuilder().setBuildId(buildId).build().toByteArray());
    }
  }

  private void retireLiveBuild(long liveId) throws SQLException {
    schema.checkLiveSchema(getLiveSchema());
    moveBuild(liveId, "obsolete", quoteLiveSchema(), schema.getBuildSchema(liveId));
  }

  private void moveBuild(long buildId, String state, String oldSchema, String newSchema)
      throws SQLException {
    schema.executeSql("ALTER SCHEMA " + oldSchema + " RENAME TO " + newSchema);
    schema.executeSql(
        "UPDATE pinlog_projections.builds SET state = ? WHERE build_id = ?", state, buildId);
  }

  private List<Long> listBuildIds(String state) throws SQLException {
    return schema.queryLongs(
        "SELECT build_id FROM pinlog_projections.builds WHERE name = ? AND state = ?", name, state);
  }

  private void runFenced(JdbcSession.Action action) {
    session.runInTransaction(
        () -> {
          lockAndCheckOwnership();
          action.run();
        });
  }

  private void lockAndCheckOwnership() throws SQLException {
    // Two statements, so that the epoch comes from a snapshot taken after the lock wait.
    boolean isOwnCluster = lockProjection().equals(clusterId);
    List<Long> epochs =
        schema.queryLongs(
            "SELECT epoch FROM pinlog_projections.owners WHERE name = ? AND group_id = ?",
            name,
            ownership.groupId());
    if (!isOwnCluster || epochs.isEmpty()) {
      throw createReplacedError();
    }
    ProjectionRunner.checkEpoch(name, ownership, epochs.getFirst());
  }

  private String quoteLiveSchema() {
    return "\"" + getLiveSchema() + "\"";
  }

  private static ProjectionCheckpoint parseBuild(ResultSet row) throws SQLException {
    ProjectionCheckpoint.Builder builds =
        ProjectionCheckpoint.newBuilder().setEpoch(row.getLong("epoch"));
    switch (row.getString("state")) {
      case null -> {}
      case "live" -> builds.setLive(parseProgress(row));
      case "pending" -> builds.setPending(parseProgress(row));
      default -> builds.addObsoleteBuildIds(row.getLong("build_id"));
    }
    return builds.build();
  }

  private static ProjectionBuild parseProgress(ResultSet row) throws SQLException {
    try {
      return ProjectionBuild.parseFrom(row.getBytes("progress"));
    } catch (InvalidProtocolBufferException e) {
      throw new SQLException("cannot parse the checkpoint of build " + row.getLong("build_id"), e);
    }
  }
}
