package io.pinlog.engine.check;

import static io.pinlog.engine.check.AbstractValue.collectValues;
import static io.pinlog.engine.check.AbstractValue.hasProperty;
import static java.util.Objects.requireNonNull;

import io.pinlog.engine.check.AbstractValue.Property;
import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * A context-insensitive points-to analysis of containers, lambdas and values with an identity hash.
 * It follows them through fields, calls, arrays and other containers, to a fixed point.
 */
final class ValueFlow {
  private record Parameter(MethodBody method, int index) {}

  private final ClassHierarchy hierarchy;
  private final Reachability reachability;
  private final IdentityHashes identityHashes;
  private final Map<MethodBody, MethodFlow> flows;
  private final ContainerModel model = new ContainerModel();
  private final DataClassCheck dataClasses;

  /** For each property that a static type implies, one value that stands for all such values. */
  private final Map<Property, AbstractValue> markersByProperty = new EnumMap<>(Property.class);

  /** By holder: an instruction's result, a field, a parameter or a method's result. */
  private final Map<Object, Set<AbstractValue>> valuesByHolder = new HashMap<>();

  private final Map<Object, AbstractValue> valuesByCreator = new HashMap<>();
  private final Map<AbstractInsnNode, AbstractCall> externalCalls = new HashMap<>();

  /** Resolved for each call, so that a helper such as a null check does not merge its callers. */
  private final Set<Parameter> returnedParameters = new HashSet<>();

  private boolean changed;

  ValueFlow(
      ClassHierarchy hierarchy,
      Reachability reachability,
      IdentityHashes identityHashes,
      DataClassCheck dataClasses,
      Map<MethodBody, MethodFlow> flows) {
    this.hierarchy = hierarchy;
    this.reachability = reachability;
    this.identityHashes = identityHashes;
    this.flows = flows;
    this.dataClasses = dataClasses;
    do {
      propagateUntilStable();
    } while (markUnorderedCopies());
  }

  private void propagateUntilStable() {
    long previousChangeCount;
    do {
      changed = false;
      previousChangeCount = model.getChangeCount();
      for (MethodBody method : flows.keySet()) {
        method.node().instructions.forEach(instruction -> propagateValues(method, instruction));
      }
      valuesByCreator.values().forEach(model::deriveProperties);
    } while (changed || model.getChangeCount() != previousChangeCount);
  }

  /**
   * The keys of one bucket keep the order of their insertion. A table that a state or an event
   * holds is exempt, because the engine sorts it. Returns whether anything is new.
   */
  private boolean markUnorderedCopies() {
    Set<AbstractValue> stored = new HashSet<>();
    Set<AbstractValue> next = new HashSet<>();
    for (MethodBody method : flows.keySet()) {
      for (AbstractInsnNode instruction : method.node().instructions) {
        if (dataClasses.storesValue(method, instruction)) {
          next.addAll(getOperandValues(method, instruction, 0));
        }
      }
    }
    while (stored.addAll(next)) {
      next = collectValues(next, value -> value.elements);
    }
    long previousChangeCount = model.getChangeCount();
    for (AbstractValue table : valuesByCreator.values()) {
      if (table.properties.contains(Property.FILLED_UNORDERED)
          && (table.properties.contains(Property.HASH_MAP)
              || table.properties.contains(Property.HASH_SET))
          && !stored.contains(table)) {
        model.addProperty(table, Property.UNORDERED);
      }
    }
    return model.getChangeCount() != previousChangeCount;
  }

  @Nullable AbstractCall findExternalCall(AbstractInsnNode instruction) {
    return externalCalls.get(instruction);
  }

  /** Returns whether {@code instruction} computes a hash code that differs between JVM runs. */
  boolean computesIdentityHash(MethodBody method, AbstractInsnNode instruction) {
    MethodFlow flow = getFlow(method);
    if (instruction instanceof MethodInsnNode call
        && call.name.equals("hashCode")
        && call.desc.equals(
            call.owner.equals("java/util/Objects") ? "(Ljava/lang/Object;)I" : "()I")
        && MethodFlow.countArguments(call) == 1) {
      for (AbstractInsnNode source : flow.getArgumentSources(call, 0)) {
        Type type = flow.getSourceType(source);
        if (identityHashes.hasIdentityHash(type)
            || (call.getOpcode() == Opcodes.INVOKESPECIAL && call.owner.equals("java/lang/Object"))
            || (source.getOpcode() == Opcodes.NEW && type.equals(Type.getType(Object.class)))) {
          return true;
        }
      }
    }
    // A library's own tables hash whatever they are given, and mostly keep insertion order.
    AbstractCall call = externalCalls.get(instruction);
    return call != null
        && call.computesHash()
        && !hierarchy.isLibraryClass(method.owner().name)
        && hasProperty(call.getArgument(0), Property.IDENTITY_HASH);
  }

  private void propagateValues(MethodBody method, AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    if (instruction instanceof MethodInsnNode call) {
      AbstractCall target =
          new AbstractCall(call.owner, call.name, call.desc, listArguments(method, call));
      boolean virtual = opcode == Opcodes.INVOKEVIRTUAL || opcode == Opcodes.INVOKEINTERFACE;
      Set<AbstractValue> results = applyCall(call, target, virtual);
      if (Type.getReturnType(call.desc).getSort() >= Type.ARRAY) {
        addValues(call, results);
      }
      if (IterationOrderAnalysis.sortsWithTies(hierarchy, getFlow(method), call)) {
        model.inheritOrder(getCreatedValue(call), target.getArgument(0));
      }
      if (method.node().name.equals("hashCode")
          && (call.name.equals("identityHashCode") || computesIdentityHash(method, call))) {
        changed |= identityHashes.addIdentityHashMethod(method);
      }
    } else if (instruction instanceof InvokeDynamicInsnNode call) {
      if (call.bsmArgs.length > 2
          && call.bsmArgs[1] instanceof Handle body
          && call.bsmArgs[2] instanceof Type signature) {
        propagateLambda(method, call, body, signature);
      } else if (call.name.startsWith("makeConcat")) {
        externalCalls.put(
            call,
            new AbstractCall(
                call.bsm.getOwner(), call.name, call.desc, listArguments(method, call)));
      }
    } else if (instruction instanceof FieldInsnNode access) {
      FieldNode field = hierarchy.resolveField(access);
      if (field != null && (opcode == Opcodes.GETFIELD || opcode == Opcodes.GETSTATIC)) {
        addDeclaredContents(field);
        addValues(access, getValues(field));
      } else if (field != null) {
        addValues(field, getOperandValues(method, access, 0));
      }
    } else if (opcode == Opcodes.ARETURN) {
      for (AbstractInsnNode source : getFlow(method).getOperandSources(instruction, 0)) {
        if (source instanceof MethodFlow.ParameterSource parameter) {
          changed |= returnedParameters.add(new Parameter(method, parameter.parameterIndex));
        } else {
          addValues(method, getSourceValues(method, source));
        }
      }
    } else if (opcode == Opcodes.AALOAD) {
      addValues(
          instruction,
          collectValues(getOperandValues(method, instruction, 1), array -> array.elements));
    } else if (opcode == Opcodes.AASTORE) {
      Set<AbstractValue> stored = getOperandValues(method, instruction, 0);
      removeMarkers(getOperandValues(method, instruction, 2))
          .forEach(array -> model.addValues(array.elements, stored));
    } else if (instruction instanceof TypeInsnNode type) {
      if (opcode == Opcodes.CHECKCAST
          && (!type.desc.startsWith("java/lang/") || type.desc.equals("java/lang/Iterable"))) {
        // After a cast, the static type decides whether the value has an identity hash.
        addValues(type, removeMarkers(getOperandValues(method, type, 0)));
      } else if (opcode == Opcodes.ANEWARRAY
          || (opcode == Opcodes.NEW && type.desc.startsWith("java/util/"))) {
        addValues(type, Set.of(getCreatedValue(type)));
      }
    }
  }

  private void propagateLambda(
      MethodBody method, InvokeDynamicInsnNode creation, Handle body, Type signature) {
    AbstractValue lambda = getCreatedValue(Map.entry(creation, body));
    model.addProperty(lambda, Property.LAMBDA);
    addValues(creation, Set.of(lambda));
    List<Set<AbstractValue>> arguments = listArguments(method, creation);
    if (body.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
      arguments.add(0, Set.of(getCreatedValue(creation)));
    }
    Type[] parameterTypes = signature.getArgumentTypes();
    for (int index = 0; index < parameterTypes.length; index++) {
      Set<AbstractValue> argument = removeMarkers(lambda.getParameter(index));
      argument.addAll(getValuesOfType(parameterTypes[index]));
      arguments.add(argument);
    }
    boolean virtual =
        body.getTag() == Opcodes.H_INVOKEVIRTUAL || body.getTag() == Opcodes.H_INVOKEINTERFACE;
    model.addValues(
        lambda.results,
        applyCall(
            creation,
            new AbstractCall(body.getOwner(), body.getName(), body.getDesc(), arguments),
            virtual));
    model.addValues(lambda.results, getValuesOfType(signature.getReturnType()));
  }

  /** Passes the arguments to every possible target, and returns the possible results. */
  private Set<AbstractValue> applyCall(
      AbstractInsnNode instruction, AbstractCall call, boolean virtual) {
    Set<AbstractValue> results = new HashSet<>();
    boolean external = hierarchy.findClass(call.owner()) == null;
    if (external) {
      externalCalls.put(instruction, call);
    }
    if (external && !call.owner().startsWith("java/util/function/")) {
      boolean container =
          call.owner().startsWith("java/util/") || call.owner().equals("java/lang/Iterable");
      return container ? model.applyCall(call, getCreatedValue(instruction)) : results;
    }
    for (String owner :
        virtual ? reachability.getInstantiatedSubtypes(call.owner()) : Set.of(call.owner())) {
      MethodBody callee = hierarchy.resolveMethod(owner, call.name(), call.descriptor());
      if (callee != null) {
        results.addAll(getValues(callee));
        for (int index = 0; index < call.arguments().size(); index++) {
          Parameter parameter = new Parameter(callee, index);
          addValues(parameter, call.getArgument(index));
          results.addAll(
              returnedParameters.contains(parameter) ? call.getArgument(index) : Set.of());
        }
      }
    }
    for (AbstractValue receiver : call.getArgument(0)) {
      if (virtual && receiver.properties.contains(Property.LAMBDA)) {
        results.addAll(receiver.results);
        for (int index = 1; index < call.arguments().size(); index++) {
          model.addValues(receiver.getParameter(index - 1), call.getArgument(index));
        }
      }
    }
    return results;
  }

  /** The engine creates the containers of states and events, so only their declaration is known. */
  private void addDeclaredContents(FieldNode field) {
    List<Type> typeArguments = IdentityHashes.listTypeArguments(field);
    for (int index = 0; index < typeArguments.size(); index++) {
      AbstractValue container = getCreatedValue(field);
      addValues(field, Set.of(container));
      model.addValues(
          index == 0 && field.desc.endsWith("Map;") ? container.keys : container.elements,
          getValuesOfType(typeArguments.get(index)));
    }
  }

  private List<Set<AbstractValue>> listArguments(MethodBody method, AbstractInsnNode call) {
    List<Set<AbstractValue>> arguments = new ArrayList<>();
    for (int depth = MethodFlow.countArguments(call) - 1; depth >= 0; depth--) {
      arguments.add(getOperandValues(method, call, depth));
    }
    return arguments;
  }

  Set<AbstractValue> getOperandValues(MethodBody method, AbstractInsnNode instruction, int depth) {
    Set<AbstractValue> values = new HashSet<>();
    getFlow(method)
        .getOperandSources(instruction, depth)
        .forEach(source -> values.addAll(getSourceValues(method, source)));
    return values;
  }

  private Set<AbstractValue> getSourceValues(MethodBody method, AbstractInsnNode source) {
    Set<AbstractValue> values =
        new HashSet<>(
            getValues(
                source instanceof MethodFlow.ParameterSource parameter
                    ? new Parameter(method, parameter.parameterIndex)
                    : source));
    Type type =
        source instanceof LdcInsnNode literal && literal.cst instanceof String
            ? Type.getType(String.class)
            : getFlow(method).getSourceType(source);
    values.addAll(getValuesOfType(type));
    if (type.getSort() == Type.ARRAY
        ? identityHashes.hasIdentityHash(type.getElementType())
        : type.equals(Type.getType(EnumSet.class))) {
      AbstractValue container = getCreatedValue(source);
      model.addValues(container.elements, Set.of(getMarker(Property.IDENTITY_HASH)));
      values.add(container);
    }
    return values;
  }

  /**
   * An array counts as a container, because the JDK's hash functions for arrays read its elements.
   */
  private Set<AbstractValue> getValuesOfType(Type type) {
    if (type.getSort() != Type.OBJECT) {
      return Set.of();
    }
    Set<AbstractValue> markers = new HashSet<>();
    String name = type.getInternalName();
    boolean hasIdentityHash = identityHashes.hasIdentityHash(type);
    if (hasIdentityHash) {
      markers.add(getMarker(Property.IDENTITY_HASH));
    }
    boolean hasIdentityString = hasIdentityHash && identityHashes.containsIdentityString(type);
    if (hasIdentityString) {
      markers.add(getMarker(Property.IDENTITY_STRING));
    }
    // All containers with the same marker would share its elements.
    if (mayBeContainer(name)) {
      return markers;
    }
    if (!hasIdentityString) {
      markers.add(getMarker(Property.STABLE_STRING));
    }
    ClassNode node = hierarchy.findClass(name);
    boolean isRecord = node != null && "java/lang/Record".equals(node.superName);
    boolean isCopied = dataClasses.isCopiedOnRestore(name) && (isRecord || !hasIdentityHash);
    markers.add(getMarker(isCopied ? Property.COPIED : Property.UNCOPIED));
    return markers;
  }

  private boolean mayBeContainer(String className) {
    return className.equals("java/lang/Object")
        || hierarchy.getSupertypes(className).stream()
            .anyMatch(
                supertype ->
                    supertype.equals("java/lang/Iterable")
                        || (supertype.startsWith("java/util/")
                            && !supertype.equals("java/util/UUID")));
  }

  private AbstractValue getMarker(Property property) {
    AbstractValue marker = markersByProperty.computeIfAbsent(property, key -> new AbstractValue());
    marker.properties.add(property);
    return marker;
  }

  private Set<AbstractValue> removeMarkers(Set<AbstractValue> values) {
    Set<AbstractValue> remaining = new HashSet<>(values);
    markersByProperty.values().forEach(remaining::remove);
    return remaining;
  }

  private AbstractValue getCreatedValue(Object creator) {
    return valuesByCreator.computeIfAbsent(creator, key -> new AbstractValue());
  }

  private void addValues(Object holder, Set<AbstractValue> values) {
    if (!values.isEmpty()) {
      model.addValues(valuesByHolder.computeIfAbsent(holder, key -> new HashSet<>()), values);
    }
  }

  private Set<AbstractValue> getValues(Object holder) {
    return valuesByHolder.getOrDefault(holder, Set.of());
  }

  private MethodFlow getFlow(MethodBody method) {
    return requireNonNull(flows.get(method));
  }
}
