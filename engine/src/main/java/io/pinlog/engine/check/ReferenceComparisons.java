package io.pinlog.engine.check;

import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds {@code ==} and {@code !=} on values that a state can hold. Two references to one such value
 * become references to two copies when the state is restored.
 */
final class ReferenceComparisons {
  private static final Type OBJECT_TYPE = Type.getType(Object.class);

  private final ClassHierarchy hierarchy;
  private final DataClassCheck dataClasses;
  private final ValueFlow valueFlow;
  private final Map<MethodBody, MethodFlow> flows;

  /** For each lambda or method reference that is a {@code Comparator}. */
  private final Map<MethodBody, Integer> captureCountsByComparator = new HashMap<>();

  ReferenceComparisons(
      ClassHierarchy hierarchy,
      DataClassCheck dataClasses,
      ValueFlow valueFlow,
      Map<MethodBody, MethodFlow> flows) {
    this.hierarchy = hierarchy;
    this.dataClasses = dataClasses;
    this.valueFlow = valueFlow;
    this.flows = flows;
    flows.keySet().forEach(method -> method.node().instructions.forEach(this::addComparator));
  }

  private void addComparator(AbstractInsnNode instruction) {
    if (instruction instanceof InvokeDynamicInsnNode creation
        && creation.name.equals("compare")
        && creation.bsmArgs.length > 2
        && creation.bsmArgs[1] instanceof Handle body) {
      MethodBody method = hierarchy.resolveMethod(body.getOwner(), body.getName(), body.getDesc());
      if (method != null) {
        captureCountsByComparator.put(method, MethodFlow.countArguments(creation));
      }
    }
  }

  private boolean isComparedParameter(MethodBody method, AbstractInsnNode source) {
    return source instanceof MethodFlow.ParameterSource parameter
        && ((method.node().name.startsWith("compare") && method.node().desc.endsWith(")I"))
            || parameter.parameterIndex
                >= captureCountsByComparator.getOrDefault(method, Integer.MAX_VALUE));
  }

  boolean dependsOnSharing(MethodBody method, MethodFlow flow, AbstractInsnNode instruction) {
    if (instruction.getOpcode() != Opcodes.IF_ACMPEQ
        && instruction.getOpcode() != Opcodes.IF_ACMPNE) {
      return false;
    }
    Set<AbstractInsnNode> sources = new HashSet<>(flow.getOperandSources(instruction, 0));
    sources.addAll(flow.getOperandSources(instruction, 1));
    if (method.node().name.equals("equals")
        && EqualityShortcuts.isShortcutInEquals(hierarchy, flows, method, sources)) {
      return false;
    }
    if (sources.stream().anyMatch(source -> isConstant(source) && hasCopiedType(flow, source))) {
      return true;
    }
    if (sources.stream().allMatch(source -> isComparedParameter(method, source))
        && EqualityShortcuts.isShortcutInComparator(
            method.node(), flow, (JumpInsnNode) instruction)) {
      return false;
    }
    boolean hasCopiedType = sources.stream().anyMatch(source -> hasCopiedType(flow, source));
    if (!Stream.of(0, 1)
        .allMatch(depth -> mayBeCopied(method, flow, instruction, depth, hasCopiedType))) {
      return false;
    }
    // A value equals itself and no new object, as in the test whether a function has changed it.
    Set<AbstractInsnNode> origins = findOrigins(flow, sources, new HashSet<>());
    return origins.size() > 1 || origins.stream().anyMatch(flow::isInLoop);
  }

  /** An erased operand counts if the other has a copied type, or if only copied values reach it. */
  private boolean mayBeCopied(
      MethodBody method,
      MethodFlow flow,
      AbstractInsnNode instruction,
      int depth,
      boolean hasCopiedType) {
    Set<AbstractValue> values = valueFlow.getOperandValues(method, instruction, depth);
    boolean isErasedValueCopied =
        hasCopiedType
            || (AbstractValue.hasProperty(values, AbstractValue.Property.COPIED)
                && !AbstractValue.hasProperty(values, AbstractValue.Property.UNCOPIED));
    return flow.getOperandSources(instruction, depth).stream()
        .anyMatch(
            source ->
                hasCopiedType(flow, source)
                    || (isErasedValueCopied
                        && !isConstant(source)
                        && flow.getSourceType(source).equals(OBJECT_TYPE)));
  }

  private static boolean isConstant(AbstractInsnNode source) {
    return source.getOpcode() == Opcodes.LDC || source.getOpcode() == Opcodes.GETSTATIC;
  }

  private boolean hasCopiedType(MethodFlow flow, AbstractInsnNode source) {
    return source instanceof LdcInsnNode literal
        ? literal.cst instanceof String
        : dataClasses.isCopiedOnRestore(flow.getSourceType(source).getInternalName());
  }

  /** Returns the sources of existing objects, looking through casts and the release's methods. */
  private Set<AbstractInsnNode> findOrigins(
      MethodFlow flow, Set<AbstractInsnNode> sources, Set<AbstractInsnNode> visited) {
    Set<AbstractInsnNode> origins = new HashSet<>();
    for (AbstractInsnNode source : sources) {
      if (source.getOpcode() == Opcodes.NEW
          || source.getOpcode() == Opcodes.ACONST_NULL
          || !visited.add(source)) {
        continue;
      }
      Set<AbstractInsnNode> inputs =
          source.getOpcode() == Opcodes.CHECKCAST
              ? flow.getOperandSources(source, 0)
              : findReturnedArguments(flow, source, visited);
      origins.addAll(inputs.contains(source) ? Set.of(source) : findOrigins(flow, inputs, visited));
    }
    return origins;
  }

  /** Returns {@code source} itself, unless it is a call that returns arguments or new objects. */
  private Set<AbstractInsnNode> findReturnedArguments(
      MethodFlow flow, AbstractInsnNode source, Set<AbstractInsnNode> visited) {
    MethodBody callee =
        source instanceof MethodInsnNode call
            ? hierarchy.resolveMethod(call.owner, call.name, call.desc)
            : null;
    MethodFlow calleeFlow = flows.get(callee);
    if (callee == null || calleeFlow == null || callee.node().instructions.size() == 0) {
      return Set.of(source);
    }
    Set<AbstractInsnNode> results = new HashSet<>();
    for (AbstractInsnNode instruction : callee.node().instructions) {
      if (instruction.getOpcode() == Opcodes.ARETURN) {
        results.addAll(calleeFlow.getOperandSources(instruction, 0));
      }
    }
    Set<AbstractInsnNode> arguments = new HashSet<>();
    for (AbstractInsnNode origin : findOrigins(calleeFlow, results, new HashSet<>(visited))) {
      if (!(origin instanceof MethodFlow.ParameterSource parameter)) {
        return Set.of(source);
      }
      arguments.addAll(flow.getArgumentSources(source, parameter.parameterIndex));
    }
    return arguments;
  }
}
