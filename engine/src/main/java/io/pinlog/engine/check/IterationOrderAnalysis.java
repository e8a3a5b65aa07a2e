package io.pinlog.engine.check;

import io.pinlog.engine.check.AbstractValue.Property;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds calls that observe the order of a collection whose order differs between JVM runs. {@code
 * Set.of(a, b).contains(x)} is deterministic and common, so creating such a collection is allowed.
 */
final class IterationOrderAnalysis {
  private static final Pattern OBSERVING_RECEIVER =
      Pattern.compile(
          "iterator|spliterator|forEach\\w*|toArray|toList|find(First|Any)|limit|skip|(take|drop)While");
  private static final Pattern OBSERVING_LAST_ARGUMENT =
      Pattern.compile(
          "java/util/(\\w*List|\\w*Deque|LinkedHash\\w+)\\.(<init>|addAll|putAll|copyOf)\\(|java/lang/String\\.join\\(");
  private static final Pattern STRING_CONVERSION =
      Pattern.compile(
          ".*\\.(toString\\(|makeConcat)|java/lang/(String\\.(valueOf|format(ted)?)|StringBuilder\\.append)\\(");
  private static final Pattern ORDERED_COLLECTOR =
      Pattern.compile("toList|toUnmodifiableList|joining");

  private static final Pattern REDUCTION =
      Pattern.compile("java/util/[\\w/]+\\.(min|max|reduce)\\(.*(Comparator|Operator);\\).*");
  private static final Pattern ORDER_INDEPENDENT_FUNCTION =
      Pattern.compile(
          "java/util/(Comparator\\.(natural|reverse)Order|Map\\$Entry\\.comparingByKey)\\(\\)|java/(lang|math|time)/\\w+\\.(compare(To)?|min|max)\\(|java/(lang/(Integer|Long|Math)|math/\\w+)\\.(sum|add|addExact|multiply)\\(");

  private static final Pattern ENTRY_VALUE =
      Pattern.compile("java/util/Map\\$Entry\\.(getValue|comparingByValue)\\(");
  private static final Pattern ENTRY_KEY =
      Pattern.compile("java/util/Map\\$Entry\\.(getKey|comparingByKey)\\(");

  private IterationOrderAnalysis() {}

  static boolean observesOrder(MethodFlow flow, AbstractInsnNode instruction, AbstractCall call) {
    if (STRING_CONVERSION.matcher(call.formatMember()).lookingAt()) {
      Set<AbstractValue> visited = new HashSet<>();
      return call.arguments().stream()
          .anyMatch(
              argument -> AbstractValue.containsProperty(argument, Property.UNORDERED, visited));
    }
    if (OBSERVING_LAST_ARGUMENT.matcher(call.formatMember()).lookingAt()) {
      return AbstractValue.hasProperty(call.getLastArgument(), Property.UNORDERED);
    }
    boolean collectsInOrder =
        call.name().equals("collect")
            && instruction instanceof MethodInsnNode
            && flow.getOperandSources(instruction, 0).stream()
                .anyMatch(
                    source ->
                        source instanceof MethodInsnNode collector
                            && ORDERED_COLLECTOR.matcher(collector.name).matches());
    boolean reducesInOrder =
        REDUCTION.matcher(call.formatMember()).matches()
            && !(instruction instanceof MethodInsnNode
                && hasOrderIndependentOperand(flow, instruction));
    return (collectsInOrder || reducesInOrder || OBSERVING_RECEIVER.matcher(call.name()).matches())
        && AbstractValue.hasProperty(call.getArgument(0), Property.UNORDERED);
  }

  /**
   * Returns whether {@code call} sorts a map's entries by their values alone, so that equal values
   * keep their order. Whether another comparator has ties is unknown.
   */
  static boolean sortsWithTies(ClassHierarchy hierarchy, MethodFlow flow, MethodInsnNode call) {
    if (!call.name.equals("sorted")
        || !call.owner.equals("java/util/stream/Stream")
        || MethodFlow.countArguments(call) != 2) {
      return false;
    }
    Set<String> members = new HashSet<>();
    Set<AbstractInsnNode> visited = new HashSet<>();
    Deque<AbstractInsnNode> pending = new ArrayDeque<>(flow.getOperandSources(call, 0));
    while (!pending.isEmpty()) {
      AbstractInsnNode source = pending.remove();
      if (!visited.add(source)) {
        continue;
      } else if (MethodFlow.countArguments(source) == 0
          && !(source instanceof MethodInsnNode || source instanceof InvokeDynamicInsnNode)) {
        // A comparator from a field or a parameter may break the ties.
        return false;
      }
      for (String member : ForbiddenMembers.listReferences(source)) {
        members.add(member);
        int nameIndex = member.indexOf('.');
        int descriptorIndex = member.indexOf('(');
        ClassHierarchy.MethodBody body =
            hierarchy.resolveMethod(
                member.substring(0, nameIndex),
                member.substring(nameIndex + 1, descriptorIndex),
                member.substring(descriptorIndex));
        if (body != null) {
          body.node()
              .instructions
              .forEach(instruction -> members.addAll(ForbiddenMembers.listReferences(instruction)));
        }
      }
      for (int index = 0; index < MethodFlow.countArguments(source); index++) {
        pending.addAll(flow.getArgumentSources(source, index));
      }
    }
    return members.stream().anyMatch(member -> ENTRY_VALUE.matcher(member).lookingAt())
        && members.stream().noneMatch(member -> ENTRY_KEY.matcher(member).lookingAt());
  }

  /** Returns whether the last argument is a comparator without ties, or a commutative operator. */
  private static boolean hasOrderIndependentOperand(MethodFlow flow, AbstractInsnNode call) {
    return flow.getOperandSources(call, 0).stream()
        .allMatch(
            source ->
                ForbiddenMembers.listReferences(source).stream()
                        .anyMatch(member -> ORDER_INDEPENDENT_FUNCTION.matcher(member).lookingAt())
                    || (source instanceof MethodInsnNode chained
                        && chained.name.equals("thenComparing")
                        && flow.getOperandSources(source, 0).stream()
                            .flatMap(last -> ForbiddenMembers.listReferences(last).stream())
                            .anyMatch(
                                member ->
                                    member.startsWith("java/util/Map$Entry.comparingByKey()"))));
  }
}
