package io.pinlog.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.HandlerResponse;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.Release;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A process runs the handlers of many releases, each with its own JDBC drivers. */
class JdbcDriverTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.sql.*;
      import java.util.Properties;
      record Pay() {}
      @Workflow(type = "claim", version = 1, startsOn = Pay.class)
      class Claim implements Logic<Pay, Pay> {
        public Pay applyEvent(Pay state, Pay event, Context context) { return event; }
      }
      @Effect(type = "claim", name = "pay")
      class Payment implements EffectHandler<Pay, Pay> {
        public Pay runEffect(Pay pay, EffectContext context) throws SQLException {
          DriverManager.getDriver("jdbc:legacy:claims");
          return pay;
        }
        public Pay createFailureEvent(Pay pay, String message) { return pay; }
      }
      public class LegacyDriver implements Driver {
        static { try { DriverManager.registerDriver(new LegacyDriver()); } catch (SQLException e) { throw new Error(e); } }
        public boolean acceptsURL(String url) { return url.startsWith("jdbc:legacy:"); }
        public Connection connect(String url, Properties properties) { return null; }
        public DriverPropertyInfo[] getPropertyInfo(String url, Properties properties) { return null; }
        public int getMajorVersion() { return 1; }
        public int getMinorVersion() { return 0; }
        public boolean jdbcCompliant() { return false; }
        public java.util.logging.Logger getParentLogger() { return null; }
      }
      """;

  @Test
  @Timeout(120)
  void eachReleaseFindsItsDriverAndUnloadsAfterItsClose() throws InterruptedException {
    Map<String, byte[]> entries = new HashMap<>(ReleaseCompiler.compileClasses(SOURCE));
    entries.put("META-INF/services/java.sql.Driver", "LegacyDriver\n".getBytes(UTF_8));
    byte[] jar = ReleaseCompiler.createJar(entries);

    for (int deployCount = 0; deployCount < 2; deployCount++) {
      WeakReference<ClassLoader> loader = runAndClose(jar);
      while (!loader.refersTo(null)) {
        System.gc();
        Thread.sleep(10);
      }
    }
  }

  private static WeakReference<ClassLoader> runAndClose(byte[] jar) {
    Release release = Release.load(jar);
    var effect = release.findEffect("pay").orElseThrow();
    Task.Builder task = Task.newBuilder();
    task.getDecisionBuilder()
        .getPayloadBuilder()
        .setType("Pay")
        .setSchemaVersion(1)
        .setData(ByteString.copyFromUtf8("{}"));
    // A handler opens again after a close.
    for (int openCount = 0; openCount < 2; openCount++) {
      HandlerResponse response =
          effect.runEffect(task.build(), 1, name -> Optional.empty(), UnaryOperator.identity());
      assertThat(response.getThrown().getDescription()).isEmpty();
      release.close();
    }
    return new WeakReference<>(effect.getHandlerClass().getClassLoader());
  }
}
