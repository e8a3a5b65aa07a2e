package io.pinlog.engine.check;

import static java.util.Objects.requireNonNull;

import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds uses of non-final static fields, and changes to objects that static fields hold. It follows
 * such an object through fields and containers only along the control flow of one step, because the
 * engine copies the state between steps.
 */
final class StaticMutationAnalysis {
  private static final Pattern JDK_MUTATOR =
      Pattern.compile(
          String.join(
              "|",
              "java/util/(concurrent/)?\\w*(Collection|List|Set|Map|Queue|Deque|Vector|Stack|Hashtable|Properties|Iterator|Map\\$Entry)\\.(add|put|remove|retain|clear|set|compute|merge|replace|offer|poll|push|pop|sort|flip)",
              "java/util/concurrent/atomic/\\w+\\.(set|lazySet|\\w*And[A-Z]|add|increment|decrement|accumulate|reset|sumThenReset)",
              "java/util/(Random|SplittableRandom|random/RandomGenerator)\\.(next|ints|longs|doubles|setSeed|split)",
              "java/util/(Collections|Arrays)\\.(sort|fill|reverse|shuffle|swap|rotate|addAll|setAll)\\(",
              "java/lang/StringBu(ilder|ffer)\\.(append|insert|delete|replace|reverse|set)"));

  private static final Pattern CONTAINER_CLASS =
      Pattern.compile(
          "java/lang/Iterable|java/util/(concurrent/|stream/)?\\w*(Collections?|List|Set|Map|Queue|Deque|Vector|Stack|Hashtable|Iterator|Map\\$Entry|Optional|Stream|Objects|Arrays)");

  /** A container calls such an argument, and does not store it as an element. */
  private static final Pattern FUNCTION_DESCRIPTOR =
      Pattern.compile("Ljava/util/(Comparator|function/\\w+);");

  /** What a method of a JDK container does with the objects that it receives. */
  private enum Operation {
    RETRIEVAL("get(First|Last|Value)?|next|previous|peek(First|Last)|orElseThrow"),
    RETRIEVAL_WITH_DEFAULT("getOrDefault|orElse(Get)?"),
    VIEW(
        "values|\\w*[kK]eySet|entrySet|\\w*[iI]terator|reversed|(sub|head|tail|descending)(List|Set|Map)|synchronized\\w+|requireNonNull"),
    CHOICE("requireNonNullElse(Get)?"),
    SHALLOW_COPY(
        "copyOf|unmodifiable\\w+|stream|filter|sorted|distinct|limit|skip|toList|find(First|Any)|min|max"),
    FACTORY("of|ofNullable|asList|singleton\\w*"),
    INSERTION("add(First|Last)?|offer\\w*|push|set|put|putIfAbsent|computeIfAbsent"),
    BULK_INSERTION("<init>|addAll|putAll"),
    ITERATION("forEach\\w*|ifPresent"),
    OTHER(".*");

    private final Pattern namePattern;

    Operation(String namePattern) {
      this.namePattern = Pattern.compile(namePattern);
    }
  }

  /**
   * An object that a method handles.
   *
   * @param source produces it. A field access may belong to a callee.
   * @param position the instruction of the method itself that executes {@code source}
   * @param isElement whether it stands for the elements of that object instead
   */
  private record Origin(AbstractInsnNode source, AbstractInsnNode position, boolean isElement) {}

  /** Puts {@code values} into a field or a container. */
  private record Store(AbstractInsnNode instruction, List<Origin> values) {}

  /** What a caller must know of a method, in terms of parameters and field reads. */
  private static final class Summary {
    final Set<Origin> returned = new LinkedHashSet<>();
    final Set<Origin> mutated = new LinkedHashSet<>();
    final Map<FieldNode, Set<Origin>> storedByField = new HashMap<>();
  }

  private static final Summary EMPTY_SUMMARY = new Summary();

  private final ClassHierarchy hierarchy;
  private final Map<MethodBody, MethodFlow> flows;
  private final ImmutableConstants constants;
  private final Map<MethodBody, Summary> summaries = new HashMap<>();
  private final Map<MethodBody, Tracer> tracers = new HashMap<>();
  private final Map<FieldNode, AbstractInsnNode> readsByField = new HashMap<>();
  private final Map<AbstractInsnNode, Optional<MethodBody>> calleesByCall = new HashMap<>();
  private final Map<String, Operation> operationsByName = new HashMap<>();

  StaticMutationAnalysis(ClassHierarchy hierarchy, Map<MethodBody, MethodFlow> flows) {
    this.hierarchy = hierarchy;
    this.flows = flows;
    constants = new ImmutableConstants(hierarchy, flows);
    flows.keySet().forEach(method -> summaries.put(method, new Summary()));
    // A write ends the flow of an earlier value, so all writes must be known first.
    updateUntilStable(this::recordWrittenFields);
    updateUntilStable(
        method -> {
          Tracer tracer = new Tracer(method);
          tracers.put(method, tracer);
          return tracer.updateSummary();
        });
  }

  private void updateUntilStable(Predicate<MethodBody> update) {
    boolean changed;
    do {
      changed = false;
      for (MethodBody method : flows.keySet()) {
        changed |= update.test(method);
      }
    } while (changed);
  }

  /** Returns the access to the static field that {@code instruction} uses as mutable state. */
  Optional<FieldInsnNode> findMutableStatic(MethodBody method, AbstractInsnNode instruction) {
    if (instruction instanceof FieldInsnNode access
        && isDeclaredStatic(access, Opcodes.ACC_FINAL)) {
      return Optional.of(access);
    }
    return requireNonNull(tracers.get(method)).findMutatedOrigins(instruction).stream()
        .map(Origin::source)
        .filter(FieldInsnNode.class::isInstance)
        .map(FieldInsnNode.class::cast)
        .filter(access -> isDeclaredStatic(access, 0) && !constants.isImmutable(access))
        .findFirst();
  }

  /** Compilers keep lazily built switch tables in synthetic fields, which do not count. */
  private boolean isDeclaredStatic(FieldInsnNode access, int excludedFlags) {
    FieldNode field = hierarchy.resolveField(access);
    return field != null
        && (field.access & (Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC | excludedFlags))
            == Opcodes.ACC_STATIC;
  }

  private boolean recordWrittenFields(MethodBody method) {
    if (hierarchy.isLibraryClass(method.owner().name)) {
      return false;
    }
    Map<FieldNode, Set<Origin>> stored = requireNonNull(summaries.get(method)).storedByField;
    int oldSize = stored.size();
    for (AbstractInsnNode instruction : method.node().instructions) {
      List<FieldNode> fields = new ArrayList<>(getSummary(instruction).storedByField.keySet());
      findField(instruction, Opcodes.PUTFIELD).ifPresent(fields::add);
      fields.forEach(field -> stored.computeIfAbsent(field, key -> new LinkedHashSet<>()));
    }
    return stored.size() > oldSize;
  }

  private Optional<FieldNode> findField(AbstractInsnNode instruction, int opcode) {
    return instruction.getOpcode() == opcode
        ? Optional.ofNullable(hierarchy.resolveField((FieldInsnNode) instruction))
        : Optional.empty();
  }

  private @Nullable MethodBody findCallee(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode || instruction instanceof InvokeDynamicInsnNode
        ? calleesByCall
            .computeIfAbsent(instruction, call -> Optional.ofNullable(resolveCallee(call)))
            .orElse(null)
        : null;
  }

  /** The creation of a lambda counts as its call, with the captured variables as arguments. */
  private @Nullable MethodBody resolveCallee(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return hierarchy.resolveMethod(call.owner, call.name, call.desc);
    }
    return instruction instanceof InvokeDynamicInsnNode call
            && call.bsmArgs.length > 2
            && call.bsmArgs[1] instanceof Handle body
            && body.getTag() != Opcodes.H_NEWINVOKESPECIAL
        ? hierarchy.resolveMethod(body.getOwner(), body.getName(), body.getDesc())
        : null;
  }

  /** One access stands for all reads of an instance field, which keeps the summaries small. */
  private Origin createSummaryOrigin(Origin origin) {
    AbstractInsnNode source =
        findField(origin.source(), Opcodes.GETFIELD)
            .map(field -> readsByField.computeIfAbsent(field, key -> origin.source()))
            .orElse(origin.source());
    return new Origin(source, source, origin.isElement());
  }

  private Summary getSummary(AbstractInsnNode call) {
    return summaries.getOrDefault(findCallee(call), EMPTY_SUMMARY);
  }

  /** Returns whether the declared type of {@code origin} shows that no step can change it. */
  private boolean isUnchangeable(Origin origin) {
    if (origin.source() instanceof FieldInsnNode access) {
      FieldNode field = hierarchy.resolveField(access);
      return FUNCTION_DESCRIPTOR.matcher(access.desc).matches()
          || (origin.isElement()
              && field != null
              && constants.hasValueElements(Type.getType(field.desc), field.signature));
    }
    MethodBody callee =
        origin.isElement() && origin.source() instanceof MethodInsnNode
            ? findCallee(origin.source())
            : null;
    if (callee == null) {
      return false;
    }
    String signature = callee.node().signature;
    return constants.hasValueElements(
        Type.getReturnType(callee.node().desc),
        signature == null ? null : signature.substring(signature.indexOf(')') + 1));
  }

  private Operation classifyCall(AbstractInsnNode instruction) {
    if (!(instruction instanceof MethodInsnNode call)
        || !CONTAINER_CLASS.matcher(call.owner).matches()
        || MethodFlow.countArguments(call) == 0) {
      return Operation.OTHER;
    }
    return operationsByName.computeIfAbsent(
        call.name,
        name ->
            Stream.of(Operation.values())
                .filter(operation -> operation.namePattern.matcher(name).matches())
                .findFirst()
                .orElseThrow());
  }

  /** Traces the objects of one method. In a library, it follows only owners and parameters. */
  private final class Tracer {
    private final MethodBody method;
    private final MethodFlow flow;
    private final boolean isLibrary;
    private final Map<FieldNode, List<Store>> storesByField = new HashMap<>();

    /** By the container's field, or else by its source. */
    private final Map<Object, List<Store>> storesByContainer = new HashMap<>();

    Tracer(MethodBody method) {
      this.method = method;
      flow = requireNonNull(flows.get(method));
      isLibrary = hierarchy.isLibraryClass(method.owner().name);
      if (!isLibrary) {
        method.node().instructions.forEach(this::recordStores);
      }
    }

    private void recordStores(AbstractInsnNode instruction) {
      findField(instruction, Opcodes.PUTFIELD)
          .ifPresent(
              field ->
                  addStore(storesByField, field, instruction, getOperand(instruction, 0, false)));
      getSummary(instruction)
          .storedByField
          .forEach(
              (field, values) ->
                  addStore(
                      storesByField,
                      field,
                      instruction,
                      resolveInCaller(instruction, values, false)));
      Operation operation = classifyCall(instruction);
      if ((operation == Operation.INSERTION || operation == Operation.BULK_INSERTION)
          && MethodFlow.countArguments(instruction) > 1) {
        List<Origin> values = getOperand(instruction, 0, true);
        if (operation == Operation.INSERTION) {
          values.addAll(getOperand(instruction, 0, false));
        }
        for (Origin receiver : getArgument(instruction, 0, false)) {
          listContainerKeys(receiver.source())
              .forEach(key -> addStore(storesByContainer, key, instruction, values));
        }
      }
    }

    private <K> void addStore(
        Map<K, List<Store>> stores, K key, AbstractInsnNode instruction, List<Origin> values) {
      stores.computeIfAbsent(key, unused -> new ArrayList<>()).add(new Store(instruction, values));
    }

    private List<Object> listContainerKeys(AbstractInsnNode source) {
      List<Object> keys = new ArrayList<>(List.of(source));
      findField(source, Opcodes.GETFIELD).ifPresent(keys::add);
      getSummary(source)
          .returned
          .forEach(result -> findField(result.source(), Opcodes.GETFIELD).ifPresent(keys::add));
      return keys;
    }

    boolean updateSummary() {
      Summary summary = requireNonNull(summaries.get(method));
      boolean changed = false;
      for (AbstractInsnNode instruction : method.node().instructions) {
        for (Origin origin : selectExternalOrigins(findMutatedOrigins(instruction))) {
          // The change of a static field's object is reported here, and not in each caller.
          changed |=
              origin.source().getOpcode() != Opcodes.GETSTATIC && summary.mutated.add(origin);
        }
        if (instruction.getOpcode() == Opcodes.ARETURN && !isLibrary) {
          changed |=
              summary.returned.addAll(
                  selectExternalOrigins(
                      traceOrigins(getOperand(instruction, 0, false), instruction)));
        }
      }
      for (Map.Entry<FieldNode, List<Store>> entry : storesByField.entrySet()) {
        for (Store store : entry.getValue()) {
          if (!store.values().isEmpty()
              && flow.canReturnWithout(store.instruction(), listWrites(entry.getKey()))) {
            changed |=
                requireNonNull(summary.storedByField.get(entry.getKey()))
                    .addAll(
                        selectExternalOrigins(traceOrigins(store.values(), store.instruction())));
          }
        }
      }
      return changed;
    }

    private List<AbstractInsnNode> listWrites(FieldNode field) {
      return storesByField.getOrDefault(field, List.of()).stream().map(Store::instruction).toList();
    }

    /** Returns the objects that exist before the method is called. */
    private List<Origin> selectExternalOrigins(Set<Origin> origins) {
      return origins.stream()
          .filter(
              origin ->
                  origin.source() instanceof MethodFlow.ParameterSource
                      || origin.source().getOpcode() == Opcodes.GETSTATIC
                      || (!isLibrary
                          && findField(origin.source(), Opcodes.GETFIELD)
                              .filter(
                                  field ->
                                      flow.canReachWithout(
                                          null, origin.position(), listWrites(field)))
                              .isPresent()))
          .map(StaticMutationAnalysis.this::createSummaryOrigin)
          .toList();
    }

    /** Returns the objects that an instruction changes, and their containers. */
    Set<Origin> findMutatedOrigins(AbstractInsnNode instruction) {
      return traceOrigins(findMutatedOperands(instruction), instruction);
    }

    private List<Origin> findMutatedOperands(AbstractInsnNode instruction) {
      int opcode = instruction.getOpcode();
      if (opcode == Opcodes.PUTFIELD) {
        return getOperand(instruction, 1, false);
      } else if (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE) {
        return getOperand(instruction, 2, false);
      } else if (isLibrary && !(instruction instanceof MethodInsnNode)) {
        return List.of();
      } else if (findCallee(instruction) != null) {
        return resolveInCaller(instruction, getSummary(instruction).mutated, false);
      } else if (isJdkMutator(instruction) && MethodFlow.countArguments(instruction) > 0) {
        return getArgument(instruction, 0, false);
      } else if (!isLibrary
          && classifyCall(instruction) == Operation.ITERATION
          && flow.getOperandSources(instruction, 0).stream().anyMatch(this::mutatesItsArgument)) {
        return getArgument(instruction, 0, true);
      }
      return List.of();
    }

    private boolean isJdkMutator(AbstractInsnNode call) {
      return ForbiddenMembers.listReferences(call).stream()
          .anyMatch(member -> JDK_MUTATOR.matcher(member).lookingAt());
    }

    private boolean mutatesItsArgument(AbstractInsnNode lambda) {
      int capturedCount = MethodFlow.countArguments(lambda);
      return lambda instanceof InvokeDynamicInsnNode
          && ((capturedCount == 0 && isJdkMutator(lambda))
              || getSummary(lambda).mutated.stream()
                  .anyMatch(
                      origin ->
                          origin.source() instanceof MethodFlow.ParameterSource parameter
                              && parameter.parameterIndex >= capturedCount));
    }

    /** Returns {@code start}, and the objects that it may be, or be a part of, at {@code use}. */
    private Set<Origin> traceOrigins(List<Origin> start, AbstractInsnNode use) {
      Deque<Origin> pending = new ArrayDeque<>(start);
      Set<Origin> origins = new LinkedHashSet<>();
      while (!pending.isEmpty()) {
        Origin origin = pending.remove();
        if (!isUnchangeable(origin) && origins.add(origin)) {
          addStoredValues(origin, use, pending);
          if (origin.source().equals(origin.position())) {
            pending.addAll(listPredecessors(origin.source(), origin.isElement()));
          }
        }
      }
      return origins;
    }

    private void addStoredValues(Origin origin, AbstractInsnNode use, Deque<Origin> pending) {
      FieldNode field = findField(origin.source(), Opcodes.GETFIELD).orElse(null);
      for (Store store : storesByField.getOrDefault(field, List.of())) {
        if (!store.values().isEmpty()
            && flow.canReachWithout(
                store.instruction(), origin.position(), listWrites(requireNonNull(field)))) {
          for (Origin value : store.values()) {
            pending.add(
                new Origin(
                    value.source(), value.position(), value.isElement() || origin.isElement()));
          }
        }
      }
      if (origin.isElement()) {
        for (Object key : listContainerKeys(origin.source())) {
          for (Store store : storesByContainer.getOrDefault(key, List.of())) {
            if (flow.canReach(store.instruction(), use)) {
              pending.addAll(store.values());
            }
          }
        }
      }
    }

    private List<Origin> listPredecessors(AbstractInsnNode source, boolean isElement) {
      return switch (source.getOpcode()) {
        case Opcodes.GETFIELD -> getOperand(source, 0, false);
        case Opcodes.CHECKCAST -> getOperand(source, 0, isElement);
        case Opcodes.AALOAD -> getOperand(source, 1, true);
        default -> {
          // A lambda stands for its results, as the argument of computeIfAbsent or orElseGet.
          List<Origin> origins = resolveInCaller(source, getSummary(source).returned, isElement);
          if (!isLibrary) {
            origins.addAll(listContainerSources(source, isElement));
          }
          yield origins;
        }
      };
    }

    /** Returns the arguments from which a method of a JDK container takes its result. */
    private List<Origin> listContainerSources(AbstractInsnNode call, boolean isElement) {
      List<Origin> origins = new ArrayList<>();
      switch (classifyCall(call)) {
        case RETRIEVAL, INSERTION -> origins.addAll(getArgument(call, 0, true));
        case RETRIEVAL_WITH_DEFAULT -> {
          origins.addAll(getArgument(call, 0, true));
          origins.addAll(getOperand(call, 0, isElement));
        }
        case VIEW -> {
          origins.addAll(getArgument(call, 0, isElement));
          if (isElement && ((MethodInsnNode) call).name.equals("entrySet")) {
            // An entry is a part of its map, whatever the types of its key and value.
            origins.addAll(getArgument(call, 0, false));
          }
        }
        case CHOICE -> {
          origins.addAll(getArgument(call, 0, isElement));
          origins.addAll(getOperand(call, 0, isElement));
        }
        case SHALLOW_COPY -> origins.addAll(isElement ? getArgument(call, 0, true) : List.of());
        case FACTORY -> {
          for (int index = 0; isElement && index < MethodFlow.countArguments(call); index++) {
            origins.addAll(getArgument(call, index, true));
            if (!((MethodInsnNode) call).desc.startsWith("([")) {
              origins.addAll(getArgument(call, index, false));
            }
          }
        }
        case BULK_INSERTION, ITERATION, OTHER -> {}
      }
      return origins;
    }

    /** Translates the origins of a callee's summary. */
    private List<Origin> resolveInCaller(
        AbstractInsnNode call, Collection<Origin> calleeOrigins, boolean isElement) {
      List<Origin> origins = new ArrayList<>();
      for (Origin origin : calleeOrigins) {
        if (!(origin.source() instanceof MethodFlow.ParameterSource parameter)) {
          origins.add(new Origin(origin.source(), call, isElement || origin.isElement()));
        } else if (parameter.parameterIndex < MethodFlow.countArguments(call)) {
          origins.addAll(
              getArgument(call, parameter.parameterIndex, isElement || origin.isElement()));
        }
      }
      return origins;
    }

    private List<Origin> getArgument(AbstractInsnNode call, int index, boolean isElement) {
      return getOperand(call, MethodFlow.countArguments(call) - 1 - index, isElement);
    }

    private List<Origin> getOperand(AbstractInsnNode instruction, int depth, boolean isElement) {
      List<Origin> origins = new ArrayList<>();
      flow.getOperandSources(instruction, depth)
          .forEach(source -> origins.add(new Origin(source, source, isElement)));
      return origins;
    }
  }
}
