"""The Java source of the recorded application. Builds of one version differ in bytecode and make the same decisions."""

SOURCE = """
import io.pinlog.sdk.*; import java.util.*; import java.time.*; import java.net.*;
sealed interface Event {}
record Child(String childId, String policy, long lifetimeMs, int depth) {}
record Operation(String id, int guard, String timer, long timerMs, String effect, List<String> targets, List<Child> children, String reply, boolean complete) implements Event {}
record Mistake(String id) implements Event {}
record Transfer(String id, String source, int guard) implements Event {}
record Spawn(String id, String parent, long lifetimeMs, int depth) implements Event {}
record Due(Instant due, long lifetimeMs) implements Event {}
@Internal record Fired(String id) implements Event {}
@Internal record Expired(String id, String parent) implements Event {}
@Internal record Posted(String id, String outcome) implements Event {}
@Internal record Refused(String id) implements Event {}
@Internal record ChildEnded(String id, String status, String reason, long count, long checksum) implements Event {}
@Internal record CancellationRequested(String id) implements Event {}
record Post(String id, String mode) {}
record Applied(long count, long checksum) {}
record Answer(long signalPosition, long count, long checksum) {}
record Account(long count, long checksum, long shard, List<ReplyId> replies) {}
record Row(long count, long positionSum) {}

final class Steps {
  static Account applyStep(Account account, Event event, Context context) {
    String id = switch (event) {
      case Operation operation -> "Operation" + operation.id();
      case Mistake mistake -> "Mistake" + mistake.id();
      case Transfer transfer -> "Transfer" + transfer.id();
      case Spawn spawn -> "Spawn" + spawn.id();
      case Due due -> "Due";
      case Fired fired -> "Fired" + fired.id();
      case Expired expired -> "Expired" + expired.id();
      case Posted posted -> "Posted" + posted.id();
      case Refused refused -> "Refused" + refused.id();
      case ChildEnded ended -> "ChildEnded" + ended.id();
      case CancellationRequested request -> "CancellationRequested" + request.id();
    };
    int guard = event instanceof Operation operation ? operation.guard() : event instanceof Transfer transfer ? transfer.guard() : -1;
    if (guard >= 0 && account.checksum() % 2 != guard) throw context.rejectSignal("G_" + account.count() + "_" + account.checksum());
    if (id.equals("BUILD")) throw new IllegalStateException();
    long checksum = (account.checksum() * 31 + (id.hashCode() & 0xffffffffL)) % 1000000007L;
    List<ReplyId> replies = new ArrayList<>(account.replies());
    if (event instanceof Fired || event instanceof Posted) {
      for (ReplyId reply : replies) context.sendReply(reply, new Answer(reply.position(), account.count() + 1, checksum));
      replies.clear();
    }
    if (event instanceof Operation operation && operation.reply().equals("deferred")) replies.add(context.deferReply());
    Account next = new Account(account.count() + 1, checksum, checksum % 4, replies);
    context.emitEvent(new Applied(next.count(), next.checksum()));
    if (event instanceof Operation operation) {
      if (operation.reply().equals("immediate")) context.sendReply(new Answer(-1, next.count(), checksum));
      if (operation.timerMs() > 0) context.startTimer(operation.timer(), Duration.ofMillis(operation.timerMs()), new Fired(operation.id()));
      if (operation.timerMs() < 0) context.cancelTimer(operation.timer());
      String streamType = context.getStreamId().substring(0, context.getStreamId().indexOf(47));
      Post post = new Post(operation.id(), operation.effect());
      if (operation.effect().equals("keyed")) context.scheduleEffect("post-" + streamType, post, "key" + (operation.id().hashCode() & 3));
      else if (operation.effect().equals("remote") || operation.effect().equals("limited")) context.scheduleEffect(operation.effect() + "-" + streamType, post);
      else if (!operation.effect().isEmpty()) context.scheduleEffect("post-" + streamType, post);
      for (Child child : operation.children())
        context.startChild(child.childId(), new Spawn(operation.id(), context.getStreamId(), child.lifetimeMs(), child.depth()), ParentClosePolicy.valueOf(child.policy()));
      for (int index = 0; index < operation.targets().size(); index++)
        context.sendSignal(operation.targets().get(index), new Transfer(operation.id() + "." + index, context.getStreamId(), (operation.id().hashCode() & 3) == 0 ? index % 2 : -1));
      if (operation.complete()) return context.completeWorkflow(next);
    }
    if (event instanceof Spawn spawn) {
      context.sendSignal(spawn.parent(), new Transfer(context.getKey() + ".first", context.getStreamId(), -1));
      if (spawn.depth() > 0) context.startChild(context.getStreamId() + "g", new Spawn(spawn.id(), context.getStreamId(), 3600000, spawn.depth() - 1), ParentClosePolicy.TERMINATE);
      if (spawn.lifetimeMs() == 0) return context.completeWorkflow(next);
      context.startTimer("expiry", Duration.ofMillis(spawn.lifetimeMs()), new Expired(context.getKey(), spawn.parent()));
    }
    if (event instanceof Due due) context.startTimer("expiry", Duration.ofMillis(due.lifetimeMs()), new Expired(context.getKey(), ""));
    if (event instanceof Expired expired) {
      if (!expired.parent().isEmpty()) context.sendSignal(expired.parent(), new Transfer(context.getKey() + ".last", context.getStreamId(), -1));
      return context.completeWorkflow(next);
    }
    if (event instanceof CancellationRequested && context.getStreamId().startsWith("job/")) return context.completeWorkflow(next);
    return next;
  }
  static Posted sendPost(Post post, EffectContext context) throws Exception {
    try (Socket socket = new Socket("127.0.0.1", Integer.parseInt(context.getSecret("SINK_PORT")))) {
      socket.getOutputStream().write((context.getStreamId() + " " + post.id() + " " + context.getIdempotencyKey() + " " + context.getAttempt() + "\\n").getBytes());
      if (socket.getInputStream().read() < 0) throw new java.io.IOException("Expected an acknowledgement from the sink, got EOF");
    }
    if (post.mode().equals("slow")) Thread.sleep(1500);
    if (post.mode().equals("fail") || post.mode().equals("retry") && context.getAttempt() < 3) throw new java.io.IOException("Planned failure");
    return new Posted(post.id(), "done");
  }
}
"""
TYPE_SOURCE = """
@Workflow(application = "bank", type = "TYPE", version = VERSION, startsOn = {Operation.class, Spawn.class, Due.class})
class TYPELogic implements Logic<Account, Event>, RefusalHandler<Event>, ChildHandler<Event>, CancellationHandler<Event> {
  public Account createInitialState() { return new Account(0, 0, 0, new ArrayList<>()); }
  MIGRATION
  public Account applyEvent(Account account, Event event, Context context) { return Steps.applyStep(account, event, context); }
  public Event createRefusalEvent(SignalRefusal refusal) { return new Refused(refusal.findSignal(Transfer.class).map(Transfer::id).orElse("none")); }
  public Event createCancellationEvent(String reason) { return new CancellationRequested(reason); }
  public Event createChildEvent(ChildOutcome outcome) {
    return new ChildEnded(outcome.childId(), outcome.status().name(), outcome.reason(),
        outcome.state().map(state -> state.getField("count").asLong()).orElse(-1L), outcome.state().map(state -> state.getField("checksum").asLong()).orElse(-1L));
  }
}
@Effect(type = "TYPE", name = "post-TYPE", timeoutMs = 20000, maxAttempts = 4, initialBackoffMs = 200, maxBackoffMs = 1000)
class TYPEHandler implements EffectHandler<Post, Posted> {
  public Posted runEffect(Post post, EffectContext context) throws Exception { return Steps.sendPost(post, context); }
  public Posted createFailureEvent(Post post, String message) { return new Posted(post.id(), "failed: " + message); }
}
@Effect(type = "TYPE", name = "limited-TYPE", timeoutMs = 20000, maxAttempts = 4, maxAttemptsPerSecond = 3)
class TYPELimited implements EffectHandler<Post, Posted> {
  public Posted runEffect(Post post, EffectContext context) throws Exception { return Steps.sendPost(post, context); }
  public Posted createFailureEvent(Post post, String message) { return new Posted(post.id(), "failed: " + message); }
}
@Effect(type = "TYPE", name = "remote-TYPE", timeoutMs = 12000, heartbeatTimeoutMs = 4000, maxAttempts = 4, initialBackoffMs = 300, maxBackoffMs = 1000)
class TYPERemote implements RemoteEffectHandler<Post, Posted> {
  public Posted createFailureEvent(Post post, String message) { return new Posted(post.id(), "failed: " + message); }
}
@Projection(type = "TYPE", name = "TYPE-counts", forgetsDeletedStreams = true, ignoresStateChanges = true)
class TYPECounts implements Projector<Applied, Row> {
  public void applyEvent(Applied applied, RecordInfo record, Rows<Row> rows) { rows.mergeRow(record.streamId(), new Row(1, record.position())); }
  public void applyDeletion(Deletion deletion, RecordInfo record, Rows<Row> rows) { rows.deleteRow(record.streamId()); }
  public Row mergeRows(Row left, Row right) { return new Row(left.count() + right.count(), left.positionSum() + right.positionSum()); }
}
"""
MIGRATION = """@Migration(from = 1, through = %d) static Account migrateState(Account old) { return old; }"""


def create_source(version, build):
    source = SOURCE + "".join(TYPE_SOURCE.replace("TYPE", name) for name in ("account", "job"))
    return (
        source.replace("MIGRATION", MIGRATION % (version - 1) if version > 1 else "")
        .replace("VERSION", str(version))
        .replace("BUILD", "%d%s" % (version, build))
    )
