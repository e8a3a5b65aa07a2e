package io.pinlog.cli;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for a secured cluster. No option takes a token, because arguments are public. */
public final class CredentialOptions {
  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The CA certificate of a secured cluster. Default: PINLOG_CA_FILE.")
  private String caFile = System.getenv().getOrDefault(Credentials.CA_FILE_VARIABLE, "");

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file that holds the token. Default: the token in PINLOG_TOKEN.")
  private @Nullable Path tokenFile;

  private @Nullable String loadedToken;

  /** Reads the file only once, because it may be a pipe. */
  String loadToken() throws IOException {
    if (loadedToken == null) {
      loadedToken =
          tokenFile == null
              ? System.getenv().getOrDefault(Credentials.TOKEN_VARIABLE, "")
              : TextFiles.decodeText(tokenFile, Files.readAllBytes(tokenFile));
    }
    return loadedToken.strip();
  }

  public Credentials loadCredentials() throws IOException {
    String token = loadToken();
    if (caFile.isEmpty() != token.isBlank()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected both a CA certificate (--ca-file or PINLOG_CA_FILE) and a token (--token-file or PINLOG_TOKEN), found only the "
              + (caFile.isEmpty() ? "token" : "certificate"));
    }
    return caFile.isEmpty() ? Credentials.NONE : Credentials.createForToken(Path.of(caFile), token);
  }
}
