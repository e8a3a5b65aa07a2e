package io.pinlog.engine.check;

import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Recognizes an {@code ==} that only skips a comparison by value. A test counts as such a shortcut
 * unless the method shows that two equal copies give another result.
 */
final class EqualityShortcuts {
  private EqualityShortcuts() {}

  /**
   * Returns whether an operand is a parameter, or a member whose content the method or one of its
   * callees also reads.
   */
  static boolean isShortcutInEquals(
      ClassHierarchy hierarchy,
      Map<MethodBody, MethodFlow> flows,
      MethodBody method,
      Set<AbstractInsnNode> sources) {
    if (sources.stream().anyMatch(MethodFlow.ParameterSource.class::isInstance)) {
      return true;
    }
    Set<String> memberNames =
        sources.stream()
            .flatMap(source -> listMemberNames(hierarchy, source))
            .collect(Collectors.toSet());
    Stream<AbstractInsnNode> readsOfCallees =
        streamInstructions(method.node())
            .flatMap(call -> findCallee(hierarchy, call))
            .flatMap(callee -> listReadValues(callee, flows.get(callee)))
            .filter(EqualityShortcuts::readsMember);
    return Stream.concat(listReadValues(method, flows.get(method)), readsOfCallees)
        .flatMap(value -> listMemberNames(hierarchy, value))
        .anyMatch(memberNames::contains);
  }

  /** Returns the arguments of calls, and the members that are cast or have a field read. */
  private static Stream<AbstractInsnNode> listReadValues(
      MethodBody method, @Nullable MethodFlow flow) {
    if (flow == null) {
      return Stream.empty();
    }
    return streamInstructions(method.node())
        .flatMap(
            reader ->
                flow.listInputSources(reader).stream()
                    .flatMap(Set::stream)
                    .filter(
                        value ->
                            MethodFlow.countArguments(reader) > 0
                                || (readsMember(value)
                                    && (reader.getOpcode() == Opcodes.GETFIELD
                                        || reader.getOpcode() == Opcodes.CHECKCAST))));
  }

  /** The call of a getter also has the name of its field. */
  private static Stream<String> listMemberNames(ClassHierarchy hierarchy, AbstractInsnNode source) {
    return Stream.concat(
            Stream.of(source),
            findCallee(hierarchy, source)
                .flatMap(callee -> streamInstructions(callee.node()))
                .filter(
                    load ->
                        load.getOpcode() == Opcodes.GETFIELD
                            && skipLabels(load.getNext()).getOpcode() == Opcodes.ARETURN))
        .map(EqualityShortcuts::getMemberName);
  }

  private static Stream<MethodBody> findCallee(
      ClassHierarchy hierarchy, AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        ? Stream.ofNullable(hierarchy.resolveMethod(call.owner, call.name, call.desc))
        : Stream.empty();
  }

  /** Returns false if identical operands give a result other than 0, or only they give 0. */
  static boolean isShortcutInComparator(MethodNode method, MethodFlow flow, JumpInsnNode test) {
    boolean jumpsIfSame = test.getOpcode() == Opcodes.IF_ACMPEQ;
    AbstractInsnNode sameBranch = skipLabels(jumpsIfSame ? test.label : test.getNext());
    AbstractInsnNode otherBranch = jumpsIfSame ? test.getNext() : test.label;
    Set<AbstractInsnNode> results =
        streamInstructions(method)
            .filter(instruction -> instruction.getOpcode() == Opcodes.IRETURN)
            .flatMap(instruction -> flow.getOperandSources(instruction, 0).stream())
            .collect(Collectors.toSet());
    // A method that reads no value only orders null.
    if (!results.contains(sameBranch)
        || flow.canReach(otherBranch, sameBranch)
        || streamInstructions(method).noneMatch(EqualityShortcuts::readsMember)) {
      return true;
    }
    return !isSignConstant(sameBranch)
        && results.stream().filter(result -> !isSignConstant(result)).count() > 1;
  }

  private static boolean isSignConstant(AbstractInsnNode instruction) {
    return instruction.getOpcode() == Opcodes.ICONST_M1
        || instruction.getOpcode() == Opcodes.ICONST_1;
  }

  private static boolean readsMember(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode || instruction instanceof FieldInsnNode;
  }

  /** Returns an empty name for every source that is neither a field nor a call. */
  private static String getMemberName(AbstractInsnNode source) {
    if (source instanceof FieldInsnNode field) {
      return field.name;
    }
    return source instanceof MethodInsnNode call ? call.name : "";
  }

  private static AbstractInsnNode skipLabels(AbstractInsnNode instruction) {
    return instruction.getOpcode() < 0 && instruction.getNext() != null
        ? skipLabels(instruction.getNext())
        : instruction;
  }

  private static Stream<AbstractInsnNode> streamInstructions(MethodNode method) {
    return Arrays.stream(method.instructions.toArray());
  }
}
