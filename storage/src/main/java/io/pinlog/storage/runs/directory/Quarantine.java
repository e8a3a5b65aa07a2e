package io.pinlog.storage.runs.directory;

import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps the files of a damaged or rejected state for an operator, by renaming each to {@code
 * corrupt-GENERATION.NAME}. Earlier generations are deleted only once a peer's state has arrived.
 */
public final class Quarantine {
  private static final Pattern NAME = Pattern.compile("corrupt-([0-9]{1,18})\\..+");

  private Quarantine() {}

  /** Durably renames those of {@code names} that exist, and returns their new prefix. */
  public static String addFiles(RunDirectory directory, List<String> names) throws IOException {
    List<String> existing = directory.listFiles();
    String prefix = "corrupt-" + (findLastGeneration(existing) + 1) + ".";
    for (String name : names) {
      if (existing.contains(name)) {
        directory.renameFile(name, prefix + name);
      }
    }
    directory.syncDirectory();
    return prefix;
  }

  public static void deleteEarlierGenerations(RunDirectory directory) throws IOException {
    List<String> names = directory.listFiles();
    long lastGeneration = findLastGeneration(names);
    for (String name : names) {
      if (parseGeneration(name) > 0 && parseGeneration(name) < lastGeneration) {
        directory.deleteFile(name);
      }
    }
  }

  /** Durably deletes every generation. */
  public static void deleteAllFiles(RunDirectory directory) throws IOException {
    for (String name : directory.listFiles()) {
      if (parseGeneration(name) > 0) {
        directory.deleteFile(name);
      }
    }
    directory.syncDirectory();
  }

  private static long findLastGeneration(List<String> names) {
    return names.stream().mapToLong(Quarantine::parseGeneration).max().orElse(0);
  }

  private static long parseGeneration(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
  }
}
