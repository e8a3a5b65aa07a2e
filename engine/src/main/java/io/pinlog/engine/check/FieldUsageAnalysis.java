package io.pinlog.engine.check;

import com.google.common.base.Splitter;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.engine.FieldUsage;
import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Follows one field from the parameter of a migration through its bytecode. A value's depth is the
 * number of the path's names that were read to get it. At the full depth it derives from the field,
 * and below that it may contain the field.
 */
final class FieldUsageAnalysis {
  /** Immutable classes, whose methods change no argument other than an array. */
  private static final Pattern PURE_OWNER =
      Pattern.compile(
          "java/(lang/(String|Character|Integer|Long|Math)|(math|time)/.*|util/(Objects|UUID|Currency|regex/Pattern))");

  private record Parameter(MethodBody method, int index, int depth) {}

  private record Result(AbstractInsnNode instruction, int depth) {}

  private final ClassHierarchy hierarchy;
  private final List<String> names;
  private final Map<MethodBody, MethodFlow> flows = new HashMap<>();
  private final Map<Parameter, Set<Integer>> returnedDepths = new HashMap<>();
  private final Set<Parameter> activeParameters = new HashSet<>();
  private boolean isRead;
  private boolean isTested;

  /**
   * Whether a path stores the value under its name or leaves it in place. Otherwise a test may only
   * validate.
   */
  private boolean isKept;

  /** Whether a value went where the analysis cannot follow it. */
  private boolean hasEscaped;

  FieldUsageAnalysis(ClassHierarchy hierarchy, String path) {
    this.hierarchy = hierarchy;
    names = path.equals(FieldChanges.ROOT_PATH) ? List.of() : Splitter.on('.').splitToList(path);
  }

  FieldUsage analyzeMigration(Method migration) {
    Set<Integer> depths;
    try {
      depths =
          traceParameter(
              hierarchy.resolveMethod(
                  Type.getInternalName(migration.getDeclaringClass()),
                  migration.getName(),
                  Type.getMethodDescriptor(migration)),
              0,
              0);
    } catch (PinlogException e) {
      // A class file cannot be parsed, which leaves the decision to the probes.
      return FieldUsage.UNKNOWN;
    }
    // A state that is changed in place keeps the field at its path, where the caller compares it.
    if (!hasEscaped && (depths.isEmpty() || (isRead && depths.equals(Set.of(0))))) {
      return FieldUsage.UNUSED;
    }
    return isTested && (isKept || depths.contains(names.size()))
        ? FieldUsage.TESTED
        : FieldUsage.UNKNOWN;
  }

  /** Returns the depths of the method's results, given a value of {@code depth} as a parameter. */
  private Set<Integer> traceParameter(@Nullable MethodBody method, int index, int depth) {
    if (method == null) {
      return recordEscape();
    }
    Parameter parameter = new Parameter(method, index, depth);
    Set<Integer> knownDepths = returnedDepths.get(parameter);
    if (knownDepths != null) {
      return knownDepths;
    }
    if (!activeParameters.add(parameter)) {
      return recordEscape();
    }
    MethodFlow flow = flows.computeIfAbsent(method, MethodFlow::new);
    Set<Integer> depths = new HashSet<>();
    for (AbstractInsnNode source : flow.getParameterSources(index)) {
      traceResult(method, flow, new Result(source, depth), new HashSet<>(), depths);
    }
    // A caught exception can turn a validation into a result.
    hasEscaped |= !method.node().tryCatchBlocks.isEmpty();
    activeParameters.remove(parameter);
    returnedDepths.put(parameter, depths);
    return depths;
  }

  private void traceResult(
      MethodBody method, MethodFlow flow, Result value, Set<Result> visited, Set<Integer> depths) {
    if (!visited.add(value)) {
      return;
    }
    isRead |= value.depth() == names.size() && value.depth() > 0;
    for (AbstractInsnNode consumer : method.node().instructions) {
      List<Set<AbstractInsnNode>> inputs = flow.listInputSources(consumer);
      for (int index = 0; index < inputs.size(); index++) {
        if (!inputs.get(index).contains(value.instruction()) || !flow.canReturn(consumer)) {
          continue;
        }
        if (consumer.getOpcode() >= Opcodes.IRETURN && consumer.getOpcode() <= Opcodes.ARETURN) {
          depths.add(value.depth());
          continue;
        }
        for (int depth : traceInput(flow, consumer, index, value.depth())) {
          traceResult(method, flow, new Result(consumer, depth), visited, depths);
          if (consumer instanceof MethodInsnNode call && call.name.equals("<init>")) {
            for (AbstractInsnNode creation : inputs.get(0)) {
              traceResult(method, flow, new Result(creation, depth), visited, depths);
            }
          }
        }
      }
    }
  }

  /** Returns the depths of the result of {@code consumer}, whose input {@code index} is traced. */
  private Set<Integer> traceInput(
      MethodFlow flow, AbstractInsnNode consumer, int index, int depth) {
    int opcode = consumer.getOpcode();
    if (consumer instanceof MethodInsnNode call) {
      return hierarchy.findClass(call.owner) == null
          ? traceExternalCall(flow, call, index, depth)
          : traceInternalCall(call, index, depth);
    }
    Handle lambda = findLambdaBody(consumer);
    if (lambda != null) {
      return traceLambda(lambda, index, depth);
    }
    if (consumer instanceof FieldInsnNode access) {
      if (opcode == Opcodes.GETFIELD) {
        return traceField(access.name, depth);
      }
      if (opcode == Opcodes.PUTFIELD && index == 0) {
        isKept |=
            depth < names.size()
                && access.name.equals(names.get(names.size() - 1))
                && flow.canReturnWithout(access);
        return Set.of();
      }
      // A store elsewhere may only report a validation error.
      isKept |= depth == names.size() && (depth == 0 || access.name.equals(names.get(depth - 1)));
      return recordEscape();
    }
    if (flow.hasSeveralReturningSuccessors(consumer)) {
      isTested |= depth == names.size();
      return recordEscape();
    }
    return opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE ? recordEscape() : Set.of(depth);
  }

  private Set<Integer> traceField(String name, int depth) {
    if (depth == names.size()) {
      return Set.of(depth);
    }
    if (names.get(depth).equals(name)) {
      return Set.of(depth + 1);
    }
    if (depth + 1 < names.size() && names.get(depth + 1).equals(name)) {
      // A cast takes the place of a variant's name, which is normally the name of its class.
      return names.get(depth).matches("\\p{Lu}.*") ? Set.of(depth + 2) : recordEscape();
    }
    return Set.of();
  }

  private Set<Integer> traceInternalCall(MethodInsnNode call, int index, int depth) {
    boolean hadEscaped = hasEscaped;
    boolean wasKept = isKept;
    MethodBody target = hierarchy.resolveMethod(call.owner, call.name, call.desc);
    hasEscaped |=
        call.getOpcode() != Opcodes.INVOKESPECIAL && canRunOverride(call.owner, target, index);
    Set<Integer> depths = traceParameter(target, index, depth);
    if (call.getOpcode() != Opcodes.INVOKESTATIC
        || !Stream.of(Type.getArgumentTypes(call.desc)).allMatch(FieldUsageAnalysis::isImmutable)) {
      return depths;
    }
    // Logic changes no static field, so such a method has no effect other than its result.
    hasEscaped = hadEscaped;
    isKept = wasKept;
    return Set.of(depth);
  }

  /**
   * Returns whether a call of {@code target} on {@code owner} can run another method. A traced
   * receiver ({@code index} 0) was decoded, so it has its declared class unless that is sealed.
   */
  private boolean canRunOverride(String owner, @Nullable MethodBody target, int index) {
    ClassNode type = hierarchy.findClass(owner);
    return type != null
        && target != null
        && (type.access & Opcodes.ACC_FINAL) == 0
        && (target.node().access & (Opcodes.ACC_STATIC | Opcodes.ACC_PRIVATE | Opcodes.ACC_FINAL))
            == 0
        && (index > 0
            || type.permittedSubclasses != null
            || (type.access & Opcodes.ACC_ABSTRACT) != 0);
  }

  private static boolean isImmutable(Type type) {
    return type.getSort() < Type.ARRAY || PURE_OWNER.matcher(type.getInternalName()).matches();
  }

  private Set<Integer> traceExternalCall(
      MethodFlow flow, MethodInsnNode call, int index, int depth) {
    if (index == 0 && depth < names.size() && call.name.matches("get|(get|find)Field")) {
      Set<AbstractInsnNode> keys = flow.getOperandSources(call, 0);
      if (keys.size() == 1 && keys.iterator().next() instanceof LdcInsnNode key) {
        if (key.cst.equals(names.get(depth))) {
          return Set.of(depth + 1);
        }
        // Below the root it may be the key of a map, which paths omit.
        if (depth == 0 && call.name.endsWith("Field")) {
          return Set.of();
        }
      }
    }
    Set<Integer> depths = new HashSet<>(Set.of(depth));
    traceCallbacks(flow, call, depth, depths, new HashSet<>());
    isTested |= depth == names.size() && call.desc.contains("Ljava/util/function/Predicate;");
    hasEscaped |=
        MethodFlow.countArguments(call) > 1
            && (!PURE_OWNER.matcher(call.owner).matches() || call.desc.matches(".*\\[.*\\).*"));
    return depths;
  }

  /** Passes a value to the lambdas among the arguments of {@code call}, or of its collectors. */
  private void traceCallbacks(
      MethodFlow flow,
      AbstractInsnNode call,
      int depth,
      Set<Integer> depths,
      Set<AbstractInsnNode> visited) {
    for (Set<AbstractInsnNode> sources : flow.listInputSources(call)) {
      for (AbstractInsnNode source : sources) {
        Handle lambda = findLambdaBody(source);
        if (lambda != null) {
          int captureCount = MethodFlow.countArguments(source);
          depths.addAll(traceLambda(lambda, captureCount, depth));
          depths.addAll(traceLambda(lambda, captureCount + 1, depth));
        } else if (source instanceof MethodInsnNode factory
            && factory.owner.equals("java/util/stream/Collectors")
            && visited.add(factory)) {
          traceCallbacks(flow, factory, depth, depths, visited);
        }
      }
    }
  }

  private Set<Integer> traceLambda(Handle body, int index, int depth) {
    MethodBody target = hierarchy.resolveMethod(body.getOwner(), body.getName(), body.getDesc());
    if (body.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
      return traceParameter(target, index + 1, depth);
    }
    hasEscaped |= canRunOverride(body.getOwner(), target, index);
    return traceParameter(target, index, depth);
  }

  private static @Nullable Handle findLambdaBody(AbstractInsnNode instruction) {
    return instruction instanceof InvokeDynamicInsnNode creation
            && creation.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")
        ? (Handle) creation.bsmArgs[1]
        : null;
  }

  private Set<Integer> recordEscape() {
    hasEscaped = true;
    return Set.of();
  }
}
