"""A PostgreSQL source, and the workflow type entity into which it is imported."""

from regions import *

ENTITY_SOURCE = """
record Touch(boolean close) {}
record Completed(long rowCount) {}
record Entity(Map<String, JsonValue> rows, long signalCount, long completionCount) {}
@Workflow(type = "entity", version = 1, startsOn = Touch.class)
class EntityLogic implements ImportLogic<Entity, Touch> {
  public Entity createInitialState() { return new Entity(new TreeMap<>(), 0, 0); }
  public Entity applyRowChange(Entity entity, RowChange change) {
    Map<String, JsonValue> rows = new TreeMap<>(entity.rows());
    if (!change.before().isNull()) rows.remove("" + change.before().getField("id"));
    if (!change.after().isNull()) rows.put("" + change.after().getField("id"), change.after());
    return new Entity(rows, entity.signalCount(), entity.completionCount());
  }
  public Entity completeImport(Entity entity, Context context) {
    context.emitEvent(new Completed(entity.rows().size()));
    return new Entity(entity.rows(), entity.signalCount(), entity.completionCount() + 1);
  }
  public Entity applyEvent(Entity entity, Touch touch, Context context) {
    if (context.getKey().equals("BUILD_LABEL")) context.logInfo("The key is the label of the build");
    Entity next = new Entity(entity.rows(), entity.signalCount() + 1, entity.completionCount());
    return touch.close() ? context.completeWorkflow(next) : next;
  }
}"""


def build_entity_jar(installation, directory, label="first"):
    return build_jar(installation, directory, "entity-" + label, ENTITY_SOURCE.replace("BUILD_LABEL", label))


def write_configuration(directory, source, name="legacy", settings=""):
    path = "%s/%s.yaml" % (directory, name)
    with open(path, "w") as file:
        file.write(
            'name: %s\nstreamPrefix: "entity/%s:"\nsource: %s\ntables: [{name: claims, streamKey: id}]\n%s\n'
            % (name, name, source, settings)
        )
    return path


def create_source(directory, port, row_count):
    postgres = Postgres(directory, port)
    postgres.run_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, amount int); INSERT INTO claims SELECT n, 0 FROM generate_series(1, %d) n"
        % row_count
    )
    postgres.source = '{type: postgres, url: "jdbc:postgresql://127.0.0.1:%d/postgres", user: importer}' % port
    return postgres


class Postgres:
    """A private PostgreSQL server with logical decoding."""

    def __init__(self, work_directory, port):
        self.binary_directory = sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1]
        self.port = port
        self.data_directory = work_directory + "/postgres"
        os.mkdir(self.data_directory)
        # PostgreSQL does not run as root.
        self.user = "postgres" if os.getuid() == 0 else None
        if self.user:
            shutil.chown(self.data_directory, self.user)
        self.run_program("initdb", "-U", "importer", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync")
        self.url = "jdbc:postgresql://127.0.0.1:%d/postgres?user=importer" % port
        self.start_server()
        atexit.register(self.stop_server)

    def start_server(self):
        options = "-p %d -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c wal_level=logical" % self.port
        self.run_program("pg_ctl", "-w", "-l", "server.log", "-o", options, "start")

    def stop_server(self):
        if os.path.exists(self.data_directory + "/postmaster.pid"):
            self.run_program("pg_ctl", "-w", "-m", "fast", "stop")

    def run_program(self, name, *arguments):
        subprocess.run(
            [self.binary_directory + "/" + name, "-D", self.data_directory, *arguments],
            user=self.user,
            cwd=self.data_directory,
            check=True,
            stdout=subprocess.DEVNULL,
        )

    def run_sql(self, sql):
        """Returns the output, or the error with its SQLSTATE."""
        return subprocess.run(
            [
                self.binary_directory + "/psql",
                "-XAt",
                "-v",
                "ON_ERROR_STOP=1",
                "-v",
                "VERBOSITY=sqlstate",
                "-h",
                "127.0.0.1",
                "-p",
                str(self.port),
                "-U",
                "importer",
                "postgres",
            ],
            input=sql,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        ).stdout.strip()
