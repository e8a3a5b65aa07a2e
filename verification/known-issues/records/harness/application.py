"""The Java source of the audited application. Build "d" decides differently for an operation whose marker is its version."""
SOURCE = """
import io.pinlog.sdk.*; import java.util.*; import java.time.*; import java.net.*;
sealed interface Event permits Operation, Mistake, Transfer, Fired, Posted, Refused {}
record Operation(String id, int guard, String timer, long timerMs, String effect, List<String> targets, boolean complete, int marker) implements Event {}
record Mistake(String id) implements Event {}
record Transfer(String id, String source, int guard) implements Event {}
@Internal record Fired(String id) implements Event {}
@Internal record Posted(String id) implements Event {}
@Internal record Refused(String id) implements Event {}
record Post(String id, String mode) {}
record Applied(long count, long checksum) {}
record Account(long count, long checksum, String padding) {}
record Row(long count, long positionSum, long resetCount) {}

final class Steps {
  static Account applyStep(Account account, Event event, Context context) {
    String id = switch (event) {
      case Operation operation -> "Operation" + operation.id();
      case Mistake mistake -> "Mistake" + mistake.id();
      case Transfer transfer -> "Transfer" + transfer.id();
      case Fired fired -> "Fired" + fired.id();
      case Posted posted -> "Posted" + posted.id();
      case Refused refused -> "Refused" + refused.id();
    };
    int guard = event instanceof Operation operation ? operation.guard() : event instanceof Transfer transfer ? transfer.guard() : -1;
    if (guard >= 0 && account.checksum() % 2 != guard) throw context.rejectSignal("G_" + account.count() + "_" + account.checksum());
    if (id.equals("BUILD")) throw new IllegalStateException();
    long checksum = (account.checksum() * 31 + (id.hashCode() & 0xffffffffL)) % 1000000007L;
    if (DIVERGES && event instanceof Operation operation && operation.marker() == VERSION) checksum++;
    Account next = new Account(account.count() + 1, checksum, "p".repeat((int) (checksum % 5 == 0 ? 0 : context.getKey().endsWith("1") ? 20000 : context.getKey().endsWith("0") ? 400 : 0)));
    context.emitEvent(new Applied(next.count(), next.checksum()));
    if (event instanceof Operation operation) {
      if (operation.timerMs() > 0) context.startTimer(operation.timer(), Duration.ofMillis(operation.timerMs()), new Fired(operation.id()));
      if (operation.timerMs() < 0) context.cancelTimer(operation.timer());
      if (!operation.effect().isEmpty()) context.scheduleEffect("post-" + context.getStreamId().substring(0, context.getStreamId().indexOf(47)), new Post(operation.id(), operation.effect()));
      for (int index = 0; index < operation.targets().size(); index++)
        context.sendSignal(operation.targets().get(index), new Transfer(operation.id() + "." + index, context.getStreamId(), (operation.id().hashCode() & 3) == 0 ? index % 2 : -1));
      if (operation.complete()) return context.completeWorkflow(next);
    }
    return next;
  }
  static Posted sendPost(Post post, EffectContext context) throws Exception {
    try (Socket socket = new Socket("127.0.0.1", Integer.parseInt(context.getSecret("SINK_PORT")))) {
      socket.getOutputStream().write((context.getStreamId() + " " + post.id() + " " + context.getIdempotencyKey() + " " + context.getAttempt() + "\\n").getBytes());
      if (socket.getInputStream().read() < 0) throw new java.io.IOException("Expected an acknowledgement from the sink, got EOF");
    }
    if (post.mode().equals("slow")) Thread.sleep(1500);
    if (post.mode().equals("fail") || post.mode().equals("retry") && context.getAttempt() < 3) throw new java.io.IOException("Planned failure");
    return new Posted(post.id());
  }
}
"""
TYPE_SOURCE = """
@Workflow(application = "bank", type = "TYPE", version = VERSION, startsOn = Operation.class)
class TYPELogic implements Logic<Account, Event>, RefusalHandler<Event> {
  public Account createInitialState() { return new Account(0, 0, ""); }
  MIGRATION
  public Account applyEvent(Account account, Event event, Context context) { return Steps.applyStep(account, event, context); }
  public Event createRefusalEvent(SignalRefusal refusal) { return new Refused(refusal.findSignal(Transfer.class).orElseThrow().id()); }
}
@Effect(type = "TYPE", name = "post-TYPE", timeoutMs = 20000, maxAttempts = 4, initialBackoffMs = 200, maxBackoffMs = 1000)
class TYPEHandler implements EffectHandler<Post, Posted> {
  public Posted runEffect(Post post, EffectContext context) throws Exception { return Steps.sendPost(post, context); }
  public Posted createFailureEvent(Post post, String message) { return new Posted((message.contains("operator") ? "cancelled-" : "failed-") + post.id()); }
}
@Projection(type = "TYPE", name = "TYPE-counts", version = PROJECTION, forgetsDeletedStreams = true)
class TYPECounts implements Projector<Applied, Row> {
  public void applyEvent(Applied applied, RecordInfo record, Rows<Row> rows) { rows.mergeRow(record.streamId(), new Row(1, record.position(), 0)); rows.mergeRow("all", new Row(1, 0, 0)); }
  public void applyReset(StateReset reset, RecordInfo record, Rows<Row> rows) { rows.mergeRow(record.streamId(), new Row(0, record.position(), 1)); }
  public void applyDeletion(Deletion deletion, RecordInfo record, Rows<Row> rows) {
    rows.findRow(record.streamId()).ifPresent(row -> rows.mergeRow("all", new Row(-row.count(), 0, 0))); rows.deleteRow(record.streamId()); }
  public Row mergeRows(Row left, Row right) { return new Row(left.count() + right.count(), left.positionSum() + right.positionSum(), left.resetCount() + right.resetCount()); }
}
"""
JDBC_SOURCE = """
@Projection(type = "TYPE", name = "TYPE-report", version = PROJECTION, jdbcSecret = "reports")
class TYPEReport implements JdbcProjector<Applied> {
  static final String UPSERT = "INSERT INTO totals VALUES (?, ?, ?, ?) ON CONFLICT (stream_id) DO UPDATE SET row_count = totals.row_count + excluded.row_count,"
      + " position_sum = totals.position_sum + excluded.position_sum, reset_count = totals.reset_count + excluded.reset_count";
  public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE totals (stream_id text PRIMARY KEY, row_count bigint, position_sum bigint, reset_count bigint)"); }
  public void applyEvent(Applied applied, RecordInfo record, SqlBatch sql) { sql.addStatement(UPSERT, record.streamId(), 1L, record.position(), 0L); }
  public void applyReset(StateReset reset, RecordInfo record, SqlBatch sql) { sql.addStatement(UPSERT, record.streamId(), 0L, record.position(), 1L); }
  public void applyDeletion(Deletion deletion, RecordInfo record, SqlBatch sql) { sql.addStatement("DELETE FROM totals WHERE stream_id = ?", record.streamId()); }
}
"""
MIGRATION = """@Migration(from = 1, through = %d) static Account migrateState(Account old) { return old; }"""


def create_source(version, build, has_jdbc=False):
    source = SOURCE + "".join(
        (TYPE_SOURCE + JDBC_SOURCE * has_jdbc).replace("TYPE", name) for name in ("account", "job")
    )
    return (
        source.replace("MIGRATION", MIGRATION % (version - 1) if version > 1 else "")
        .replace("DIVERGES", str(build == "d").lower())
        .replace("VERSION", str(version))
        .replace("PROJECTION", str((version + 1) // 2))
        .replace("BUILD", "%d%s" % (version, build))
    )
