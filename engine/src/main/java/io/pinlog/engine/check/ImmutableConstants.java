package io.pinlog.engine.check;

import static java.util.Objects.requireNonNull;

import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Recognizes the static fields whose objects cannot change, such as a {@code List.of("a")}. */
final class ImmutableConstants {
  private static final Pattern VALUE_CLASS =
      Pattern.compile(
          "java/(lang/(String|Boolean|Character|Byte|Short|Integer|Long|Float|Double)|math/\\w+|time/\\w+|util/(UUID|Currency))|io/pinlog/sdk/JsonValue");
  private static final Pattern FACTORY =
      Pattern.compile(
          "java/util/((List|Set|Map|Optional)\\.(of\\w*|entry|empty)|Collections\\.(empty|singleton)\\w*)\\(");
  private static final Pattern READ_ONLY_COPY =
      Pattern.compile(
          "java/util/((List|Set|Map)\\.copyOf|Collections\\.unmodifiable\\w+|stream/Stream\\.toList)\\(");

  /** An array, a type variable or a wildcard without an upper bound, in a signature. */
  private static final Pattern UNKNOWN_ARGUMENT = Pattern.compile("[\\[*-]|[<;+]T");

  private record Assignment(MethodBody method, MethodFlow flow, AbstractInsnNode instruction) {}

  private final ClassHierarchy hierarchy;
  private final Map<FieldNode, List<Assignment>> assignmentsByField = new HashMap<>();

  ImmutableConstants(ClassHierarchy hierarchy, Map<MethodBody, MethodFlow> flows) {
    this.hierarchy = hierarchy;
    flows.forEach(
        (method, flow) -> {
          for (AbstractInsnNode instruction : method.node().instructions) {
            FieldNode field =
                instruction.getOpcode() == Opcodes.PUTSTATIC
                    ? hierarchy.resolveField((FieldInsnNode) instruction)
                    : null;
            if (field != null) {
              assignmentsByField
                  .computeIfAbsent(field, key -> new ArrayList<>())
                  .add(new Assignment(method, flow, instruction));
            }
          }
        });
  }

  boolean isImmutable(FieldInsnNode access) {
    return isImmutable(access, new HashSet<>());
  }

  private boolean isImmutable(FieldInsnNode access, Set<Object> visited) {
    FieldNode field = hierarchy.resolveField(access);
    if (field == null
        || !visited.add(field)
        || isValueType(Type.getType(field.desc), new HashSet<>())) {
      return true;
    }
    boolean hasValueElements = hasValueElements(Type.getType(field.desc), field.signature);
    List<Assignment> assignments = assignmentsByField.getOrDefault(field, List.of());
    return !assignments.isEmpty()
        && assignments.stream()
            .allMatch(
                assignment ->
                    assignment.flow().getOperandSources(assignment.instruction(), 0).stream()
                        .allMatch(
                            source ->
                                (hasValueElements && isCall(source, READ_ONLY_COPY))
                                    || createsImmutable(assignment, source, visited)));
  }

  /** Returns whether {@code type} is an array or a JDK container of immutable elements. */
  boolean hasValueElements(Type type, @Nullable String signature) {
    if (type.getSort() == Type.ARRAY) {
      return type.getDimensions() == 1 && isValueType(type.getElementType(), new HashSet<>());
    }
    List<Type> elementTypes = IdentityHashes.listTypeArguments(signature);
    return signature != null
        && !elementTypes.isEmpty()
        && !UNKNOWN_ARGUMENT.matcher(signature).find()
        && elementTypes.stream().allMatch(element -> isValueType(element, new HashSet<>()));
  }

  private boolean createsImmutable(
      Assignment assignment, AbstractInsnNode source, Set<Object> visited) {
    MethodFlow flow = assignment.flow();
    int opcode = source.getOpcode();
    if (opcode == Opcodes.NEWARRAY || opcode == Opcodes.ANEWARRAY) {
      return flow.getOperandSources(source, 0).stream()
          .allMatch(length -> length.getOpcode() == Opcodes.ICONST_0);
    } else if (opcode == Opcodes.MULTIANEWARRAY || opcode == Opcodes.AALOAD) {
      return false;
    } else if (!visited.add(source) || isValueType(flow.getSourceType(source), new HashSet<>())) {
      return true;
    } else if (opcode == Opcodes.GETSTATIC) {
      return isImmutable((FieldInsnNode) source, visited);
    }
    Stream<AbstractInsnNode> parts;
    if (isCall(source, FACTORY)) {
      parts =
          ((MethodInsnNode) source).desc.startsWith("([")
              ? listArrayElements(assignment, flow.getOperandSources(source, 0))
              : listArguments(flow, source);
    } else if (opcode == Opcodes.NEW && keepsItsArguments(flow.getSourceType(source))) {
      parts =
          streamInstructions(assignment)
              .filter(
                  instruction ->
                      instruction instanceof MethodInsnNode call
                          && call.name.equals("<init>")
                          && flow.getArgumentSources(call, 0).contains(source))
              .flatMap(constructor -> listArguments(flow, constructor));
    } else {
      return false;
    }
    return parts.allMatch(part -> createsImmutable(assignment, part, visited));
  }

  private static Stream<AbstractInsnNode> listArguments(MethodFlow flow, AbstractInsnNode call) {
    return IntStream.range(0, MethodFlow.countArguments(call))
        .boxed()
        .flatMap(index -> flow.getArgumentSources(call, index).stream());
  }

  /** An array from elsewhere stands for itself, and counts as mutable. */
  private static Stream<AbstractInsnNode> listArrayElements(
      Assignment assignment, Set<AbstractInsnNode> arrays) {
    MethodFlow flow = assignment.flow();
    return Stream.concat(
        arrays.stream().filter(array -> array.getOpcode() != Opcodes.ANEWARRAY),
        streamInstructions(assignment)
            .filter(
                store ->
                    store.getOpcode() == Opcodes.AASTORE
                        && arrays.containsAll(flow.getOperandSources(store, 2)))
            .flatMap(store -> flow.getOperandSources(store, 0).stream()));
  }

  private static Stream<AbstractInsnNode> streamInstructions(Assignment assignment) {
    return Stream.of(assignment.method().node().instructions.toArray());
  }

  private static boolean isCall(AbstractInsnNode source, Pattern members) {
    return source instanceof MethodInsnNode
        && members.matcher(ForbiddenMembers.listReferences(source).get(0)).lookingAt();
  }

  /** Returns false unless the type is a record whose constructors create no other object. */
  private boolean keepsItsArguments(Type type) {
    return isRecord(type)
        && requireNonNull(hierarchy.findClass(type.getInternalName())).methods.stream()
            .filter(method -> method.name.equals("<init>"))
            .flatMap(method -> Stream.of(method.instructions.toArray()))
            .noneMatch(
                instruction ->
                    instruction instanceof MethodInsnNode call
                        && (call.name.equals("<init>")
                            ? !call.owner.matches("java/lang/Record|.*Exception")
                            : !isCall(call, READ_ONLY_COPY)
                                && !call.owner.equals("java/util/Objects")
                                && !isValueType(Type.getReturnType(call.desc), new HashSet<>())));
  }

  private boolean isRecord(Type type) {
    ClassNode node = hierarchy.findClass(type.getInternalName());
    return node != null && "java/lang/Record".equals(node.superName);
  }

  /** Returns whether every value of the type is immutable. A literal's type is void. */
  private boolean isValueType(Type type, Set<Type> visited) {
    if (type.getSort() != Type.OBJECT) {
      return type.getSort() != Type.ARRAY;
    }
    ClassNode node = hierarchy.findClass(type.getInternalName());
    if (node == null) {
      return VALUE_CLASS.matcher(type.getInternalName()).matches();
    }
    return !visited.add(type)
        || ((isRecord(type) || "java/lang/Enum".equals(node.superName))
            && node.permittedSubclasses == null
            && node.fields.stream()
                .filter(field -> (field.access & Opcodes.ACC_STATIC) == 0)
                .allMatch(
                    field ->
                        (field.access & Opcodes.ACC_FINAL) != 0
                            && isValueType(Type.getType(field.desc), visited)));
  }
}
