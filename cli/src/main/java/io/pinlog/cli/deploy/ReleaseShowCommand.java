package io.pinlog.cli.deploy;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.Hashes;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TextTable;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ReleaseClient;
import io.pinlog.server.http.ApiJson;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "show", description = "Show what a release implements, and what is bound to it.")
final class ReleaseShowCommand extends ClientCommand {
  @Mixin private ReleaseParameter release = new ReleaseParameter();

  @Option(
      names = "--output",
      paramLabel = "APP.jar",
      description = "Also download the JAR to this path.")
  private @Nullable Path outputPath;

  @Override
  protected void runCommand(PinlogClient client) {
    ReleaseManifest manifest = release.fetchManifest(new DeployClient(client));
    if (outputPath != null) {
      await(
          new ReleaseClient(client)
              .downloadRelease(manifest.getRelease(), outputPath.toAbsolutePath()));
    }
    TextTable table = new TextTable("KIND", "NAME", "VERSION", "READS");
    manifest
        .getLogicList()
        .forEach(
            logic ->
                table.addRow(
                    "workflow",
                    logic.getStreamType(),
                    logic.getLogicVersion(),
                    formatSchemas(logic.getEventsList())));
    manifest
        .getEffectsList()
        .forEach(
            effect ->
                table.addRow(
                    "effect", effect.getName(), "-", formatSchemas(effect.getRequestsList())));
    manifest
        .getProjectionsList()
        .forEach(
            projection ->
                table.addRow(
                    "projection",
                    projection.getName(),
                    projection.getVersion(),
                    projection.getStreamType() + " streams"));
    List<BindingRow> bindings =
        await(new DeployClient(client).listApplications()).stream()
            .map(ApplicationState::getDeployment)
            .filter(deployment -> deployment.getApplication().equals(manifest.getApplication()))
            .flatMap(
                deployment ->
                    BindingRow.listRows(
                        deployment.getApplication(), deployment.getBindingTable().getBindingsList())
                        .stream())
            .filter(row -> row.release().equals(Hashes.formatHex(manifest.getRelease())))
            .toList();
    printResult(
        ApiJson.formatMessage(manifest).putPOJO("bindings", bindings),
        "Release "
            + Hashes.formatHex(manifest.getRelease())
            + " of application "
            + manifest.getApplication()
            + "\n\n"
            + table
            + BindingRow.formatTable(bindings));
  }

  private static String formatSchemas(List<EventSchema> schemas) {
    return schemas.stream()
        .map(schema -> schema.getType() + " v" + schema.getSchemaVersion())
        .collect(Collectors.joining(", "));
  }
}
