package io.pinlog.local.postgres;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import io.pinlog.local.cluster.FreePorts;
import io.pinlog.local.cluster.Processes;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A PostgreSQL server on a free loopback port, with logical replication enabled and no password.
 * Its data is deleted on close, or when the JVM exits. PINLOG_POSTGRES_BIN selects the programs.
 */
public final class LocalPostgres implements AutoCloseable {
  public static final String USER = "pinlog";

  private static final int DEFAULT_WAL_SEGMENT_MIB = 16;
  private static final Path DEBIAN_DIRECTORY = Path.of("/usr/lib/postgresql");

  /** PostgreSQL refuses to run as root, so root runs it under this account. */
  private static final String UNPRIVILEGED_ACCOUNT = "nobody";

  private static final boolean RUNNING_AS_ROOT = "root".equals(System.getProperty("user.name"));

  private final Path binaryDirectory;
  private final Path directory;
  private final int port;
  private final List<String> commandPrefix;
  private final Thread shutdownHook = new Thread(this::destroyServer, "postgres-shutdown");

  private LocalPostgres(
      Path binaryDirectory, Path directory, int port, List<String> commandPrefix) {
    this.commandPrefix = List.copyOf(commandPrefix);
    this.binaryDirectory = binaryDirectory;
    this.directory = directory;
    this.port = port;
  }

  public static boolean isInstalled() {
    return findBinaryDirectory().isPresent();
  }

  /** Starts a server in the system's temporary directory. */
  public static LocalPostgres start(Map<String, String> settings) throws IOException {
    return start(Path.of(System.getProperty("java.io.tmpdir")), settings);
  }

  /**
   * Starts a server in a new subdirectory of {@code parentDirectory}, which every account must be
   * able to traverse if this process runs as root. {@code settings} override postgresql.conf.
   */
  public static LocalPostgres start(Path parentDirectory, Map<String, String> settings)
      throws IOException {
    return start(
        parentDirectory,
        List.of(),
        server -> server.initializeDatabase(settings, DEFAULT_WAL_SEGMENT_MIB));
  }

  /**
   * Starts a server that also listens at {@code address}, where it admits the hosts of {@code
   * trustedNetwork}, a CIDR range, without a password.
   */
  public static LocalPostgres startOnNetwork(
      Path parentDirectory,
      HostAndPort address,
      String trustedNetwork,
      Map<String, String> settings)
      throws IOException {
    return start(
        parentDirectory,
        address.getPort(),
        List.of(),
        server -> {
          server.initializeDatabase(settings, DEFAULT_WAL_SEGMENT_MIB);
          server.appendSettings(Map.of("listen_addresses", "127.0.0.1," + address.getHost()));
          Files.write(
              server.getDataDirectory().resolve("pg_hba.conf"),
              List.of("host all all " + trustedNetwork + " trust"),
              StandardOpenOption.APPEND);
        });
  }

  /** Fills a new server's data directory. */
  public interface Initializer {
    void initializeServer(LocalPostgres server) throws IOException;
  }

  /** Runs every server program under {@code commandPrefix}, such as taskset. */
  public static LocalPostgres start(
      Path parentDirectory, List<String> commandPrefix, Initializer initializer)
      throws IOException {
    return start(parentDirectory, FreePorts.reservePort(), commandPrefix, initializer);
  }

  private static LocalPostgres start(
      Path parentDirectory, int port, List<String> commandPrefix, Initializer initializer)
      throws IOException {
    Path binaryDirectory =
        findBinaryDirectory()
            .orElseThrow(
                () ->
                    new IOException(
                        "Expected initdb, pg_ctl and postgres in %s/*/bin or on PATH, found none"
                            .formatted(DEBIAN_DIRECTORY)));
    Path directory =
        Files.createTempDirectory(parentDirectory.toAbsolutePath(), "pinlog-postgres-");
    LocalPostgres server = new LocalPostgres(binaryDirectory, directory, port, commandPrefix);
    Runtime.getRuntime().addShutdownHook(server.shutdownHook);
    try {
      setServerOwner(directory);
      initializer.initializeServer(server);
      server.startServer();
      return server;
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
  }

  public int getPort() {
    return port;
  }

  /** Returns the CPU time of each running server process, by PID. */
  public Map<Long, Duration> readCpuTimes() throws IOException {
    return getPostmaster()
        .children()
        .collect(
            Collectors.toMap(
                ProcessHandle::pid,
                process -> process.info().totalCpuDuration().orElse(Duration.ZERO)));
  }

  /** Returns the parent of all other server processes. */
  public ProcessHandle getPostmaster() throws IOException {
    String pid = Files.readAllLines(getDataDirectory().resolve("postmaster.pid")).getFirst();
    return ProcessHandle.of(Long.parseLong(pid)).orElseThrow();
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  public String getJdbcUrl() {
    return getJdbcUrl("postgres");
  }

  public String getJdbcUrl(String databaseName) {
    return "jdbc:postgresql://127.0.0.1:" + port + "/" + databaseName;
  }

  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(getJdbcUrl(), USER, "");
  }

  /** Stops the server without a checkpoint, so the next start performs crash recovery. */
  public void crashServer() throws IOException {
    runProgram("pg_ctl", "stop", "--pgdata=data", "--mode=immediate", "--wait");
  }

  /** Like {@link #crashServer}, but kills the server's processes, so that paused ones also end. */
  public void killServer() throws IOException {
    ProcessHandle postmaster = getPostmaster();
    List<ProcessHandle> children = postmaster.children().toList();
    Processes.sendSignal(postmaster, "QUIT");
    children.forEach(ProcessHandle::destroyForcibly);
    Processes.awaitExit(postmaster, Duration.ofMinutes(1));
  }

  /** Returns whether {@code error} means that the server is stopping, stopped or starting. */
  public static boolean isDisconnection(SQLException error) {
    String state = String.valueOf(error.getSQLState());
    return state.startsWith("08") || state.startsWith("57P");
  }

  /** Copies the data directory of the stopped server, as a disk snapshot would. */
  public void createSnapshot() throws IOException {
    runCommand("cp", List.of("cp", "-a", "data", "snapshot"));
  }

  /** Replaces the data directory of the stopped server with the snapshot, which is consumed. */
  public void restoreSnapshot() throws IOException {
    MoreFiles.deleteRecursively(getDataDirectory());
    Files.move(directory.resolve("snapshot"), getDataDirectory());
  }

  /** Makes the locale {@code name}.UTF-8 available from the server's next start. */
  public void compileLocale(String name) throws IOException {
    setServerOwner(Files.createDirectories(directory.resolve("locales")));
    runCommand(
        "localedef", List.of("localedef", "-i", name, "-f", "UTF-8", "locales/" + name + ".UTF-8"));
  }

  /** Stops the server cleanly, and promotes it as a standby, which is what a switchover does. */
  public void restartByPromotion() throws IOException {
    runProgram("pg_ctl", "stop", "--pgdata=data", "--mode=fast", "--wait");
    setServerOwner(Files.createFile(getDataDirectory().resolve("standby.signal")));
    startServer();
    runProgram("pg_ctl", "promote", "--pgdata=data", "--wait");
  }

  public void startServer() throws IOException {
    try {
      runProgram("pg_ctl", "start", "--pgdata=data", "--log=server.log", "--wait");
    } catch (IOException e) {
      throw new IOException(
          "PostgreSQL did not start: " + Files.readString(directory.resolve("server.log")), e);
    }
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException e) {
      return; // The JVM is exiting, and the hook destroys the server.
    }
    destroyServer();
  }

  public static void setServerOwner(Path path) throws IOException {
    if (RUNNING_AS_ROOT) {
      Files.setOwner(
          path,
          path.getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName(UNPRIVILEGED_ACCOUNT));
    }
  }

  public void initializeDatabase(Map<String, String> settings, int walSegmentMib)
      throws IOException {
    runProgram(
        "initdb",
        "--pgdata=data",
        "--username=" + USER,
        "--auth=trust",
        "--encoding=UTF8",
        "--locale=C",
        "--wal-segsize=" + walSegmentMib,
        "--no-sync");
    Map<String, String> allSettings = new LinkedHashMap<>();
    allSettings.put("listen_addresses", "127.0.0.1");
    allSettings.put("unix_socket_directories", "");
    allSettings.put("wal_level", "logical");
    allSettings.putAll(settings);
    appendSettings(allSettings);
  }

  /** Copies {@code primary} with its settings, and streams from it through a slot. */
  public void initializeStandby(LocalPostgres primary, String name) throws IOException {
    runProgram(
        "pg_basebackup",
        "--pgdata=data",
        "--dbname=host=127.0.0.1 port=%d user=%s application_name=%s"
            .formatted(primary.port, USER, name),
        "--write-recovery-conf",
        "--create-slot",
        "--slot=" + name,
        "--checkpoint=fast",
        "--no-sync");
    appendSettings(Map.of());
  }

  private void appendSettings(Map<String, String> settings) throws IOException {
    List<String> lines = new ArrayList<>(List.of("port = " + port));
    settings.forEach((name, value) -> lines.add(name + " = '" + value.replace("'", "''") + "'"));
    Files.write(directory.resolve("data/postgresql.conf"), lines, StandardOpenOption.APPEND);
  }

  private void destroyServer() {
    if (!Files.exists(directory)) {
      return;
    }
    try {
      if (Files.exists(directory.resolve("data/postmaster.pid"))) {
        crashServer();
      }
      MoreFiles.deleteRecursively(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot remove the PostgreSQL server in " + directory, e);
    }
  }

  private void runProgram(String program, String... arguments) throws IOException {
    runCommand(program, Lists.asList(binaryDirectory.resolve(program).toString(), arguments));
  }

  private void runCommand(String logName, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>(commandPrefix);
    if (RUNNING_AS_ROOT) {
      String userId = Files.getAttribute(directory, "unix:uid").toString();
      command.addAll(
          List.of("setpriv", "--reuid=" + userId, "--regid=" + userId, "--clear-groups"));
    }
    if (Files.exists(directory.resolve("locales"))) {
      command.addAll(List.of("env", "LOCPATH=" + directory.resolve("locales")));
    }
    command.addAll(arguments);
    Path outputFile = directory.resolve(logName + ".log");
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(
          "%s exited with code %d: %s".formatted(command, exitCode, Files.readString(outputFile)));
    }
  }

  private static Optional<Path> findBinaryDirectory() {
    String configuredDirectory = System.getenv("PINLOG_POSTGRES_BIN");
    if (configuredDirectory != null) {
      return Optional.of(Path.of(configuredDirectory).toAbsolutePath());
    }
    Stream<Path> debianDirectories =
        Stream.of(requireNonNullElse(DEBIAN_DIRECTORY.toFile().list(), new String[0]))
            .filter(version -> version.matches("[0-9]{2}"))
            .sorted(Comparator.reverseOrder())
            .map(version -> DEBIAN_DIRECTORY.resolve(version, "bin"));
    Stream<Path> pathDirectories =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getenv().getOrDefault("PATH", ""))
            .map(Path::of);
    return Stream.concat(debianDirectories, pathDirectories)
        .filter(
            candidate ->
                Stream.of("initdb", "pg_ctl", "postgres")
                    .allMatch(program -> Files.isExecutable(candidate.resolve(program))))
        .map(Path::toAbsolutePath)
        .findFirst();
  }
}
