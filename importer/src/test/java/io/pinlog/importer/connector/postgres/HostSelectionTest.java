package io.pinlog.importer.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.SourceOwner;
import io.pinlog.local.postgres.LocalPostgres;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The logins of a source whose URL has several hosts. */
@Timeout(120)
final class HostSelectionTest {
  /** Exceeds the driver's default {@code hostRecheckSeconds}. */
  private static final Duration RECHECK_DELAY = Duration.ofMillis(10_200);

  @Test
  void reopeningTriesAnotherHostOnlyIfTheKnownPrimaryFails() throws Exception {
    try (LocalPostgres server = LocalPostgres.start(Map.of("fsync", "off"));
        Host first = new Host(server);
        Host second = new Host(server);
        Database database = createDatabase(first, second)) {
      second.isAvailable = true;
      database
          .createSession()
          .executeScript(
              """
              CREATE SCHEMA fences;
              COMMENT ON SCHEMA fences IS 'owner';
              CREATE FUNCTION fences.reopen_fences(integer[], bigint[]) RETURNS void
                LANGUAGE plpgsql AS 'BEGIN END'""");
      int connectionCount = first.connectionCount.get();
      Thread.sleep(RECHECK_DELAY);

      reopenFences(database);
      assertThat(first.connectionCount).hasValue(connectionCount);

      first.isAvailable = true;
      second.isAvailable = false;
      reopenFences(database);
      assertThat(first.connectionCount).hasValueGreaterThan(connectionCount);
    }
  }

  private static Database createDatabase(Host first, Host second) {
    String url =
        "jdbc:postgresql://127.0.0.1:%d,127.0.0.1:%d/postgres?targetServerType=primary&sslmode=disable"
            .formatted(first.listener.getLocalPort(), second.listener.getLocalPort());
    return new Database(new ImportMapping.Postgres(url, LocalPostgres.USER, null, false));
  }

  /** Connects anew, as a node's watchdog does. */
  private static void reopenFences(Database database) {
    new PostgresFence(database, "fences", _ -> "owner")
        .reopenBuckets(new SourceOwner("cluster", ImportNamespace.getDefaultInstance()), List.of());
  }

  /** A proxy that closes each new connection unless it is available. */
  private static final class Host implements AutoCloseable {
    final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    final AtomicInteger connectionCount = new AtomicInteger();
    volatile boolean isAvailable;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    Host(LocalPostgres server) throws IOException {
      var _ =
          threads.submit(
              () -> {
                while (true) {
                  Socket client = listener.accept();
                  connectionCount.incrementAndGet();
                  if (isAvailable) {
                    Socket backend = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
                    forwardBytes(client, backend);
                    forwardBytes(backend, client);
                  } else {
                    client.close();
                  }
                }
              });
    }

    private void forwardBytes(Socket from, Socket to) {
      var _ =
          threads.submit(
              () -> {
                try (from;
                    to) {
                  return from.getInputStream().transferTo(to.getOutputStream());
                }
              });
    }

    @Override
    public void close() throws IOException {
      listener.close();
      threads.shutdownNow();
    }
  }
}
