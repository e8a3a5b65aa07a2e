package io.pinlog.engine.check;

import static java.util.Objects.requireNonNull;

import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Finds code that observes the order of a collection whose order differs between JVM runs.
 *
 * <p>{@code Set.of(a, b).contains(x)} is deterministic and common, so creating such a collection is
 * allowed. Each creation site is instead followed through fields, parameters, results, views and
 * streams, to a fixed point. Collections stored inside other collections are not followed.
 */
final class IterationOrderAnalysis {
  private static final Pattern SALTED_FACTORY =
      Pattern.compile(
          String.join(
              "|",
              "java/util/Set\\.of\\((\\[|(Ljava/lang/Object;){2})",
              "java/util/Map\\.of\\((Ljava/lang/Object;){4}",
              "java/util/(Set|Map)\\.(copyOf|ofEntries)",
              "java/util/stream/Collectors\\.toUnmodifiable(Set|Map)"));
  private static final Pattern HASH_COLLECTOR =
      Pattern.compile("java/util/stream/Collectors\\.(groupingBy|toMap)\\((?!.*Supplier;)");
  private static final Set<String> HASH_TABLES =
      Set.of(
          "java/util/HashMap",
          "java/util/HashSet",
          "java/util/Hashtable",
          "java/util/concurrent/ConcurrentHashMap");
  private static final Pattern INSERTION = Pattern.compile("add|put|putIfAbsent|merge|compute\\w*");
  private static final Pattern ORDER_PRESERVING =
      Pattern.compile(
          "keySet|values|entrySet|stream|unmodifiable\\w+|requireNonNull|filter|map\\w*|flatMap\\w*|distinct|boxed");
  private static final Pattern OBSERVING_RECEIVER =
      Pattern.compile(
          "iterator|spliterator|forEach\\w*|toArray|toString|toList|find(First|Any)|limit|skip|(take|drop)While");
  private static final Pattern OBSERVING_LAST_ARGUMENT =
      Pattern.compile(
          String.join(
              "|",
              "java/util/(\\w*List|\\w*Deque|LinkedHash\\w+)\\.(<init>|addAll|putAll|copyOf)\\(",
              "java/lang/(String\\.(join|valueOf)|StringBuilder\\.append)\\("));
  private static final Pattern ORDERED_COLLECTOR =
      Pattern.compile("toList|toUnmodifiableList|joining");

  private record Parameter(MethodBody method, int index) {}

  private final ClassHierarchy hierarchy;
  private final Map<MethodBody, MethodFlow> flows;

  /**
   * Creation sites by holder: an instruction's result, a field, a parameter or a method's result.
   */
  private final Map<Object, Set<AbstractInsnNode>> sitesByHolder = new HashMap<>();

  private final Set<AbstractInsnNode> unorderedSites = new HashSet<>();
  private boolean changed;

  IterationOrderAnalysis(ClassHierarchy hierarchy, Map<MethodBody, MethodFlow> flows) {
    this.hierarchy = hierarchy;
    this.flows = flows;
    do {
      changed = false;
      flows
          .keySet()
          .forEach(
              method ->
                  method
                      .node()
                      .instructions
                      .forEach(instruction -> propagateSites(method, instruction)));
    } while (changed);
  }

  boolean observesOrder(MethodBody method, AbstractInsnNode instruction) {
    int argumentCount = MethodFlow.countArguments(instruction);
    if (instruction instanceof InvokeDynamicInsnNode call) {
      return call.name.startsWith("makeConcat")
          && IntStream.range(0, argumentCount).anyMatch(index -> isUnordered(method, call, index));
    }
    if (!(instruction instanceof MethodInsnNode call)
        || argumentCount == 0
        || !call.owner.startsWith("java/")) {
      return false;
    }
    if (OBSERVING_LAST_ARGUMENT.matcher(formatMember(call)).lookingAt()) {
      return isUnordered(method, call, argumentCount - 1);
    }
    boolean collectsInOrder =
        call.name.equals("collect")
            && getFlow(method).getOperandSources(call, 0).stream()
                .anyMatch(
                    source ->
                        source instanceof MethodInsnNode collector
                            && ORDERED_COLLECTOR.matcher(collector.name).matches());
    return (collectsInOrder || OBSERVING_RECEIVER.matcher(call.name).matches())
        && isUnordered(method, call, 0);
  }

  private void propagateSites(MethodBody method, AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    if (instruction instanceof MethodInsnNode call) {
      MethodBody callee = hierarchy.resolveMethod(call.owner, call.name, call.desc);
      if (callee != null) {
        passArguments(method, call, callee);
        addSites(call, getSites(callee));
      } else if (call.owner.startsWith("java/util/")) {
        propagateThroughJdk(method, call);
      }
    } else if (instruction instanceof InvokeDynamicInsnNode call
        && call.bsmArgs.length > 1
        && call.bsmArgs[1] instanceof Handle body) {
      MethodBody lambda = hierarchy.resolveMethod(body.getOwner(), body.getName(), body.getDesc());
      if (lambda != null) {
        passArguments(method, call, lambda);
      }
    } else if (instruction instanceof FieldInsnNode access) {
      FieldNode field = hierarchy.resolveField(access);
      if (field != null && (opcode == Opcodes.GETFIELD || opcode == Opcodes.GETSTATIC)) {
        addSites(access, getSites(field));
      } else if (field != null) {
        addSites(field, getTopOperandSites(method, access));
      }
    } else if (opcode == Opcodes.ARETURN) {
      addSites(method, getTopOperandSites(method, instruction));
    } else if (opcode == Opcodes.CHECKCAST) {
      addSites(instruction, getTopOperandSites(method, instruction));
    } else if (instruction instanceof TypeInsnNode type && opcode == Opcodes.NEW) {
      boolean identityTable = type.desc.equals("java/util/IdentityHashMap");
      if (identityTable || HASH_TABLES.contains(type.desc)) {
        addCreationSite(type, identityTable);
      }
    }
  }

  private void propagateThroughJdk(MethodBody method, MethodInsnNode call) {
    int argumentCount = MethodFlow.countArguments(call);
    MethodFlow flow = getFlow(method);
    if (SALTED_FACTORY.matcher(formatMember(call)).lookingAt()) {
      addCreationSite(call, true);
    } else if (HASH_COLLECTOR.matcher(formatMember(call)).lookingAt()) {
      addCreationSite(
          call, flow.getArgumentSources(call, 0).stream().anyMatch(this::isIdentityKeyFunction));
    } else if (call.name.equals("collect")) {
      addSites(call, getTopOperandSites(method, call));
    } else if (argumentCount > 0 && ORDER_PRESERVING.matcher(call.name).matches()) {
      addSites(call, getArgumentSites(method, call, 0));
    } else if (argumentCount > 1
        && INSERTION.matcher(call.name).matches()
        && flow.getArgumentSources(call, 1).stream()
            .map(flow::getSourceType)
            .anyMatch(hierarchy::hasIdentityHash)) {
      unorderedSites.addAll(getArgumentSites(method, call, 0));
    }
  }

  private boolean isIdentityKeyFunction(AbstractInsnNode source) {
    return source instanceof InvokeDynamicInsnNode lambda
        && lambda.bsmArgs.length > 2
        && lambda.bsmArgs[2] instanceof Type signature
        && signature.getSort() == Type.METHOD
        && hierarchy.hasIdentityHash(signature.getReturnType());
  }

  private void passArguments(MethodBody caller, AbstractInsnNode call, MethodBody callee) {
    for (int index = 0; index < MethodFlow.countArguments(call); index++) {
      addSites(new Parameter(callee, index), getArgumentSites(caller, call, index));
    }
  }

  private boolean isUnordered(MethodBody method, AbstractInsnNode call, int index) {
    return !Collections.disjoint(unorderedSites, getArgumentSites(method, call, index));
  }

  private Set<AbstractInsnNode> getArgumentSites(
      MethodBody method, AbstractInsnNode call, int index) {
    return collectSites(method, getFlow(method).getArgumentSources(call, index));
  }

  private Set<AbstractInsnNode> getTopOperandSites(
      MethodBody method, AbstractInsnNode instruction) {
    return collectSites(method, getFlow(method).getOperandSources(instruction, 0));
  }

  private Set<AbstractInsnNode> collectSites(MethodBody method, Set<AbstractInsnNode> sources) {
    Set<AbstractInsnNode> sites = new HashSet<>();
    for (AbstractInsnNode source : sources) {
      sites.addAll(
          getSites(
              source instanceof MethodFlow.ParameterSource parameter
                  ? new Parameter(method, parameter.parameterIndex)
                  : source));
    }
    return sites;
  }

  private void addCreationSite(AbstractInsnNode site, boolean unordered) {
    addSites(site, Set.of(site));
    if (unordered) {
      unorderedSites.add(site);
    }
  }

  private void addSites(Object holder, Set<AbstractInsnNode> sites) {
    if (!sites.isEmpty()) {
      changed |= sitesByHolder.computeIfAbsent(holder, key -> new HashSet<>()).addAll(sites);
    }
  }

  private Set<AbstractInsnNode> getSites(Object holder) {
    return sitesByHolder.getOrDefault(holder, Set.of());
  }

  private MethodFlow getFlow(MethodBody method) {
    return requireNonNull(flows.get(method));
  }

  private static String formatMember(MethodInsnNode call) {
    return ForbiddenMembers.listReferences(call).get(0);
  }
}
