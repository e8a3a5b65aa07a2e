package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.PatchOptions;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.engine.check.SchemaCheck;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other commands run between a patch's listing of the releases and its plan. */
class PatchCoverageTest {
  private final CommandRunner runner = new CommandRunner();
  private final ApplicationModel application = runner.application;
  private final PatchOptions.Builder patch = PatchOptions.newBuilder();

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
        patch.addReplacementsBuilder().setOriginal(original).setPatched(copy);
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
    PlanChecker.checkPlan(
        application.state,
        RolloutRequest.newBuilder().setPatch(patch).build(),
        DeployPlanner.planPatch(application.state, patch.build(), application::getManifest),
        application.generations,
        new LibraryEnvironment(application),
        application::getManifest);
  }

  private record LibraryEnvironment(ApplicationModel model) implements SchemaCheck.Environment {
    @Override
    public Map<String, ByteString> getLibraryHashes(ByteString release) {
      String libraries = getManifest(release).getLibraryFingerprint().toStringUtf8();
      return Maps.transformValues(
          Splitter.on(',').withKeyValueSeparator(':').split(libraries), ByteString::copyFromUtf8);
    }

    @Override
    public ReleaseManifest getManifest(ByteString release) {
      return model.getManifest(release);
    }

    @Override
    public VersionCount getStreamCounts(String streamType, int logicVersion) {
      return model.getStreamCounts(streamType, logicVersion);
    }

    @Override
    public List<LogicManifest> listForeignLogic() {
      return List.of();
    }

    @Override
    public List<Deployment> listForeignDeployments() {
      return List.of();
    }
  }
}
