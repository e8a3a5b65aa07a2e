package io.pinlog.systemtests.gateway;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.v1.SearchIndex;
import io.pinlog.api.v1.TokenRole;
import io.pinlog.client.DeployClient;
import io.pinlog.client.SearchClient;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.docs.MarkdownScript;
import io.pinlog.systemtests.security.SecuredCluster;
import io.pinlog.testkit.ReleaseCompiler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tests of the Python and TypeScript clients, against a secured cluster. */
class LanguageClientsTest {
  private static final String RELEASE =
      """
      import io.pinlog.sdk.*;
      import java.util.Optional;
      sealed interface Input {}
      record Open(long amount) implements Input {}
      record Render(long amount) implements Input {}
      record Done(long amount) implements Input {}
      record Stop() implements Input {}
      record Document(long amount) {}
      record Total(long amount) {}
      record State(long amount, Optional<ReplyId> reply) {}
      @Workflow(type = "$TYPE", version = 1, startsOn = {Open.class, Render.class})
      class Job implements Logic<State, Input>, CancellationHandler<Input> {
        public Input createCancellationEvent(String reason) { return new Stop(); }
        public Total createView(State state) { return new Total(state.amount()); }
        public State applyEvent(State state, Input input, Context context) {
          if (input instanceof Open open) {
            return new State(open.amount(), Optional.of(context.deferReply()));
          } else if (input instanceof Render render) {
            context.scheduleEffect("render", new Document(render.amount()));
            return new State(0, Optional.empty());
          } else if (input instanceof Done done) {
            state.reply().ifPresent(id -> context.sendReply(id, new Total(done.amount())));
            return context.completeWorkflow(new State(done.amount(), Optional.empty()));
          }
          return state;
        }
      }
      @Effect(type = "$TYPE", name = "render", timeoutMs = 120_000, heartbeatTimeoutMs = 9_000, initialBackoffMs = 10)
      class Renderer implements RemoteEffectHandler<Document, Input> {
        public Input createFailureEvent(Document request, String message) { return new Done(-100); }
      }
      """;

  private static final SecuredCluster CLUSTER = SecuredCluster.createSingleNode();
  @RegisterExtension static final ClusterExtension EXTENSION = CLUSTER.extension;

  @Test
  void clientsInstallFromTheirPackagesAndPassTheirTests(@TempDir Path directory) throws Exception {
    // Tests that run at once have types of their own.
    for (String type : List.of("pyjob", "tsjob", "tsfault")) {
      Path jar =
          Files.write(
              directory.resolve(type + ".jar"),
              ReleaseCompiler.compileRelease(RELEASE.replace("$TYPE", type)));
      await(new DeployClient(EXTENSION.getClient()).deployRelease(jar));
      SearchClient search = new SearchClient(EXTENSION.getClient());
      SearchIndex index =
          SearchIndex.newBuilder().setStreamType(type).setName("main").addFields("amount").build();
      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> search.createIndex(index).getBuilt());
    }

    MarkdownScript.runScript(
        "clients/test",
        Path.of(System.getProperty("pinlog.root")),
        CLUSTER.createEnvironment(
            CLUSTER.createToken("clients", TokenRole.ROLE_DEPLOY, "pyjob", "tsjob", "tsfault")));
  }
}
