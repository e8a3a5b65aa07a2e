package io.pinlog.cli.security;

import com.google.auto.service.AutoService;
import com.google.common.base.Splitter;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.server.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code pinlog security}. Its subcommands work on local files and contact no node. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "security",
    description = "Create the certificates of a secured cluster.",
    subcommands = {SecurityCommand.Init.class, SecurityCommand.AddNode.class})
public final class SecurityCommand implements TopLevelCommand {
  abstract static class CertificateCommand implements Callable<Integer> {
    @Parameters(
        index = "0",
        paramLabel = "DIR",
        description = "The directory of the certificate authority.")
    private Path directory = Path.of("");

    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "HOST[,ALIAS...]",
        description =
            "One argument for each node: the names and IP addresses at which clients reach it.")
    private List<String> nodes = new ArrayList<>();

    void prepareAuthority(CertificateAuthority authority) throws IOException {}

    @Override
    public Integer call() throws IOException {
      List<List<String>> hostsByNode =
          nodes.stream().map(Splitter.on(',').trimResults()::splitToList).toList();
      hostsByNode.forEach(hosts -> hosts.forEach(CertificateAuthority::validateHost));
      CertificateAuthority authority = new CertificateAuthority(directory);
      prepareAuthority(authority);
      for (List<String> hosts : hostsByNode) {
        System.out.printf(
            "--security-dir of node %s: %s%n",
            hosts.getFirst(), authority.issueNodeCertificate(hosts));
      }
      return 0;
    }
  }

  @Command(
      name = "init",
      description =
          "Create a certificate authority, each node's certificate and the first admin token.")
  static final class Init extends CertificateCommand {
    @Override
    void prepareAuthority(CertificateAuthority authority) throws IOException {
      authority.createAuthority();
      System.out.println("CA certificate for clients: " + authority.getCaFile());
      System.out.println("Admin token: " + authority.getAdminTokenFile());
    }
  }

  @Command(name = "add-node", description = "Create or renew the certificates of nodes.")
  static final class AddNode extends CertificateCommand {}
}
