package io.pinlog.benchmarks.history;

import io.pinlog.benchmarks.system.Commands;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Counts the bytes that the TCP sockets of one process have received, from samples of {@code ss}.
 */
final class ReceivedBytes {
  private final Pattern socketPattern;

  /** By socket inode. A closed socket keeps its last sample. */
  private final Map<String, Long> bytesBySocket = new HashMap<>();

  ReceivedBytes(ProcessHandle process) {
    socketPattern =
        Pattern.compile("pid=" + process.pid() + ",.* ino:([0-9]+).* bytes_received:([0-9]+)");
  }

  /** Takes a sample, and returns the total. */
  long sampleBytes() {
    socketPattern
        .matcher(
            Commands.runCommand(
                List.of(
                    "ss",
                    "--tcp",
                    "--info",
                    "--extended",
                    "--numeric",
                    "--processes",
                    "--oneline")))
        .results()
        .forEach(match -> bytesBySocket.put(match.group(1), Long.parseLong(match.group(2))));
    return bytesBySocket.values().stream().mapToLong(Long::longValue).sum();
  }
}
