package io.pinlog.engine.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pinlog.api.Hashes;
import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Formats a method as a text that depends on all of its source, and on no other method's. The
 * compiler numbers lambdas, local classes and the cases of enum switches throughout a class, so
 * each such number is replaced by what it denotes. Not thread-safe.
 */
final class CanonicalCode {
  record Instruction(AbstractInsnNode node, String text) {}

  private static final Pattern CLASS_NUMBER = Pattern.compile("\\$\\d+");
  private static final String SWITCH_MAP_PREFIX = "$SwitchMap$";

  /** The plan's other checks cover the SDK's interfaces and annotations. */
  private static final String SDK_PACKAGE = "io/pinlog/sdk/";

  private static final String OBJECT_CLASS = "java/lang/Object";

  /** On an interface, javac 17 calls these as methods of Object, and later versions do not. */
  private static final Set<String> OBJECT_METHODS =
      Set.of(
          "equals(Ljava/lang/Object;)Z",
          "getClass()Ljava/lang/Class;",
          "hashCode()I",
          "notify()V",
          "notifyAll()V",
          "toString()Ljava/lang/String;",
          "wait()V",
          "wait(J)V",
          "wait(JI)V");

  private final ClassHierarchy hierarchy;
  private final Map<MethodNode, String> methodHashes = new HashMap<>();
  private final Map<String, String> localClassHashes = new HashMap<>();

  CanonicalCode(ClassHierarchy hierarchy) {
    this.hierarchy = hierarchy;
  }

  /** Includes anonymous classes, the bodies of enum constants, and the classes nested in those. */
  static boolean isLocalClass(String name) {
    return CLASS_NUMBER.matcher(name).find();
  }

  static boolean isLambda(MethodNode method) {
    return (method.access & Opcodes.ACC_SYNTHETIC) != 0 && method.name.startsWith("lambda$");
  }

  static String formatDeclaration(ClassNode node) {
    List<String> interfaces =
        node.interfaces.stream().filter(name -> !name.startsWith(SDK_PACKAGE)).sorted().toList();
    return removeNumbers(node.superName + interfaces) + formatAnnotations(node.visibleAnnotations);
  }

  static String formatField(FieldNode field) {
    return (field.access & (Opcodes.ACC_STATIC | Opcodes.ACC_VOLATILE | Opcodes.ACC_TRANSIENT))
        + " "
        // A constructor assigns the constant of an instance.
        + ((field.access & Opcodes.ACC_STATIC) == 0 ? null : field.value)
        + formatAnnotations(field.visibleAnnotations);
  }

  /** Returns a hash of the method's instructions, exception handlers and annotations. */
  String formatMethod(ClassNode owner, MethodNode method) {
    // The placeholder ends a cycle through a local class.
    String known = methodHashes.putIfAbsent(method, "");
    if (known != null) {
      return known;
    }
    List<Object> parts = new ArrayList<>();
    parts.add(method.access & (Opcodes.ACC_STATIC | Opcodes.ACC_SYNCHRONIZED));
    parts.add(formatAnnotations(method.visibleAnnotations));
    listInstructions(owner, method).forEach(instruction -> parts.add(instruction.text()));
    Map<LabelNode, Integer> indexes = computeLabelIndexes(method);
    method.tryCatchBlocks.forEach(
        block ->
            parts.add(
                "%s %s %s %s"
                    .formatted(
                        indexes.get(block.start),
                        indexes.get(block.end),
                        indexes.get(block.handler),
                        block.type == null ? "" : formatClass(block.type))));
    String hash = computeHash(parts);
    methodHashes.put(method, hash);
    return hash;
  }

  /** A jump has a relative target, so a statement's text does not depend on earlier ones. */
  List<Instruction> listInstructions(ClassNode owner, MethodNode method) {
    Map<LabelNode, Integer> indexes = computeLabelIndexes(method);
    // A selector expression can contain another switch.
    Deque<FieldInsnNode> switchMaps = new ArrayDeque<>();
    List<Instruction> instructions = new ArrayList<>();
    for (AbstractInsnNode node : method.instructions) {
      if (node.getOpcode() < 0) {
        continue;
      }
      int index = instructions.size();
      ToIntFunction<LabelNode> offsets = label -> indexes.getOrDefault(label, 0) - index;
      String text;
      if (node instanceof FieldInsnNode access && access.name.startsWith(SWITCH_MAP_PREFIX)) {
        switchMaps.push(access);
        text = removeNumbers(access.name);
      } else if (node instanceof TableSwitchInsnNode || node instanceof LookupSwitchInsnNode) {
        AbstractInsnNode selector = instructions.get(index - 1).node();
        boolean isMapped = !switchMaps.isEmpty() && selector.getOpcode() == Opcodes.IALOAD;
        text =
            formatSwitch(
                node, isMapped ? readSwitchMap(switchMaps.pop()) : readOrdinals(selector), offsets);
      } else if (node instanceof MethodInsnNode call
          && call.getOpcode() == Opcodes.INVOKEINTERFACE
          && OBJECT_METHODS.contains(call.name + call.desc)) {
        text = Opcodes.INVOKEVIRTUAL + " " + formatReference(OBJECT_CLASS, call.name, call.desc);
      } else {
        text = node.getOpcode() + " " + formatOperands(owner, node, offsets);
      }
      instructions.add(new Instruction(node, text));
    }
    return instructions;
  }

  private String formatOperands(
      ClassNode owner, AbstractInsnNode instruction, ToIntFunction<LabelNode> offsets) {
    if (instruction instanceof IntInsnNode node) {
      return Integer.toString(node.operand);
    } else if (instruction instanceof VarInsnNode node) {
      return Integer.toString(node.var);
    } else if (instruction instanceof IincInsnNode node) {
      return node.var + " " + node.incr;
    } else if (instruction instanceof JumpInsnNode node) {
      return Integer.toString(offsets.applyAsInt(node.label));
    } else if (instruction instanceof TypeInsnNode node) {
      return formatClass(node.desc);
    } else if (instruction instanceof MultiANewArrayInsnNode node) {
      return removeNumbers(node.desc) + node.dims;
    } else if (instruction instanceof FieldInsnNode node) {
      return formatReference(node.owner, node.name, node.desc);
    } else if (instruction instanceof MethodInsnNode node) {
      return formatReference(node.owner, node.name, node.desc);
    } else if (instruction instanceof LdcInsnNode node) {
      return formatConstant(owner, node.cst);
    } else if (instruction instanceof InvokeDynamicInsnNode node) {
      // What a record's generated methods do changes only with its components.
      return node.bsm.getOwner().equals("java/lang/runtime/ObjectMethods")
          ? node.name
          : formatReference(node.bsm.getOwner(), node.bsm.getName() + " " + node.name, node.desc)
              + Stream.of(node.bsmArgs).map(value -> formatConstant(owner, value)).toList();
    }
    return "";
  }

  private String formatConstant(ClassNode owner, Object constant) {
    if (constant instanceof Type type) {
      return type.getSort() == Type.OBJECT
          ? formatClass(type.getInternalName())
          : removeNumbers(type.getDescriptor());
    } else if (constant instanceof Handle handle) {
      return formatHandle(owner, handle);
    } else if (constant instanceof ConstantDynamic dynamic) {
      return formatHandle(owner, dynamic.getBootstrapMethod())
          + dynamic.getName()
          + IntStream.range(0, dynamic.getBootstrapMethodArgumentCount())
              .mapToObj(index -> formatConstant(owner, dynamic.getBootstrapMethodArgument(index)))
              .toList();
    }
    return constant.getClass().getSimpleName() + " " + computeHash(List.of(constant));
  }

  private String formatHandle(ClassNode owner, Handle handle) {
    if (handle.getTag() == Opcodes.H_INVOKEINTERFACE
        && OBJECT_METHODS.contains(handle.getName() + handle.getDesc())) {
      return Opcodes.H_INVOKEVIRTUAL
          + formatReference(OBJECT_CLASS, handle.getName(), handle.getDesc());
    }
    MethodBody target =
        handle.getOwner().equals(owner.name)
            ? hierarchy.resolveMethod(owner.name, handle.getName(), handle.getDesc())
            : null;
    return target != null && isLambda(target.node())
        ? formatMethod(owner, target.node())
        : handle.getTag() + formatReference(handle.getOwner(), handle.getName(), handle.getDesc());
  }

  private String formatReference(String owner, String name, String descriptor) {
    return formatClass(owner) + "." + name + removeNumbers(descriptor);
  }

  /** A local class is part of the method that uses it, with its unreachable methods too. */
  private String formatClass(String name) {
    ClassNode node = isLocalClass(name) ? hierarchy.findClass(name) : null;
    if (node == null) {
      return removeNumbers(name);
    }
    String known = localClassHashes.putIfAbsent(name, "");
    if (known != null) {
      return known;
    }
    Map<String, String> members = new TreeMap<>();
    node.fields.forEach(field -> members.put(field.name, formatField(field)));
    for (MethodNode method : node.methods) {
      if (!isLambda(method)) {
        members.put(method.name + removeNumbers(method.desc), formatMethod(node, method));
      }
    }
    String hash =
        computeHash(List.of(formatDeclaration(node), formatClass(node.superName), members));
    localClassHashes.put(name, hash);
    return hash;
  }

  /** The compiler chooses between the two instructions by the density of the case numbers. */
  private static String formatSwitch(
      AbstractInsnNode instruction, Map<Integer, String> names, ToIntFunction<LabelNode> offsets) {
    List<Integer> keys;
    List<LabelNode> labels;
    int defaultOffset;
    if (instruction instanceof TableSwitchInsnNode table) {
      keys = IntStream.rangeClosed(table.min, table.max).boxed().toList();
      labels = table.labels;
      defaultOffset = offsets.applyAsInt(table.dflt);
    } else {
      LookupSwitchInsnNode lookup = (LookupSwitchInsnNode) instruction;
      keys = lookup.keys;
      labels = lookup.labels;
      defaultOffset = offsets.applyAsInt(lookup.dflt);
    }
    Map<String, Integer> cases = new TreeMap<>();
    for (int index = 0; index < keys.size(); index++) {
      int offset = offsets.applyAsInt(labels.get(index));
      if (offset != defaultOffset) {
        cases.put(names.getOrDefault(keys.get(index), keys.get(index).toString()), offset);
      }
    }
    return "switch " + cases + defaultOffset;
  }

  /** A switch over an enum of the same top-level class has no switch map, and uses the ordinals. */
  private Map<Integer, String> readOrdinals(AbstractInsnNode selector) {
    Map<Integer, String> names = new HashMap<>();
    if (selector instanceof MethodInsnNode call && call.name.equals("ordinal")) {
      ClassNode owner = hierarchy.findClass(call.owner);
      if (owner != null) {
        owner.fields.stream()
            .filter(field -> (field.access & Opcodes.ACC_ENUM) != 0)
            .forEach(field -> names.put(names.size(), field.name));
      }
    }
    return names;
  }

  /** Reads the statements {@code MAP[CONSTANT.ordinal()] = NUMBER} that fill a switch map. */
  private Map<Integer, String> readSwitchMap(FieldInsnNode switchMap) {
    Map<Integer, String> names = new HashMap<>();
    MethodBody initializer = hierarchy.resolveMethod(switchMap.owner, "<clinit>", "()V");
    if (initializer == null) {
      return names;
    }
    for (AbstractInsnNode node : initializer.node().instructions) {
      if (node instanceof FieldInsnNode map
          && map.name.equals(switchMap.name)
          && map.getNext() instanceof FieldInsnNode constant
          && constant.getNext() instanceof MethodInsnNode ordinal) {
        AbstractInsnNode number = ordinal.getNext();
        names.put(
            number instanceof IntInsnNode push
                ? push.operand
                : number.getOpcode() - Opcodes.ICONST_0,
            constant.name);
      }
    }
    return names;
  }

  private static Map<LabelNode, Integer> computeLabelIndexes(MethodNode method) {
    Map<LabelNode, Integer> indexes = new HashMap<>();
    int index = 0;
    for (AbstractInsnNode node : method.instructions) {
      if (node instanceof LabelNode label) {
        indexes.put(label, index);
      } else if (node.getOpcode() >= 0) {
        index++;
      }
    }
    return indexes;
  }

  private static String formatAnnotations(@Nullable List<AnnotationNode> annotations) {
    return annotations == null
        ? ""
        : String.join(
            "",
            annotations.stream()
                .filter(annotation -> !annotation.desc.startsWith("L" + SDK_PACKAGE))
                .filter(annotation -> !annotation.desc.equals("Ljava/lang/Deprecated;"))
                .map(CanonicalCode::formatValue)
                .sorted()
                .toList());
  }

  private static String formatValue(@Nullable Object value) {
    if (value instanceof AnnotationNode annotation) {
      return annotation.desc + formatValue(annotation.values);
    } else if (value instanceof List<?> values) {
      return values.stream().map(CanonicalCode::formatValue).toList().toString();
    } else if (value != null && value.getClass().isArray()) {
      return formatValue(
          IntStream.range(0, Array.getLength(value))
              .mapToObj(index -> Array.get(value, index))
              .toList());
    }
    return String.valueOf(value);
  }

  private static String removeNumbers(String name) {
    return CLASS_NUMBER.matcher(name).replaceAll("\\$");
  }

  private static String computeHash(List<?> parts) {
    return HexFormat.of().formatHex(Hashes.createSha256().digest(parts.toString().getBytes(UTF_8)));
  }
}
