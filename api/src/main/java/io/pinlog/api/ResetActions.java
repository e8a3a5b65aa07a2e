package io.pinlog.api;

import io.pinlog.api.v1.ResetAction;
import io.pinlog.api.v1.ResetTask;
import io.pinlog.api.v1.ResetWorkflowRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The {@code run} and {@code skip} selectors of a reset. Each is the ID or name of a task. */
public final class ResetActions {
  /** The reason with which a reset fails while a task lacks its action. */
  public static final String UNDECIDED_REASON = "UNDECIDED_TASKS";

  private static final int MAX_SELECTOR_COUNT = 10_000;
  private static final String KIND_PATTERN =
      TaskKind.ALL.stream().map(TaskKind::getIdPrefix).collect(Collectors.joining("|", "(", ")"));
  private static final Pattern SELECTOR_PATTERN =
      Pattern.compile(KIND_PATTERN + "[A-Za-z0-9_.-]+(:([0-9]+(:discarded)?|overdue|late))?");
  private static final Pattern POSITIONAL_PATTERN =
      Pattern.compile(KIND_PATTERN + "[0-9]+:[0-9]+(:discarded)?");

  private final Map<String, ResetAction> actionsBySelector = new HashMap<>();

  public ResetActions(ResetWorkflowRequest request) {
    request.getRunList().forEach(id -> actionsBySelector.put(id, ResetAction.RESET_RUN));
    request.getSkipList().forEach(id -> actionsBySelector.put(id, ResetAction.RESET_SKIP));
  }

  /** The ID of {@code task} takes precedence over its name. */
  public ResetAction findAction(ResetTask task) {
    return actionsBySelector.getOrDefault(
        task.getId(), actionsBySelector.getOrDefault(task.getName(), ResetAction.RESET_UNDECIDED));
  }

  /** Returns whether the request asks for another action than the one that {@code task} had. */
  public boolean contradictsTask(ResetTask task) {
    ResetAction action = findAction(task);
    return action != ResetAction.RESET_UNDECIDED && action != task.getAction();
  }

  public static List<String> listSelectors(ResetWorkflowRequest request) {
    return Stream.concat(request.getRunList().stream(), request.getSkipList().stream()).toList();
  }

  /** Returns whether {@code selector} has a position, and so a meaning in only one workflow. */
  public static boolean isPositional(String selector) {
    return POSITIONAL_PATTERN.matcher(selector).matches();
  }

  /** Returns the flags that can decide {@code task}. Those of a bulk reset have no position. */
  public static String formatFlags(ResetTask task, boolean isBulk) {
    String selector = isBulk && isPositional(task.getId()) ? task.getName() : task.getId();
    return Stream.of(task.getCanRun() ? "--run " : "", task.getCanSkip() ? "--skip " : "")
        .filter(flag -> !flag.isEmpty())
        .map(flag -> flag + selector)
        .collect(Collectors.joining(" or "));
  }

  static void validateSelectors(FieldChecker checker, ResetWorkflowRequest request) {
    List<String> selectors = listSelectors(request);
    checker.checkLimit("entries in run and skip", selectors.size(), MAX_SELECTOR_COUNT);
    for (String selector : selectors) {
      if (selector.length() > Protocol.MAX_KEY_LENGTH
          || !SELECTOR_PATTERN.matcher(selector).matches()) {
        throw checker.createException(
            "a task of the dry run in run and skip, such as timer:NAME, effect:HANDLER, signal:RECEIVER_TYPE, child:TYPE or effect:POSITION:INDEX",
            '"' + selector + '"');
      }
    }
    ResetActions actions = new ResetActions(request);
    for (String selector : request.getRunList()) {
      if (actions.actionsBySelector.get(selector) != ResetAction.RESET_RUN) {
        throw checker.createException("each task in either run or skip", selector + " in both");
      }
    }
  }
}
