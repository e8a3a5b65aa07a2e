package io.pinlog.systemtests.monitoring;

import io.pinlog.systemtests.docs.MarkdownScript;
import java.nio.file.Path;
import java.util.Map;

/** Runs browser tests of the console. */
public final class BrowserTests {
  private BrowserTests() {}

  /** The lock keeps one test class from reinstalling the packages while another uses them. */
  public static void runFiles(String fileNames, Map<String, String> environment) throws Exception {
    MarkdownScript.runScript(
        "flock package-lock.json sh -ec 'npm ci --no-audit --no-fund; node --test --test-concurrency=1 --test-reporter=spec %s'"
            .formatted(fileNames),
        Path.of(System.getProperty("pinlog.root"), "verification/system-tests/src/test/console"),
        environment);
  }
}
