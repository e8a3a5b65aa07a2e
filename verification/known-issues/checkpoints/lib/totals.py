"""Releases of an order application with the keyed projection "totals" or the JDBC projection "report"."""
from payments import *

ORDER_SOURCE = """
import io.pinlog.sdk.*;
record Pay(long cents) {}
record Total(long cents) {}
@Workflow(type = "order", version = 1, startsOn = Pay.class)
class OrderLogic implements Logic<Total, Pay> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Pay pay, Context context) {
    return context.completeWorkflow(new Total(pay.cents()));
  }
}"""
KEYED_PROJECTOR = """
@Projection(type = "order", name = "totals", %s)
class Totals implements Projector<Pay, Total> {
  public void applyEvent(Pay pay, RecordInfo record, Rows<Total> rows) { rows.mergeRow("all", new Total(%s)); }
  public Total mergeRows(Total left, Total right) { return new Total(left.cents() + right.cents()); }
}"""
JDBC_PROJECTOR = """
@Projection(type = "order", name = "report", jdbcSecret = "reports", %s)
class Report implements JdbcProjector<Pay> {
  public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE entries (cents bigint)"); }
  public void applyEvent(Pay pay, RecordInfo record, SqlBatch sql) {
    sql.addStatement("INSERT INTO entries VALUES (?)", %s);
  }
}"""


def format_projector(template, attributes="version = 1", cents_expression="pay.cents()"):
    return template % (attributes, cents_expression)


def read_keyed_total(cluster):
    rows = cluster.call_checked("/v1/projections/totals/rows")["rows"]
    return rows[0]["value"]["cents"] if rows else 0


def read_jdbc_total(postgres):
    return int(postgres.execute_sql("SELECT coalesce(sum(cents), 0) FROM report.entries")[0][0])


def list_partitions(cluster, projection):
    return cluster.call_checked("/v1/projections/" + projection)["partitions"]


def list_errors(cluster, projection):
    return [partition["error"] for partition in list_partitions(cluster, projection) if partition.get("error")]


def pay_and_wait(cluster, projection, stream_id, cents):
    cluster.send_signal(stream_id, "Pay", cents=cents)
    cluster.call_checked("/v1/projections/%s/applied/%s?position=0" % (projection, stream_id))
