package io.pinlog.engine.check;

import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds uses of non-final static fields, and changes to objects that static fields hold. */
final class StaticMutationAnalysis {
  private static final Pattern JDK_MUTATOR =
      Pattern.compile(
          String.join(
              "|",
              "java/util/(concurrent/)?\\w*(Collection|List|Set|Map|Queue|Deque|Vector|Stack|Hashtable|Properties)\\.(add|put|remove|retain|clear|set|compute|merge|replace|offer|poll|push|pop|sort|flip)",
              "java/util/concurrent/atomic/\\w+\\.(set|lazySet|\\w*And[A-Z]|add|increment|decrement|accumulate|reset|sumThenReset)",
              "java/util/(Random|SplittableRandom|random/RandomGenerator)\\.(next|ints|longs|doubles|setSeed|split)",
              "java/util/(Collections|Arrays)\\.(sort|fill|reverse|shuffle|swap|rotate|addAll|setAll)\\(",
              "java/lang/StringBu(ilder|ffer)\\.(append|insert|delete|replace|reverse|set)"));

  private final ClassHierarchy hierarchy;
  private final Set<FieldNode> emptyArrayFields = new HashSet<>();
  private final Map<MethodBody, Set<AbstractInsnNode>> returnedRoots = new HashMap<>();
  private final Map<MethodBody, Set<Integer>> mutatedParameters = new HashMap<>();

  StaticMutationAnalysis(ClassHierarchy hierarchy, Map<MethodBody, MethodFlow> flows) {
    this.hierarchy = hierarchy;
    flows.forEach(this::recordEmptyArrays);
    boolean changed;
    do {
      changed = false;
      for (Map.Entry<MethodBody, MethodFlow> entry : flows.entrySet()) {
        changed |= recordReturnedRoots(entry.getKey(), entry.getValue());
        changed |= recordMutatedParameters(entry.getKey(), entry.getValue());
      }
    } while (changed);
  }

  /** Returns the access to the static field that {@code instruction} uses as mutable state. */
  Optional<FieldInsnNode> findMutableStatic(MethodFlow flow, AbstractInsnNode instruction) {
    if (instruction instanceof FieldInsnNode access
        && isDeclaredStatic(access, Opcodes.ACC_FINAL)) {
      return Optional.of(access);
    }
    return findMutatedRoots(flow, instruction).stream()
        .filter(FieldInsnNode.class::isInstance)
        .map(FieldInsnNode.class::cast)
        .filter(access -> isDeclaredStatic(access, 0))
        .filter(access -> !emptyArrayFields.contains(hierarchy.resolveField(access)))
        .findFirst();
  }

  /** Compilers keep lazily built switch tables in synthetic fields, which do not count. */
  private boolean isDeclaredStatic(FieldInsnNode access, int excludedFlags) {
    FieldNode field = hierarchy.resolveField(access);
    return field != null
        && (field.access & (Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC | excludedFlags))
            == Opcodes.ACC_STATIC;
  }

  private void recordEmptyArrays(MethodBody method, MethodFlow flow) {
    for (AbstractInsnNode instruction : method.node().instructions) {
      if (instruction instanceof FieldInsnNode store
          && store.getOpcode() == Opcodes.PUTSTATIC
          && flow.getOperandSources(store, 0).stream()
              .allMatch(source -> createsEmptyArray(flow, source))) {
        Optional.ofNullable(hierarchy.resolveField(store)).ifPresent(emptyArrayFields::add);
      }
    }
  }

  private static boolean createsEmptyArray(MethodFlow flow, AbstractInsnNode instruction) {
    return (instruction.getOpcode() == Opcodes.NEWARRAY
            || instruction.getOpcode() == Opcodes.ANEWARRAY)
        && flow.getOperandSources(instruction, 0).stream()
            .allMatch(length -> length.getOpcode() == Opcodes.ICONST_0);
  }

  private boolean recordMutatedParameters(MethodBody method, MethodFlow flow) {
    boolean changed = false;
    for (AbstractInsnNode instruction : method.node().instructions) {
      for (AbstractInsnNode root : findMutatedRoots(flow, instruction)) {
        if (root instanceof MethodFlow.ParameterSource parameter) {
          changed |=
              mutatedParameters
                  .computeIfAbsent(method, key -> new HashSet<>())
                  .add(parameter.parameterIndex);
        }
      }
    }
    return changed;
  }

  /** Returns the sources of the objects that an instruction changes, and of their containers. */
  private Set<AbstractInsnNode> findMutatedRoots(MethodFlow flow, AbstractInsnNode instruction) {
    return findRoots(flow, findMutatedOperands(flow, instruction));
  }

  private Set<AbstractInsnNode> findRoots(MethodFlow flow, Collection<AbstractInsnNode> sources) {
    Deque<AbstractInsnNode> pending = new ArrayDeque<>(sources);
    Set<AbstractInsnNode> roots = new LinkedHashSet<>();
    while (!pending.isEmpty()) {
      AbstractInsnNode source = pending.remove();
      if (roots.add(source)) {
        switch (source.getOpcode()) {
          case Opcodes.GETFIELD, Opcodes.CHECKCAST ->
              pending.addAll(flow.getOperandSources(source, 0));
          case Opcodes.AALOAD -> pending.addAll(flow.getOperandSources(source, 1));
          default -> pending.addAll(findReturnedSources(flow, source));
        }
      }
    }
    return roots;
  }

  /**
   * Returns the arguments and static fields of which a call, such as an accessor, returns a part.
   */
  private List<AbstractInsnNode> findReturnedSources(MethodFlow flow, AbstractInsnNode source) {
    List<AbstractInsnNode> sources = new ArrayList<>();
    if (source instanceof MethodInsnNode call) {
      MethodBody callee = hierarchy.resolveMethod(call.owner, call.name, call.desc);
      for (AbstractInsnNode root : returnedRoots.getOrDefault(callee, Set.of())) {
        sources.addAll(
            root instanceof MethodFlow.ParameterSource parameter
                ? flow.getArgumentSources(call, parameter.parameterIndex)
                : Set.of(root));
      }
    }
    return sources;
  }

  private boolean recordReturnedRoots(MethodBody method, MethodFlow flow) {
    if (hierarchy.isLibraryClass(method.owner().name)) {
      return false;
    }
    boolean changed = false;
    for (AbstractInsnNode instruction : method.node().instructions) {
      if (instruction.getOpcode() == Opcodes.ARETURN) {
        for (AbstractInsnNode root : findRoots(flow, flow.getOperandSources(instruction, 0))) {
          if (root instanceof MethodFlow.ParameterSource || root.getOpcode() == Opcodes.GETSTATIC) {
            changed |=
                returnedRoots.computeIfAbsent(method, key -> new LinkedHashSet<>()).add(root);
          }
        }
      }
    }
    return changed;
  }

  private Collection<AbstractInsnNode> findMutatedOperands(
      MethodFlow flow, AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    if (opcode == Opcodes.PUTFIELD) {
      return flow.getOperandSources(instruction, 1);
    } else if (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE) {
      return flow.getOperandSources(instruction, 2);
    } else if (instruction instanceof MethodInsnNode call) {
      MethodBody callee = hierarchy.resolveMethod(call.owner, call.name, call.desc);
      if (callee != null) {
        return mutatedParameters.getOrDefault(callee, Set.of()).stream()
            .flatMap(index -> flow.getArgumentSources(call, index).stream())
            .toList();
      } else if (JDK_MUTATOR.matcher(ForbiddenMembers.listReferences(call).get(0)).lookingAt()) {
        return flow.getArgumentSources(call, 0);
      }
    }
    return List.of();
  }
}
