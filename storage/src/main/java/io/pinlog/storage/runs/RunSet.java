package io.pinlog.storage.runs;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Immutable lists of runs. Within a kind, they are ordered from oldest to newest. */
final class RunSet {
  static final RunSet EMPTY = new RunSet(List.of());

  final List<RunFile> all;
  final RunFile[] state;
  final RunFile[] records;
  final RunFile[] requests;

  RunSet(List<RunFile> runs) {
    all = List.copyOf(runs);
    state = selectRuns(runs, RunKind.STATE);
    records = selectRuns(runs, RunKind.RECORDS);
    requests = selectRuns(runs, RunKind.REQUESTS);
  }

  List<RunFile> getRuns(RunKind kind) {
    return List.of(selectRuns(all, kind));
  }

  RunSet addRuns(List<RunFile> newest) {
    return new RunSet(Stream.concat(all.stream(), newest.stream()).toList());
  }

  /** Replaces {@code inputs}, which are adjacent within their kind, with {@code outputs}. */
  RunSet replaceRuns(List<RunFile> inputs, List<RunFile> outputs) {
    List<RunFile> runs = new ArrayList<>(all);
    runs.addAll(runs.indexOf(inputs.getFirst()), outputs);
    runs.removeAll(inputs);
    return new RunSet(runs);
  }

  private static RunFile[] selectRuns(List<RunFile> runs, RunKind kind) {
    return runs.stream().filter(run -> run.info.kind() == kind).toArray(RunFile[]::new);
  }
}
