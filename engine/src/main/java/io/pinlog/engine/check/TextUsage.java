package io.pinlog.engine.check;

import static java.util.Objects.requireNonNull;

import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Follows one text through the release's own methods, to decide whether a step can store it. */
final class TextUsage {
  private static final Pattern DIAGNOSTIC_CALL =
      Pattern.compile("io/pinlog/sdk/Context\\.(log|rejectSignal)");
  private static final Pattern STORING_CALL =
      Pattern.compile("io/pinlog/sdk/|java/util/\\w*(List|Set|Map|Deque|Queue)\\.(add|put|set)");
  private static final String BUILDER_CLASS = "java/lang/StringBuilder";

  private enum Use {
    DIAGNOSTIC,
    STORED,
    RETURNED
  }

  /** An instruction or a parameter that produces the text, or a value that contains it. */
  private record Source(MethodBody method, Object instructionOrParameterIndex) {
    boolean matchesAny(Set<AbstractInsnNode> operandSources) {
      return operandSources.stream().anyMatch(source -> equals(createSource(method, source)));
    }
  }

  private final ClassHierarchy hierarchy;
  private final Reachability reachability;
  private final Map<MethodBody, MethodFlow> flows;
  private final Map<Source, Set<Use>> usesBySource = new HashMap<>();

  TextUsage(
      ClassHierarchy hierarchy, Reachability reachability, Map<MethodBody, MethodFlow> flows) {
    this.hierarchy = hierarchy;
    this.reachability = reachability;
    this.flows = flows;
  }

  /** Returns whether the result of {@code conversion} is logged or thrown, and is not stored. */
  boolean isDiagnosticOnly(MethodBody method, AbstractInsnNode conversion) {
    return findUsesWithCallers(method, conversion, new HashSet<>()).equals(Set.of(Use.DIAGNOSTIC));
  }

  private Set<Use> findUsesWithCallers(
      MethodBody method, AbstractInsnNode instruction, Set<MethodBody> visited) {
    Set<Use> uses = EnumSet.copyOf(findUses(createSource(method, instruction)));
    if (!uses.remove(Use.RETURNED) || !visited.add(method)) {
      return uses;
    }
    boolean hasCaller = false;
    for (MethodBody caller : flows.keySet()) {
      for (AbstractInsnNode candidate : caller.node().instructions) {
        if (isCallOrLambda(candidate, method)) {
          hasCaller = true;
          uses.addAll(findUsesWithCallers(caller, candidate, visited));
        }
      }
    }
    if (!hasCaller) {
      // Every toString is reachable, even if only a log message or a debugger calls it.
      uses.add(method.node().name.equals("toString") ? Use.DIAGNOSTIC : Use.STORED);
    }
    return uses;
  }

  /** A lambda counts as a value that contains its results. */
  private boolean isCallOrLambda(AbstractInsnNode instruction, MethodBody method) {
    if (instruction instanceof MethodInsnNode call) {
      return call.name.equals(method.node().name) && listCallees(call).contains(method);
    }
    return instruction instanceof InvokeDynamicInsnNode creation
        && creation.bsmArgs.length > 2
        && creation.bsmArgs[1] instanceof Handle body
        && method.equals(hierarchy.resolveMethod(body.getOwner(), body.getName(), body.getDesc()));
  }

  private Set<Use> findUses(Source source) {
    Set<Use> uses = EnumSet.noneOf(Use.class);
    Set<Use> knownUses = usesBySource.putIfAbsent(source, uses);
    if (knownUses != null) {
      return knownUses;
    }
    MethodBody method = source.method();
    MethodFlow flow = requireNonNull(flows.get(method));
    if (source.instructionOrParameterIndex() instanceof MethodInsnNode call
        && call.owner.equals(BUILDER_CLASS)
        && call.name.equals("append")) {
      uses.addAll(findUsesOfAll(method, flow.getArgumentSources(call, 0)));
    }
    for (AbstractInsnNode consumer : method.node().instructions) {
      int opcode = consumer.getOpcode();
      int operandCount =
          switch (opcode) {
            case Opcodes.ARETURN, Opcodes.PUTFIELD, Opcodes.AASTORE, Opcodes.CHECKCAST -> 1;
            default -> MethodFlow.countArguments(consumer);
          };
      for (int depth = 0; depth < operandCount; depth++) {
        if (source.matchesAny(flow.getOperandSources(consumer, depth))) {
          uses.addAll(classifyUse(method, flow, consumer, operandCount - 1 - depth));
        }
      }
    }
    return uses;
  }

  private Set<Use> classifyUse(
      MethodBody method, MethodFlow flow, AbstractInsnNode consumer, int argumentIndex) {
    if (!flow.canReturn(consumer)) {
      return Set.of(Use.DIAGNOSTIC);
    } else if (consumer instanceof MethodInsnNode call) {
      return classifyCall(method, call, argumentIndex);
    } else if (consumer instanceof InvokeDynamicInsnNode call
        && !call.name.startsWith("makeConcat")) {
      return Set.of();
    }
    return switch (consumer.getOpcode()) {
      case Opcodes.ARETURN -> Set.of(Use.RETURNED);
      case Opcodes.PUTFIELD -> Set.of(Use.STORED);
      case Opcodes.AASTORE -> findUsesOfAll(method, flow.getOperandSources(consumer, 2));
      default -> findUses(createSource(method, consumer));
    };
  }

  private Set<Use> classifyCall(MethodBody method, MethodInsnNode call, int argumentIndex) {
    String member = call.owner + "." + call.name;
    if (DIAGNOSTIC_CALL.matcher(member).lookingAt()) {
      return Set.of(Use.DIAGNOSTIC);
    } else if (STORING_CALL.matcher(member).lookingAt()) {
      return Set.of(Use.STORED);
    }
    Set<Use> uses = EnumSet.noneOf(Use.class);
    List<MethodBody> callees = listCallees(call);
    callees.forEach(callee -> uses.addAll(findUses(new Source(callee, argumentIndex))));
    if (uses.remove(Use.RETURNED)
        || (callees.isEmpty() && Type.getReturnType(call.desc).getSort() >= Type.ARRAY)) {
      uses.addAll(findUses(createSource(method, call)));
    }
    return uses;
  }

  private Set<Use> findUsesOfAll(MethodBody method, Set<AbstractInsnNode> sources) {
    Set<Use> uses = EnumSet.noneOf(Use.class);
    sources.forEach(source -> uses.addAll(findUses(createSource(method, source))));
    return uses;
  }

  private List<MethodBody> listCallees(MethodInsnNode call) {
    boolean isVirtual =
        call.getOpcode() == Opcodes.INVOKEVIRTUAL || call.getOpcode() == Opcodes.INVOKEINTERFACE;
    if (hierarchy.findClass(call.owner) == null) {
      return List.of();
    }
    return (isVirtual ? reachability.getInstantiatedSubtypes(call.owner) : Set.of(call.owner))
        .stream()
            .flatMap(
                owner -> Stream.ofNullable(hierarchy.resolveMethod(owner, call.name, call.desc)))
            .filter(
                callee ->
                    flows.containsKey(callee) && !hierarchy.isLibraryClass(callee.owner().name))
            .toList();
  }

  private static Source createSource(MethodBody method, AbstractInsnNode instruction) {
    return instruction instanceof MethodFlow.ParameterSource parameter
        ? new Source(method, parameter.parameterIndex)
        : new Source(method, instruction);
  }
}
