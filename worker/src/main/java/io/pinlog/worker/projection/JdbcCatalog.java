package io.pinlog.worker.projection;

import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.DeployedBuild;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.engine.SqlStatement;
import io.pinlog.worker.ownership.OwnedApplication;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One partition's access to the builds, owners and checkpoints of a projection, in a {@link
 * JdbcCatalogSchema}. Each build has a schema of its own, shared by all partitions. The state
 * {@code live} means published, and {@code pending} unpublished.
 *
 * <p>Every writing transaction first locks the projection's row and checks the partition's epoch.
 * The lock also prevents deadlocks between partitions that update the same rows. Thread-safe.
 */
final class JdbcCatalog {
  private static final int FORMAT_VERSION = 1;

  /** No projection has this name. Its row identifies the database, also after a restore. */
  private static final String DATABASE_ROW_NAME = "/database";

  /** The tables of a new build, and its initial checkpoints by group ID. */
  record BuildPlan(List<SqlStatement> statements, Map<Integer, ProjectionBuild> checkpoints) {}

  /** A row of the query for a partition's builds. {@code state} is null if there is no build. */
  private record BuildRow(
      long epoch, boolean isViewFailing, @Nullable String state, ProjectionBuild progress) {}

  private final JdbcSession session;
  private final JdbcCatalogSchema schema;
  private final OwnedApplication ownership;
  private final ProjectionManifest manifest;
  private final BuildTargets targets;
  private final String name;
  private final BooleanSupplier isAtFourthLevel;

  /** By build ID: this partition's incompleteness when the build's view was last checked. */
  private final Map<Long, String> checkedIncompleteness = new ConcurrentHashMap<>();

  private volatile String databaseId = "";
  private volatile String clusterId = "";
  private volatile boolean isLiveSchemaRefused;

  JdbcCatalog(
      JdbcSession session,
      OwnedApplication ownership,
      BuildTargets targets,
      BooleanSupplier isAtFourthLevel) {
    this.isAtFourthLevel = isAtFourthLevel;
    this.session = session;
    schema = new JdbcCatalogSchema(session);
    this.ownership = ownership;
    this.targets = targets;
    manifest = targets.declared();
    name = manifest.getName();
  }

  String getLiveSchema() {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "_");
  }

  /** Returns an empty string until the database has answered. */
  String getDatabaseId() {
    return databaseId;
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
  void acquireOwnership(String ownClusterId, Predicate<JdbcBuilds> historyCheck) {
    checkedIncompleteness.clear();
    String storedId = registerProjection(ownClusterId);
    if (!storedId.equals(clusterId)) {
      throw createRefusal("of cluster %s, found those of %s".formatted(clusterId, storedId));
    } else if (!historyCheck.test(session.callInTransaction(this::queryBuilds))) {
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

  /** Returns false if there are no tables, or {@code requestId} has already replaced them. */
  boolean wouldReplaceTables(String ownClusterId, String requestId) {
    registerProjection(ownClusterId);
    return !session
        .callInTransaction(
            () ->
                schema.queryLongs(
                    """
                    SELECT 1 FROM pinlog_projections.projections
                    WHERE name = ? AND rebuild_request_id <> ? AND EXISTS (SELECT FROM pg_namespace WHERE nspname = ?::name)
                    """,
                    name,
                    requestId,
                    getLiveSchema()))
        .isEmpty();
  }

  /** Creates the catalog and the projection's row if needed, and returns the row's cluster ID. */
  private String registerProjection(String ownClusterId) {
    clusterId = ownClusterId;
    schema.selectAndCreate(name, getLiveSchema());
    return session.callInTransaction(
        () -> {
          insertProjection(DATABASE_ROW_NAME, UUID.randomUUID().toString());
          databaseId =
              schema
                  .queryRows(
                      row -> row.getString(1),
                      "SELECT cluster_id FROM pinlog_projections.projections WHERE name = ?",
                      DATABASE_ROW_NAME)
                  .getFirst();
          insertProjection(name, clusterId);
          String storedId = lockProjection();
          if (storedId.equals(clusterId)) {
            discardBuildsIfSchemaIsDropped();
          }
          return storedId;
        });
  }

  private void insertProjection(String rowName, String rowClusterId) throws SQLException {
    schema.executeSql(
        "INSERT INTO pinlog_projections.projections VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
        rowName,
        FORMAT_VERSION,
        rowClusterId);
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
    createSchema(plan, /* isPublished= */ true);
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

  JdbcBuilds readBuilds() {
    JdbcBuilds builds = session.callInTransaction(this::queryBuilds);
    Optional<ProjectionBuild> unsplit =
        builds.listBuilds().stream()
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

  /** Needs a transaction of the session. */
  JdbcBuilds queryBuilds() throws SQLException {
    List<BuildRow> rows =
        schema.queryRows(
            row ->
                new BuildRow(
                    row.getLong("epoch"),
                    row.getBoolean("is_view_failing"),
                    row.getString("state"),
                    row.getString("state") == null
                        ? ProjectionBuild.getDefaultInstance()
                        : parseProgress(row)),
            """
            SELECT epoch, state, build_id, progress, EXISTS (
              SELECT FROM pg_depend
              WHERE classid = 'pg_rewrite'::regclass AND refclassid = 'pg_proc'::regclass AND objid = (
                SELECT oid FROM pg_rewrite WHERE rulename = '_RETURN' AND ev_class = (
                  SELECT oid FROM pg_class WHERE relname = 'pinlog_watermarks' AND relnamespace = (
                    SELECT oid FROM pg_namespace WHERE nspname = ?::name)))) AS is_view_failing
            FROM pinlog_projections.projections
            LEFT JOIN pinlog_projections.owners ON owners.name = projections.name AND owners.group_id = ?
            LEFT JOIN (pinlog_projections.builds JOIN pinlog_projections.checkpoints USING (build_id))
              ON builds.name = projections.name AND slots @> ?::int
            WHERE projections.name = ? AND cluster_id = ? ORDER BY build_id
            """,
            getLiveSchema(),
            ownership.groupId(),
            ownership.slots().getStart(),
            name,
            clusterId);
    return new JdbcBuilds(
        rows.isEmpty() ? 0 : rows.getFirst().epoch(),
        selectBuilds(rows, "live").findFirst(),
        selectBuilds(rows, "pending").toList(),
        selectBuilds(rows, "obsolete").map(ProjectionBuild::getBuildId).toList(),
        rows.stream().anyMatch(BuildRow::isViewFailing));
  }

  private static Stream<ProjectionBuild> selectBuilds(List<BuildRow> rows, String state) {
    return rows.stream().filter(row -> state.equals(row.state())).map(BuildRow::progress);
  }

  /** Creates the schema of {@code target}, unless another partition has. */
  void createBuild(DeployedBuild target, boolean isLive, BuildPlan plan) {
    runFenced(
        () -> {
          JdbcBuilds builds = queryBuilds();
          boolean isFirst = builds.published().isEmpty();
          if (builds.findBuild(target).isEmpty()
              && (isFirst ? isLive : targets.findDeployed().isPresent())) {
            claimGeneration();
            createSchema(plan, isFirst);
          }
        });
  }

  /** Makes {@code published} the rows of the build {@code deployedId}, in every partition. */
  void renumberBuild(ProjectionBuild published, long deployedId) {
    runFenced(
        () -> {
          claimGeneration();
          for (ProjectionBuild progress : listProgress(published.getBuildId())) {
            schema.executeSql(
                "UPDATE pinlog_projections.checkpoints SET progress = ? WHERE build_id = ? AND slots @> ?::int",
                progress.toBuilder().setDeployedId(deployedId).build().toByteArray(),
                progress.getBuildId(),
                progress.getCursor().getSlots().getStart());
          }
        });
  }

  /** Makes unpublished builds obsolete, unless a later generation may have named them. */
  void discardBuilds(List<ProjectionBuild> builds) {
    runFenced(
        () -> {
          if (tryClaimGeneration()) {
            schema.executeSql(
                "UPDATE pinlog_projections.builds SET state = 'obsolete' WHERE state = 'pending' AND build_id = ANY (?)",
                (Object) builds.stream().mapToLong(ProjectionBuild::getBuildId).toArray());
          }
        });
  }

  private void claimGeneration() throws SQLException {
    if (!tryClaimGeneration()) {
      throw new SQLException(
          "expected the tables of projection %1$s at generation %2$d or earlier, found a later one. If this cluster has returned to disk snapshots, run `pinlog projection rebuild %1$s --replace-tables`"
              .formatted(name, ownership.deployment().getGeneration()));
    }
  }

  /** Afterwards, no runner of an earlier generation changes which builds are stored. */
  private boolean tryClaimGeneration() throws SQLException {
    long generation = ownership.deployment().getGeneration();
    return schema.executeSql(
            "UPDATE pinlog_projections.projections SET generation = ? WHERE name = ? AND generation <= ?",
            generation,
            name,
            generation)
        > 0;
  }

  private List<ProjectionBuild> listProgress(long buildId) throws SQLException {
    return schema.queryRows(
        JdbcCatalog::parseProgress,
        "SELECT build_id, progress FROM pinlog_projections.checkpoints WHERE build_id = ?",
        buildId);
  }

  /** Returns why the rows of a build are incomplete in any partition, or an empty string. */
  private String explainIncompleteness(long buildId) throws SQLException {
    return listProgress(buildId).stream()
        .map(targets::explainIncompleteness)
        .max(Comparator.naturalOrder())
        .orElse("");
  }

  /** Marks {@code build} if the database has emptied its unlogged tables since its last page. */
  private ProjectionBuild detectUnloggedReset(ProjectionBuild build) throws SQLException {
    String token = UnloggedTables.readToken(schema, name);
    ProjectionBuild.Builder checked = build.toBuilder().setUnloggedToken(token);
    if (!build.getUnloggedToken().isEmpty() && !build.getUnloggedToken().equals(token)) {
      boolean isLive = listBuildIds("live").contains(build.getBuildId());
      if (JdbcSchemas.hasUnloggedTables(
          session, isLive ? quoteLiveSchema() : schema.getBuildSchema(build.getBuildId()))) {
        checked.setHasLostUnloggedRows(true);
      }
    }
    return checked.build();
  }

  /** Executes {@code statements} and replaces the checkpoint, if it is still {@code expected}. */
  void commitPage(
      ProjectionBuild expected, ProjectionBuild advanced, List<SqlStatement> statements) {
    runFenced(
        () -> {
          ProjectionBuild next = detectUnloggedReset(advanced);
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
                  BuildFeed.getHighestIndex(next.getCursor()),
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
            String buildSchema =
                states.contains("live")
                    ? quoteLiveSchema()
                    : schema.getBuildSchema(next.getBuildId());
            updateView(buildSchema, next);
            session.executeStatements(next.getBuildId(), buildSchema, statements);
          }
        });
  }

  /**
   * Makes the watermark view fail exactly while the build is incomplete in any partition. At
   * feature level 3 the cluster may return to release 0.3.0, which would never restore the view.
   */
  private void updateView(String buildSchema, ProjectionBuild build) throws SQLException {
    if (!isAtFourthLevel.getAsBoolean()) {
      return;
    }
    String own = targets.explainIncompleteness(build);
    // A failed commit is followed by acquireOwnership, which forgets this check.
    if (own.equals(checkedIncompleteness.put(build.getBuildId(), own))) {
      return;
    }
    boolean isFailing = schema.isViewFailing(buildSchema);
    if (isFailing == own.isEmpty()) {
      String reason = own.isEmpty() ? explainIncompleteness(build.getBuildId()) : own;
      // Only the latest generation knows whether the projection forgets deleted streams.
      if (isFailing == reason.isEmpty() && (tryClaimGeneration() || !isFailing)) {
        schema.createWatermarkView(buildSchema, build.getBuildId(), reason);
      }
    }
  }

  /**
   * Gives {@code build} the projection's schema name, if it is complete and has reached the
   * published tables in every partition. Blocks no reader.
   */
  void publishBuild(ProjectionBuild build) {
    runFenced(
        () -> {
          long buildId = build.getBuildId();
          List<Long> liveIds = listBuildIds("live");
          if (listBuildIds("pending").contains(buildId)
              && !liveIds.isEmpty()
              && schema
                  .queryLongs(
                      """
                SELECT live.group_id FROM pinlog_projections.checkpoints pending
                JOIN pinlog_projections.checkpoints live ON live.slots && pending.slots
                WHERE pending.build_id = ? AND live.build_id = ?
                  AND pending.watermark < live.highest_index
                """,
                      buildId,
                      liveIds.getFirst())
                  .isEmpty()
              && explainIncompleteness(buildId).isEmpty()
              && tryClaimGeneration()) {
            retireLiveBuild(liveIds.getFirst());
            moveBuild(buildId, "live", schema.getBuildSchema(buildId), quoteLiveSchema());
          }
        });
  }

  /** Drops an obsolete build. Fails while an object in another schema depends on it. */
  void dropBuild(long buildId) {
    runFenced(
        () -> {
          if (isReplacementComplete(buildId)
              && JdbcSchemas.tryDropSchema(session, schema.getBuildSchema(buildId))) {
            schema.executeSql("DELETE FROM pinlog_projections.builds WHERE build_id = ?", buildId);
          }
        });
  }

  /**
   * Returns whether the later build that is live has every deleted stream, which each partition
   * knows once its watermark is above 0. Throws if it lacks one that only {@code buildId} may have.
   */
  private boolean isReplacementComplete(long buildId) throws SQLException {
    boolean isComplete = true;
    for (long liveId : listBuildIds("live")) {
      if (liveId < buildId
          || schema
              .queryLongs(
                  "SELECT 1 FROM pg_namespace WHERE oid = to_regnamespace(?)",
                  schema.getBuildSchema(buildId))
              .isEmpty()) {
        continue;
      }
      for (ProjectionBuild progress : listProgress(liveId)) {
        if (progress.getOmitsDeletedStreams()
            && !targets.getManifest(progress).getForgetsDeletedStreams()) {
          throw new SQLException(
              "schema %s keeps the previous tables, because the live ones lack deleted streams; declare forgetsDeletedStreams, or drop it"
                  .formatted(schema.getBuildSchema(buildId)));
        }
        isComplete &= progress.getCursor().getLowIndex() > 0;
      }
    }
    return isComplete;
  }

  private void createSchema(BuildPlan plan, boolean isPublished) throws SQLException {
    ProjectionBuild first = plan.checkpoints().values().iterator().next();
    long buildId =
        schema
            .queryLongs(
                "INSERT INTO pinlog_projections.builds VALUES (DEFAULT, ?, ?, ?, ?) RETURNING build_id",
                name,
                isPublished ? "live" : "pending",
                first.getVersion(),
                first.getStreamType())
            .getFirst();
    String buildSchema = isPublished ? quoteLiveSchema() : schema.getBuildSchema(buildId);
    // Fails if the schema exists, so a schema that Pinlog did not create is never dropped.
    schema.executeSql("CREATE SCHEMA " + buildSchema);
    schema.createWatermarkView(buildSchema, buildId, "");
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

  private static ProjectionBuild parseProgress(ResultSet row) throws SQLException {
    try {
      return ProjectionBuild.parseFrom(row.getBytes("progress"));
    } catch (InvalidProtocolBufferException e) {
      throw new SQLException("cannot parse the checkpoint of build " + row.getLong("build_id"), e);
    }
  }
}
