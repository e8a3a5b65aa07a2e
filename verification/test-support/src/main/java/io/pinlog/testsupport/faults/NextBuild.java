package io.pinlog.testsupport.faults;

import io.pinlog.api.FeatureLevels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;

/**
 * Compiles a second build of Pinlog from patched sources, to test upgrades. It supports one more
 * feature level, at which its state machines store values that this build would misread.
 */
public final class NextBuild {
  /** At the next level, the response to a metadata command has a field with this number. */
  public static final int NEW_RESPONSE_FIELD_NUMBER = 1_000;

  public static final int FEATURE_LEVEL = FeatureLevels.CURRENT_BUILD.getMaxFeatureLevel() + 1;

  private record Patch(String original, String replacement) {}

  private static final Map<String, List<Patch>> PATCHES_BY_FILE =
      Map.of(
          "api/src/main/java/io/pinlog/api/FeatureLevels.java",
          List.of(
              new Patch("setVersion(readVersion())", "setVersion(readVersion() + \"-next\")"),
              new Patch("setMaxFeatureLevel(", "setMaxFeatureLevel(1 + ")),
          "core/src/main/java/io/pinlog/core/metadata/MetadataStateMachine.java",
          List.of(
              new Patch(
                  "REVISION_KEY, Keys.encodeLong(revision)",
                  "REVISION_KEY, Keys.encodeLong(getFeatureLevel() < NEXT_LEVEL ? revision : -revision)"),
              new Patch("Keys.decodeLong(value, 0)", "Math.abs(Keys.decodeLong(value, 0))"),
              new Patch(
                  "compareAndSet(transaction, command, revision);",
                  """
                  compareAndSet(transaction, command, revision);
                  if (getFeatureLevel() >= NEXT_LEVEL) {
                    response = response.toBuilder().setUnknownFields(
                        response.getUnknownFields().toBuilder().mergeVarintField(%d, 1).build()).build();
                  }
                  """
                      .formatted(NEW_RESPONSE_FIELD_NUMBER))),
          "core/src/main/java/io/pinlog/core/partition/Statistics.java",
          List.of(
              new Patch(
                  "Keys.encodeLong(count)",
                  "Keys.encodeLong(io.pinlog.core.StoredFeatureLevel.readLevel(transaction) < NEXT_LEVEL"
                      + " ? count : -count)"),
              new Patch("Keys.decodeLong(count, 0)", "Math.abs(Keys.decodeLong(count, 0))")));

  private NextBuild() {}

  /**
   * Compiles the patched classes of the checkout in the system property {@code pinlog.root}, and
   * returns their directory, which must precede this build on the class path.
   */
  public static Path compileBuild(Path parentDirectory) throws IOException {
    return compilePatches(parentDirectory.resolve("next-build"), PATCHES_BY_FILE);
  }

  /** Like {@link #compileBuild}, for a build whose new clusters are at {@code featureLevel}. */
  public static Path compilePreviousLevelBuild(Path parentDirectory, int featureLevel)
      throws IOException {
    return compilePatches(
        parentDirectory.resolve("previous-level-build"),
        Map.of(
            "api/src/main/java/io/pinlog/api/FeatureLevels.java",
            List.of(
                new Patch(
                    "setMaxFeatureLevel(FIFTH_LEVEL)",
                    "setMaxFeatureLevel(" + featureLevel + ")"))));
  }

  private static Path compilePatches(Path outputDirectory, Map<String, List<Patch>> patchesByFile)
      throws IOException {
    Path repositoryRoot = Path.of(System.getProperty("pinlog.root", "."));
    Files.createDirectories(outputDirectory);
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-d", outputDirectory.toString()));
    arguments.addAll(List.of("-cp", System.getProperty("java.class.path")));
    for (Map.Entry<String, List<Patch>> entry : patchesByFile.entrySet()) {
      Path sourceFile = repositoryRoot.resolve(entry.getKey());
      arguments.add(
          Files.writeString(
                  outputDirectory.resolve(sourceFile.getFileName()),
                  applyPatches(sourceFile, entry.getValue()))
              .toString());
    }
    if (ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new))
        != 0) {
      throw new IllegalStateException(
          "The patched sources in " + outputDirectory + " do not compile");
    }
    return outputDirectory;
  }

  private static String applyPatches(Path sourceFile, List<Patch> patches) throws IOException {
    String source = Files.readString(sourceFile);
    for (Patch patch : patches) {
      if (!source.contains(patch.original())) {
        throw new IllegalStateException(
            "Expected \"%s\" in %s; update the patch in NextBuild"
                .formatted(patch.original(), sourceFile));
      }
      source =
          source.replace(
              patch.original(),
              patch.replacement().replace("NEXT_LEVEL", Integer.toString(FEATURE_LEVEL)));
    }
    return source;
  }
}
