package io.pinlog.engine.check;

import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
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

  ReferenceComparisons(
      ClassHierarchy hierarchy,
      DataClassCheck dataClasses,
      ValueFlow valueFlow,
      Map<MethodBody, MethodFlow> flows) {
    this.hierarchy = hierarchy;
    this.dataClasses = dataClasses;
    this.valueFlow = valueFlow;
    this.flows = flows;
  }

  boolean dependsOnSharing(MethodBody method, MethodFlow flow, AbstractInsnNode instruction) {
    if ((instruction.getOpcode() != Opcodes.IF_ACMPEQ
            && instruction.getOpcode() != Opcodes.IF_ACMPNE)
        || method.node().name.equals("equals")) {
      return false;
    }
    Set<AbstractInsnNode> sources = new HashSet<>(flow.getOperandSources(instruction, 0));
    sources.addAll(flow.getOperandSources(instruction, 1));
    if (sources.stream().anyMatch(source -> isConstant(source) && hasCopiedType(flow, source))) {
      return true;
    }
    // As in equals, this test is a shortcut that cannot change the result.
    if (method.node().name.matches("compare(To)?")
        && sources.stream().allMatch(MethodFlow.ParameterSource.class::isInstance)) {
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

  /** A value of an erased type may be an enum, unless one of the operands has a copied type. */
  private boolean mayBeCopied(
      MethodBody method,
      MethodFlow flow,
      AbstractInsnNode instruction,
      int depth,
      boolean hasCopiedType) {
    boolean mayBeEnum =
        !hasCopiedType
            && AbstractValue.hasProperty(
                valueFlow.getOperandValues(method, instruction, depth),
                AbstractValue.Property.IDENTITY_HASH);
    return flow.getOperandSources(instruction, depth).stream()
        .anyMatch(
            source ->
                hasCopiedType(flow, source)
                    || (!mayBeEnum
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
