"""Releases of an account application, with a keyed and a JDBC projection."""
import hashlib, os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../backups/lib"))
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../clients/lib"))
from patching import *
from postgres import Postgres

LIBRARY = "static long scaleAmount(long amount) { return amount * %d; }"
LOGIC_SOURCE = """
import io.pinlog.sdk.*;
record Pay(long amount) {}
record Total(long amount) {}
sealed interface Revenue { long amount(); }
record Charged(long amount) implements Revenue {}
%s
@Workflow(type = "account", version = %d, startsOn = Pay.class)
class AccountLogic implements Logic<Total, Pay> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Pay pay, Context context) {
    if (pay.amount() == 0) return context.completeWorkflow(total);
    context.emitEvent(new Charged(pay.amount()));
    %s
    return new Total(total.amount() + pay.amount());
  }
}"""
PROJECTORS_SOURCE = """
@Projection(type = "account", name = "revenue", version = 1)
class RevenueTotals implements Projector<Revenue, Total> {
  public void applyEvent(Revenue event, RecordInfo record, Rows<Total> rows) {
    rows.mergeRow("all", new Total(%(amount)s));
  }
  public Total mergeRows(Total left, Total right) { return new Total(left.amount() + right.amount()); }
}
@Projection(type = "account", name = "report", version = %(version)d, jdbcSecret = "reports")
class Report implements JdbcProjector<Revenue> {
  public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE entries (amount bigint)"); }
  public void applyEvent(Revenue event, RecordInfo record, SqlBatch sql) {
    sql.addStatement("INSERT INTO entries VALUES (?)", %(amount)s);
  }
}"""


def build_projecting_release(name, version, has_fee=False, jdbc_version=1, factor=1):
    fee_class = "record Fee(long amount) implements Revenue {}" if has_fee else ""
    source = LOGIC_SOURCE % (fee_class, version, "context.emitEvent(new Fee(7));" if has_fee else "")
    amount = "Rates.scaleAmount(event.amount()) * %d" % factor
    return build_nested_release(
        name, source + PROJECTORS_SOURCE % {"version": jdbc_version, "amount": amount}, LIBRARY % 1
    )


def compute_release_hash(jar_path):
    with open(jar_path, "rb") as file:
        return hashlib.sha256(file.read()).hexdigest()


def start_cluster_with_postgres(product_directory=PRODUCT_DIRECTORY):
    postgres = Postgres(WORK_DIRECTORY + "/postgres", BASE_PORT + 5)
    cluster = Cluster(1, product_directory=product_directory)
    url = "jdbc:postgresql://127.0.0.1:%d/postgres?user=postgres" % postgres.port
    cluster.environment["PINLOG_SECRET_REPORTS"] = url
    return cluster.start_cluster(1), postgres
