package io.pinlog.systemtests;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.Hashes;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import java.nio.file.Path;

/** Deploys code that an earlier release had, which is refused without a flag. */
public final class RevertingDeploys {
  private RevertingDeploys() {}

  public static void deployRevert(PinlogClient client, Path jar, DeployOptions.Builder options) {
    DeployClient deploys = new DeployClient(client);
    options.addBinds("all=" + Hashes.formatHex(await(deploys.uploadRelease(jar)).getRelease()));
    await(deploys.deployRelease(jar, options.build(), false, _ -> {}));
  }
}
