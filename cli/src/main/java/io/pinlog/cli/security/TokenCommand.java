package io.pinlog.cli.security;

import static io.pinlog.client.Futures.await;

import com.google.auto.service.AutoService;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.TokenRecord;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TextTable;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.TokenClient;
import io.pinlog.server.security.Identities;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pinlog token}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "token",
    description = "Manage the tokens of a secured cluster.",
    subcommands = {
      TokenCommand.CreateToken.class,
      TokenCommand.ListTokens.class,
      TokenCommand.RevokeToken.class
    })
public final class TokenCommand implements TopLevelCommand {
  @Command(name = "create", description = "Create a token and print it. It cannot be shown again.")
  static final class CreateToken extends ClientCommand {
    @Parameters(
        paramLabel = "NAME",
        description = "Identifies the holder in histories. A name is never reused.")
    private String name = "";

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description = "read, write, deploy or admin. Each includes those before it.")
    private String role = "";

    @Option(
        names = "--application",
        paramLabel = "APP",
        description =
            "Limit the token to this application, or stream type without one. Repeatable.")
    private List<String> applications = new ArrayList<>();

    @Override
    protected void runCommand(PinlogClient client) {
      String token =
          await(
              new TokenClient(client).createToken(name, Identities.parseRole(role), applications));
      printResult(Map.of("name", name, "token", token), token);
    }
  }

  @Command(name = "list", description = "List the tokens, revoked ones included.")
  static final class ListTokens extends ClientCommand {
    record Row(
        String name,
        String role,
        List<String> applications,
        long createTimeMs,
        String createdBy,
        String revokedBy) {}

    @Override
    protected void runCommand(PinlogClient client) {
      List<Row> rows = new ArrayList<>();
      TextTable table = new TextTable("NAME", "ROLE", "APPLICATIONS", "CREATED", "STATUS");
      for (TokenRecord record : await(new TokenClient(client).listTokens())) {
        Identity identity = record.getIdentity();
        Row row =
            new Row(
                identity.getName(),
                Identities.formatRole(identity.getRole()),
                identity.getApplicationsList(),
                record.getCreateTimeMs(),
                record.getCreatedBy(),
                record.getRevokedBy());
        rows.add(row);
        table.addRow(
            row.name(),
            row.role(),
            row.applications().isEmpty() ? "*" : String.join(",", row.applications()),
            row.createdBy().isEmpty()
                ? "by pinlog security init"
                : Instant.ofEpochMilli(row.createTimeMs()) + " by " + row.createdBy(),
            row.revokedBy().isEmpty() ? "active" : "revoked by " + row.revokedBy());
      }
      printResult(Map.of("tokens", rows), table.toString());
    }
  }

  @Command(name = "revoke", description = "Revoke a token, also on its open connections.")
  static final class RevokeToken extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The token's name.")
    private String name = "";

    @Override
    protected void runCommand(PinlogClient client) {
      List<String> addresses = await(new TokenClient(client).revokeAndListUnconfirmedNodes(name));
      printResult(
          Map.of("revoked", name, "unconfirmedNodes", addresses),
          "Revoked token "
              + name
              + (addresses.isEmpty()
                  ? ""
                  : "\nThese nodes have not confirmed it, and may show their status to the token until they reach the metadata group: "
                      + String.join(", ", addresses)));
    }
  }
}
