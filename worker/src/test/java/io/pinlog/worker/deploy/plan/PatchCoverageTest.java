package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other commands run between a patch's listing of the releases and its plan. */
class PatchCoverageTest {
  private final CommandRunner runner = new CommandRunner();
  private final ApplicationModel application = runner.application;
  private final Map<ByteString, ByteString> copies = new LinkedHashMap<>();

  @BeforeEach
  void listReleases() {
    runCommands(
        "jar A v1 handler=a libs=bank.jar:1; jar Hotfix v1 handler=b libs=bank.jar:1;"
            + " jar Plain v2 handler=b libs=labels.jar:1; jar B v3 handler=b libs=bank.jar:1;"
            + " jar Withdrawn v3 handler=c libs=bank.jar:1; deploy A; deploy Hotfix;"
            + " deploy Plain; deploy B --bind all=B; deploy Withdrawn; jar C v3 handler=d"
            + " libs=bank.jar:1; deploy C");
    for (ByteString original : Deployments.getReferencedReleases(runner.getDeployment())) {
      if (!JarSpecs.getName(original).equals("Plain")) {
        ByteString copy = JarSpecs.getReleaseId(JarSpecs.getName(original) + "#");
        application.manifests.put(
            copy,
            application.getManifest(original).toBuilder()
                .setRelease(copy)
                .setLibraryFingerprint(ByteString.copyFromUtf8("bank.jar:2"))
                .build());
        copies.put(original, copy);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "jar N v4 handler=d libs=bank.jar:1; deploy N",
        "jar N v4 handler=d libs=bank.jar:3; deploy N",
        "jar N v4 handler=d libs=bank.jar:1; deploy N --ramp 10",
        "jar N v3 handler=e libs=bank.jar:1; deploy N",
        "jar N v1 logic=x handler=b libs=bank.jar:1; deploy N --takeover",
        "patch bank.jar:3",
        "rollback"
      })
  void patchThatOmitsAReleaseWithItsLibraryIsRefused(String commands) {
    runCommands(commands);

    assertThatThrownBy(this::planPatch)
        .isInstanceOf(PinlogException.class)
        .hasMessageContainingAll("the patch omits release", "lib/bank.jar");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "finalize",
        "jar N v4 handler=d libs=bank.jar:2; deploy N",
        "jar N v4 handler=d libs=labels.jar:2; deploy N"
      })
  void patchThatOmitsOnlyOtherReleasesIsAccepted(String commands) {
    runCommands(commands);

    planPatch();
  }

  private void runCommands(String commands) {
    Splitter.on(';').trimResults().split(commands).forEach(runner::runCommand);
  }

  private void planPatch() {
    application.startPatch(copies);
  }
}
