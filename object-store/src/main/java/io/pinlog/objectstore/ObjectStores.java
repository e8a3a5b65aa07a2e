package io.pinlog.objectstore;

import com.google.common.base.Preconditions;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the URLs of object stores: {@code file:///DIRECTORY} and {@code s3://BUCKET/PREFIX}. */
public final class ObjectStores {
  private static final Pattern S3_URL =
      Pattern.compile("(?i:s3)://([a-z0-9][a-z0-9.-]+)((?:/[\\w-][\\w.-]*)*)/?");

  private ObjectStores() {}

  /** Does no I/O. {@code variables} are the process's environment variables. */
  public static ObjectStore openStore(String url, Map<String, String> variables) {
    Matcher s3 = S3_URL.matcher(url);
    return s3.matches()
        ? new S3Store(s3.group(1), (s3.group(2) + "/").substring(1), variables)
        : new DirectoryStore(parseDirectory(url));
  }

  /** Returns the same value for every spelling of {@code url}. */
  public static String parseLocation(String url) {
    Matcher s3 = S3_URL.matcher(url);
    return s3.matches() ? s3.group(1) + s3.group(2) : parseDirectory(url).toString();
  }

  /** Returns empty for a bucket. */
  public static Optional<Path> findDirectory(String url) {
    return S3_URL.matcher(url).matches() ? Optional.empty() : Optional.of(parseDirectory(url));
  }

  /** The message of a {@link FileSystemException} may be only a path. */
  public static String describeError(IOException error) {
    return error instanceof FileSystemException || error.getMessage() == null
        ? error.toString()
        : error.getMessage();
  }

  private static Path parseDirectory(String url) {
    try {
      URI uri = URI.create(url);
      Preconditions.checkArgument("file".equalsIgnoreCase(uri.getScheme()));
      return Path.of(uri).normalize();
    } catch (IllegalArgumentException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a URL of the form file:///DIRECTORY or s3://BUCKET/PREFIX, found \"%.200s\""
              .formatted(url),
          e);
    }
  }
}
