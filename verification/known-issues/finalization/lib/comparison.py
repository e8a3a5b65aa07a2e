"""Runs one scenario on WorkflowTester and on a single-node cluster, with the same release JARs."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "clients", "lib"))
from cluster import *
from reproduction import *

TESTER_SOURCE = """
import io.pinlog.api.PinlogException; import io.pinlog.engine.Release; import io.pinlog.testkit.*; import java.nio.file.Path;
public class Scenario {
  static void runTasks(WorkflowTester tester) {
    try { tester.runDueTasks(); } catch (PinlogException e) { System.err.println(e.getMessage()); }
  }
  public static void main(String[] arguments) throws Exception {
    try (WorkflowTester tester = WorkflowTester.fromRelease(Release.load(Path.of(arguments[0])))) {
      %s
    }
  }
}"""


class Fixture:
    def __init__(self, product_directory, sources):
        self.product_directory, self.directory = product_directory, create_work_directory("interfaces")
        self.jar_paths = [
            build_jar(product_directory, self.directory, "release%d" % index, source)
            for index, source in enumerate(sources)
        ]
        self.cluster = Cluster(product_directory, self.directory, BASE_PORT, node_count=1).start_cluster(1)
        self.cluster.run_checked("deploy", self.jar_paths[0])

    def run_tester(self, statements):
        """Returns the JSON values that statements print, one per line."""
        path = self.directory + "/Scenario.java"
        with open(path, "w") as file:
            file.write(TESTER_SOURCE % statements)
        class_path = glob.glob(self.product_directory + "/maven/io/pinlog/pinlog-testkit/*/*.jar")
        class_path.append(self.product_directory + "/lib/*")
        command = [JAVA_HOME + "/bin/java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", ":".join(class_path), path]
        return [json.loads(line) for line in subprocess.check_output(command + self.jar_paths).splitlines()]

    def wait_for_outcome(self, stream_id, record_count):
        """Waits until the stream has stored the outcome of its task, or is parked."""
        wait_until(
            lambda: len(self.cluster.read_records(stream_id)) >= record_count
            or "PARKED" in json.dumps(self.cluster.list_heads()),
            60,
            "%d records in %s, or a parked stream" % (record_count, stream_id),
        )
