package io.pinlog.engine.check;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** For each operand in a method, the instructions and parameters that can have produced it. */
final class MethodFlow {
  /** Stands for a parameter among an operand's sources. A receiver has index 0. */
  static final class ParameterSource extends LabelNode {
    final int parameterIndex;
    final Type parameterType;

    ParameterSource(int parameterIndex, Type parameterType) {
      this.parameterIndex = parameterIndex;
      this.parameterType = parameterType;
    }
  }

  /** Looks through local variables and stack copies. */
  private static final class SourceTracer extends SourceInterpreter {
    private final Map<TryCatchBlockNode, AbstractInsnNode> exceptionSources = new HashMap<>();
    private int parameterCount;

    SourceTracer() {
      super(Opcodes.ASM9);
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      return new SourceValue(type.getSize(), new ParameterSource(parameterCount++, type));
    }

    /** A caught exception appears as a new object of the handler's type. */
    @Override
    public SourceValue newExceptionValue(
        TryCatchBlockNode block, Frame<SourceValue> frame, Type type) {
      return new SourceValue(
          1,
          exceptionSources.computeIfAbsent(
              block, key -> new TypeInsnNode(Opcodes.NEW, type.getInternalName())));
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
      return value;
    }
  }

  /** Records the control flow without exception edges. */
  private final class EdgeRecorder extends Analyzer<SourceValue> {
    EdgeRecorder() {
      super(new SourceTracer());
    }

    @Override
    protected void newControlFlowEdge(int index, int successorIndex) {
      successors.computeIfAbsent(index, key -> new HashSet<>()).add(successorIndex);
    }
  }

  private final Map<Integer, Set<Integer>> successors = new HashMap<>();
  private final MethodNode method;
  private final Frame<SourceValue>[] frames;

  MethodFlow(ClassHierarchy.MethodBody body) {
    method = body.node();
    try {
      frames = new EdgeRecorder().analyze(body.owner().name, method);
    } catch (AnalyzerException e) {
      throw new PinlogException(
          ErrorCode.RELEASE_REFUSED,
          "Method %s.%s has invalid bytecode: %s"
              .formatted(body.owner().name, method.name, e.getMessage()),
          e);
    }
  }

  /** Returns whether {@code instruction} runs only in an exception handler or before a throw. */
  boolean isOnErrorPath(AbstractInsnNode instruction) {
    return !findReachableIndexes(0).contains(method.instructions.indexOf(instruction))
        || !canReturn(instruction);
  }

  /** Returns false if every path from {@code instruction} ends in a throw. */
  boolean canReturn(AbstractInsnNode instruction) {
    return containsReturn(findReachableIndexes(method.instructions.indexOf(instruction)));
  }

  /** Returns whether the method can return without executing {@code instruction}. */
  boolean canReturnWithout(AbstractInsnNode instruction) {
    return containsReturn(
        findReachableIndexes(Set.of(0), Set.of(method.instructions.indexOf(instruction))));
  }

  /** Returns whether the method can return after {@code start}, before any of {@code barriers}. */
  boolean canReturnWithout(AbstractInsnNode start, List<AbstractInsnNode> barriers) {
    return containsReturn(findIndexesAfter(start, barriers));
  }

  /**
   * Returns whether {@code end} can follow {@code start} with none of {@code barriers} between
   * them.
   *
   * @param start null for the start of the method
   */
  boolean canReachWithout(
      @Nullable AbstractInsnNode start, AbstractInsnNode end, List<AbstractInsnNode> barriers) {
    return (start == null && barriers.isEmpty())
        || findIndexesAfter(
                start, barriers.stream().filter(barrier -> !barrier.equals(end)).toList())
            .contains(method.instructions.indexOf(end));
  }

  private Set<Integer> findIndexesAfter(
      @Nullable AbstractInsnNode start, List<AbstractInsnNode> barriers) {
    return findReachableIndexes(
        start == null
            ? Set.of(0)
            : successors.getOrDefault(method.instructions.indexOf(start), Set.of()),
        barriers.stream().map(method.instructions::indexOf).collect(Collectors.toSet()));
  }

  private boolean containsReturn(Set<Integer> indexes) {
    return indexes.stream()
        .map(reachable -> method.instructions.get(reachable).getOpcode())
        .anyMatch(opcode -> opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN);
  }

  /** Returns whether {@code instruction} is a branch that decides more than whether to throw. */
  boolean hasSeveralReturningSuccessors(AbstractInsnNode instruction) {
    return successors.getOrDefault(method.instructions.indexOf(instruction), Set.of()).stream()
            .filter(successor -> canReturn(method.instructions.get(successor)))
            .count()
        > 1;
  }

  /** Returns whether {@code source} can produce several values in one call of the method. */
  boolean isInLoop(AbstractInsnNode source) {
    if (source instanceof ParameterSource) {
      return false;
    }
    int index = method.instructions.indexOf(source);
    return successors.getOrDefault(index, Set.of()).stream()
        .anyMatch(successor -> findReachableIndexes(successor).contains(index));
  }

  /** Returns whether a path leads from {@code start} to {@code end}. */
  boolean canReach(AbstractInsnNode start, AbstractInsnNode end) {
    return findReachableIndexes(method.instructions.indexOf(start))
        .contains(method.instructions.indexOf(end));
  }

  private Set<Integer> findReachableIndexes(int startIndex) {
    return findReachableIndexes(Set.of(startIndex), Set.of());
  }

  private Set<Integer> findReachableIndexes(
      Set<Integer> startIndexes, Set<Integer> excludedIndexes) {
    Set<Integer> reachable = new HashSet<>();
    Deque<Integer> pending = new ArrayDeque<>(startIndexes);
    while (!pending.isEmpty()) {
      int index = pending.remove();
      if (!excludedIndexes.contains(index) && reachable.add(index)) {
        pending.addAll(successors.getOrDefault(index, Set.of()));
      }
    }
    return reachable;
  }

  /** Returns the sources of the operand at {@code depth} below the top of the stack. */
  Set<AbstractInsnNode> getOperandSources(AbstractInsnNode instruction, int depth) {
    Frame<SourceValue> frame = frames[method.instructions.indexOf(instruction)];
    return frame == null ? Set.of() : frame.getStack(frame.getStackSize() - 1 - depth).insns;
  }

  /** Returns the sources of a call's argument. A receiver has index 0. */
  Set<AbstractInsnNode> getArgumentSources(AbstractInsnNode call, int index) {
    return getOperandSources(call, countArguments(call) - 1 - index);
  }

  /** Returns the source that stands for a parameter; none if the method has no such parameter. */
  List<AbstractInsnNode> getParameterSources(int index) {
    return frames.length == 0
        ? List.of()
        : IntStream.range(0, frames[0].getLocals())
            .boxed()
            .flatMap(local -> frames[0].getLocal(local).insns.stream())
            .filter(
                source ->
                    source instanceof ParameterSource parameter
                        && parameter.parameterIndex == index)
            .toList();
  }

  /** Returns the sources of each value that {@code instruction} uses, and does not only copy. */
  List<Set<AbstractInsnNode>> listInputSources(AbstractInsnNode instruction) {
    Frame<SourceValue> frame = frames[method.instructions.indexOf(instruction)];
    if (frame != null && instruction instanceof IincInsnNode increment) {
      return List.of(frame.getLocal(increment.var).insns);
    }
    int operandCount = countOperands(instruction);
    return IntStream.range(0, operandCount)
        .mapToObj(index -> getOperandSources(instruction, operandCount - 1 - index))
        .toList();
  }

  private static int countOperands(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    if (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE) {
      return 3;
    }
    if ((opcode >= Opcodes.IALOAD && opcode <= Opcodes.SALOAD)
        || (opcode >= Opcodes.IADD && opcode <= Opcodes.DREM)
        || (opcode >= Opcodes.ISHL && opcode <= Opcodes.LXOR)
        || (opcode >= Opcodes.LCMP && opcode <= Opcodes.DCMPG)
        || (opcode >= Opcodes.IF_ICMPEQ && opcode <= Opcodes.IF_ACMPNE)
        || opcode == Opcodes.PUTFIELD) {
      return 2;
    }
    if ((opcode >= Opcodes.INEG && opcode <= Opcodes.DNEG)
        || (opcode >= Opcodes.I2L && opcode <= Opcodes.IFLE)
        || (opcode >= Opcodes.TABLESWITCH && opcode <= Opcodes.ARETURN)
        || (opcode >= Opcodes.PUTSTATIC && opcode <= Opcodes.GETFIELD)
        || opcode >= Opcodes.NEWARRAY) {
      return 1;
    }
    return countArguments(instruction);
  }

  /** Returns the number of a call's arguments, including a receiver. */
  static int countArguments(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return Type.getArgumentCount(call.desc) + (call.getOpcode() == Opcodes.INVOKESTATIC ? 0 : 1);
    }
    return instruction instanceof InvokeDynamicInsnNode call ? Type.getArgumentCount(call.desc) : 0;
  }

  /** Returns the static type of the value that {@code source} produces, or void if unknown. */
  Type getSourceType(AbstractInsnNode source) {
    if (source instanceof ParameterSource parameter) {
      return parameter.parameterType;
    } else if (source instanceof MethodInsnNode call) {
      return Type.getReturnType(call.desc);
    } else if (source instanceof FieldInsnNode access) {
      return Type.getType(access.desc);
    } else if (source.getOpcode() == Opcodes.AALOAD) {
      return getOperandSources(source, 1).stream()
          .filter(array -> array.getOpcode() != Opcodes.AALOAD)
          .map(this::getSourceType)
          .filter(array -> array.getSort() == Type.ARRAY)
          .map(array -> Type.getType(array.getDescriptor().substring(1)))
          .findAny()
          .orElse(Type.VOID_TYPE);
    } else if (source.getOpcode() == Opcodes.NEWARRAY || source.getOpcode() == Opcodes.ANEWARRAY) {
      return Type.getType(Object[].class);
    }
    return source instanceof TypeInsnNode type && source.getOpcode() != Opcodes.INSTANCEOF
        ? Type.getObjectType(type.desc)
        : Type.VOID_TYPE;
  }
}
