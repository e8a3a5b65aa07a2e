package io.pinlog.engine.check;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds the calls of logging libraries, whose own hazards would bury the one that matters. */
final class LoggingScan {
  private static final Pattern LOGGING_CLASS =
      Pattern.compile(
          "(org/slf4j|ch/qos/logback|org/apache/(logging/log4j|log4j|commons/logging))/");

  private LoggingScan() {}

  /** Returns one description for each method that calls a logging library that is not trusted. */
  static List<String> findViolations(Collection<CallPath> paths, Predicate<String> isTrusted) {
    return paths.stream()
        .filter(path -> !isTrusted.test(path.method().owner().name) && !entersLoggingLibrary(path))
        .flatMap(
            path ->
                Stream.of(path.method().node().instructions.toArray())
                    .filter(MethodInsnNode.class::isInstance)
                    .map(MethodInsnNode.class::cast)
                    .filter(call -> isLoggingClass(call.owner) && !isTrusted.test(call.owner))
                    .limit(1)
                    .map(
                        call ->
                            "%s.%s %s%s"
                                .formatted(
                                    call.owner.replace('/', '.'),
                                    call.name,
                                    Hazard.LOGGING.getExplanation(),
                                    path.formatFrames(call))))
        .distinct()
        .toList();
  }

  private static boolean entersLoggingLibrary(CallPath path) {
    for (CallPath frame = path; frame != null; frame = frame.caller()) {
      if (isLoggingClass(frame.method().owner().name)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isLoggingClass(String name) {
    return LOGGING_CLASS.matcher(name).lookingAt();
  }
}
