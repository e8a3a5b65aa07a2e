package io.pinlog.cli;

import io.pinlog.api.Protocol;
import io.pinlog.client.PinlogClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that talks to a cluster. Results go to standard output, progress to standard error. */
public abstract class ClientCommand implements Callable<Integer> {
  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      defaultValue = "${env:PINLOG_ADDRESS:-" + Protocol.DEFAULT_ADDRESS + "}",
      description =
          "Nodes to contact, comma-separated. Default: PINLOG_ADDRESS, or "
              + Protocol.DEFAULT_ADDRESS
              + ".")
  private String address = Protocol.DEFAULT_ADDRESS;

  @Mixin private CredentialOptions credentials = new CredentialOptions();

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  private boolean resultPrinted;

  /** Runs the command. It fails by throwing, normally a {@code PinlogException}. */
  protected abstract void runCommand(PinlogClient client) throws Exception;

  @Override
  public final Integer call() throws Exception {
    try (PinlogClient client =
        PinlogClient.newBuilder(address)
            .setConnectTimeout(Duration.ofSeconds(2))
            // An importer's pacing would lengthen its fences.
            .setMessageRate(Integer.MAX_VALUE)
            .setCredentials(credentials.loadCredentials())
            .build()) {
      runCommand(client);
    }
    return 0;
  }

  protected final String getAddress() {
    return address;
  }

  /** Returns "" for a cluster that is not secured. */
  protected final String loadToken() throws IOException {
    return credentials.loadToken();
  }

  protected final boolean isJson() {
    return json;
  }

  /** Prints {@code jsonValue} with {@code --json}, and {@code text} otherwise. */
  protected final void printResult(Object jsonValue, String text) {
    resultPrinted = true;
    if (json) {
      JsonOutput.printJson(jsonValue);
    } else {
      System.out.println(text);
    }
  }

  final boolean hasPrintedResult() {
    return resultPrinted;
  }

  protected final void printProgress(String message) {
    System.err.println(message);
  }
}
