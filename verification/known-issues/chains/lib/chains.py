"""Releases of a route application whose event Scan has four schema versions."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../maintenance/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
%(schemas)s
record Route(List<String> scans) {}
@Workflow(type = "route", version = %(logic)d, startsOn = Scan%(input)d.class)
class RouteLogic implements Logic<Route, Scan%(input)d> {
  public Route createInitialState() { return new Route(new ArrayList<>()); }
  public Route applyEvent(Route route, Scan%(input)d scan, Context context) {
    route.scans().add(scan.text());
    return route;
  }
  %(converters)s
}"""
PROJECTOR = """
record Row(String text) {}
@Projection(type = "route", name = "scans", version = %(logic)d)
class Scans implements Projector<Scan%(input)d, Row> {
  public void applyEvent(Scan%(input)d scan, RecordInfo record, Rows<Row> rows) {
    rows.mergeRow(scan.text(), new Row(scan.text()));
  }
  public Row mergeRows(Row left, Row right) { return left; }
}"""


def build_release(name, logic_version, input_version, converters, fields_by_version=None, has_projector=False):
    schemas = "\n".join(
        '@Schema(name = "Scan", version = %d) record Scan%d(%s) {}'
        % (version, version, (fields_by_version or {}).get(version, "String text"))
        for version in range(1, 5)
    )
    parameters = {"schemas": schemas, "logic": logic_version, "input": input_version, "converters": converters}
    return build_jar(name, (SOURCE + (PROJECTOR if has_projector else "")) % parameters)


def format_upcaster(source, target, arguments="scan.text()"):
    return "@Upcaster static Scan%d upcast(Scan%d scan) { return new Scan%d(%s); }" % (
        target,
        source,
        target,
        arguments,
    )


def send_scan(cluster, stream_id, text):
    """Sends schema version 1, and returns the applied texts, or the error."""
    body = {"requestId": os.urandom(8).hex(), "type": "Scan", "schemaVersion": 1, "data": {"text": text}}
    status, response = cluster.call_api("/v1/workflows/%s/signals" % stream_id, body, timeout_seconds=10)
    return cluster.query_workflow(stream_id)["state"]["scans"] if status == 200 else response


def read_upcast_texts(cluster, stream_id):
    records = cluster.call_checked("/v1/streams/%s?upcast=true" % stream_id)["records"]
    return [event["data"]["text"] for record in records for event in record.get("events", [])]
