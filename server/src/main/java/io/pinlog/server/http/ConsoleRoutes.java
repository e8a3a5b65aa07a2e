package io.pinlog.server.http;

import java.io.IOException;
import java.util.Set;

/** The web console's static files. They hold no cluster data, so they need no token. */
final class ConsoleRoutes {
  private static final String PATH_PREFIX = "/console/";
  private static final Set<String> FILE_NAMES =
      Set.of(
          "api.js",
          "cluster.js",
          "console.css",
          "dom.js",
          "format.js",
          "history.js",
          "icon.svg",
          "imports.js",
          "main.js",
          "payload.js",
          "projections.js",
          "releases.js",
          "rollouts.js",
          "streams.js",
          "table.js",
          "workflow.js");

  private ConsoleRoutes() {}

  static void addRoutes(RouteTable routes) throws IOException {
    routes.addFileRoute("/", "console/index.html");
    for (String name : FILE_NAMES) {
      routes.addFileRoute(PATH_PREFIX + name, "console/" + name);
    }
  }

  /** {@code path} has no trailing slash, so the root is empty. */
  static boolean isConsolePath(String path) {
    return path.isEmpty()
        || (path.startsWith(PATH_PREFIX)
            && FILE_NAMES.contains(path.substring(PATH_PREFIX.length())));
  }
}
