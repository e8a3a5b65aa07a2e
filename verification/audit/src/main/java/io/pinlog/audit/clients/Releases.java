package io.pinlog.audit.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.audit.record.AuditRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.spi.ToolProvider;

/** Compiles one of the audit's workflows into releases, each on first use. Thread-safe. */
final class Releases {
  enum Variant {
    ORIGINAL("false"),
    /** Other bytecode with the same decisions. */
    REFACTORED("false"),
    /** Decides differently on every input. */
    DIVERGENT("true"),
    /** Decides differently on an input that no history of its version contains yet. */
    LATENT("event instanceof Adjust");

    private final String divergenceCondition;

    Variant(String divergenceCondition) {
      this.divergenceCondition = divergenceCondition;
    }
  }

  record Release(Path jar, ByteString hash) {}

  private final String className;
  private final Path directory;
  private final String sinkUrl;
  private final AuditRecord record;
  private final Map<String, Release> releasesByName = new ConcurrentHashMap<>();

  Releases(String className, Path directory, String sinkUrl, AuditRecord record) {
    this.className = className;
    this.directory = directory;
    this.sinkUrl = sinkUrl;
    this.record = record;
  }

  Release getRelease(String streamType, int logicVersion, Variant variant) {
    return releasesByName.computeIfAbsent(
        streamType + "-" + logicVersion + "-" + variant,
        name -> {
          try {
            String source =
                Resources.toString(
                        Resources.getResource(Releases.class, className + ".java.template"), UTF_8)
                    .replace("$TYPE", streamType)
                    .replace("$VERSION", Integer.toString(logicVersion))
                    .replace("$RELEASE", variant + "-" + logicVersion)
                    .replace("$DIVERGES", variant.divergenceCondition)
                    .replace("$SINK_URL", sinkUrl)
                    .replace(
                        "$MIGRATION_ANNOTATION",
                        logicVersion == 1
                            ? ""
                            : "@Migration(from = 1, through = " + (logicVersion - 1) + ")");
            Path jar = buildJar(name, source);
            ByteString hash = Hashes.computeSha256(Files.readAllBytes(jar));
            record.logicVersionsByRelease.put(hash, logicVersion);
            return new Release(jar, hash);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private Path buildJar(String name, String source) throws IOException {
    Path classDirectory = Files.createDirectories(directory.resolve(name));
    Path sourceFile = Files.writeString(classDirectory.resolve(className + ".java"), source);
    Path jar = directory.resolve(name + ".jar");
    runTool(
        "javac", "-proc:none", "-cp", System.getProperty("java.class.path"), sourceFile.toString());
    Files.delete(sourceFile);
    runTool("jar", "--create", "--file", jar.toString(), "-C", classDirectory.toString(), ".");
    return jar;
  }

  private static void runTool(String name, String... arguments) {
    int exitCode =
        ToolProvider.findFirst(name)
            .orElseThrow(() -> new IllegalStateException("The audit needs a JDK with " + name))
            .run(System.err, System.err, arguments);
    if (exitCode != 0) {
      throw new IllegalStateException(name + " exited with code " + exitCode);
    }
  }
}
