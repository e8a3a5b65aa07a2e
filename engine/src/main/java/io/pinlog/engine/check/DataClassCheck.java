package io.pinlog.engine.check;

import io.pinlog.sdk.Projection;
import io.pinlog.sdk.Workflow;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds what the engine's JSON form would silently discard from a state or an event: a collection's
 * own order, and the annotations of JSON libraries.
 */
final class DataClassCheck {
  private static final Pattern JSON_ANNOTATION =
      Pattern.compile(
          "L(com/fasterxml/jackson|tools/jackson|com/google/gson|com/squareup/moshi|(javax|jakarta)/json/bind)/");
  private static final Pattern KEY_CLASS = Pattern.compile("Ljava/util/(?:Set|Map)<L([^;<]+)");
  private static final Pattern JDK_VALUE_CLASS =
      Pattern.compile(
          "java/(lang/(String|Character|Short|Integer|Long|Float|Double)|math/Big\\w+|time/(?!(Month|DayOfWeek)$)\\w+|util/(UUID|Optional|List|Set|Map))");
  private static final Pattern STATE_METHOD =
      Pattern.compile(
          "createInitialState|applyEvent|applyRowChange|completeImport|createView|mergeRows");

  private final ClassHierarchy hierarchy;
  private final Map<String, ClassNode> dataClasses = new TreeMap<>();

  /** The classes in whose fields a tree of enums keeps the order of their declaration. */
  private final Set<String> naturalOrderClasses = new HashSet<>();

  /** No input, projector or state of engine version 1 has one of {@code stateOnlyClasses}. */
  DataClassCheck(
      ClassHierarchy hierarchy,
      List<Class<?>> roots,
      Set<Class<?>> stateOnlyClasses,
      Map<ClassHierarchy.MethodBody, MethodFlow> flows) {
    this.hierarchy = hierarchy;
    stateOnlyClasses.forEach(type -> naturalOrderClasses.add(Type.getInternalName(type)));
    roots.stream()
        .filter(
            root ->
                !root.isAnnotationPresent(Workflow.class)
                    && !root.isAnnotationPresent(Projection.class))
        .forEach(root -> addDataClass(Type.getInternalName(root)));
    flows.forEach(this::addOutputClasses);
  }

  Set<String> getClassNames() {
    return dataClasses.keySet();
  }

  /** Returns whether the top operand of {@code instruction} becomes part of a state or an event. */
  boolean storesValue(ClassHierarchy.MethodBody method, AbstractInsnNode instruction) {
    return instruction instanceof FieldInsnNode access
        ? access.getOpcode() == Opcodes.PUTFIELD && dataClasses.containsKey(access.owner)
        : instruction.getOpcode() == Opcodes.ARETURN
            && STATE_METHOD.matcher(method.node().name).matches();
  }

  /** Returns whether {@code instruction} stores a collection whose order the engine replaces. */
  boolean discardsOrder(
      ValueFlow valueFlow, ClassHierarchy.MethodBody method, AbstractInsnNode instruction) {
    if (!storesValue(method, instruction)) {
      return false;
    }
    Set<AbstractValue> values = valueFlow.getOperandValues(method, instruction, 0);
    boolean keepsEnumOrder =
        instruction instanceof FieldInsnNode store
            && naturalOrderClasses.contains(store.owner)
            && !AbstractValue.containsProperty(
                values, AbstractValue.Property.WRAPPED, new HashSet<>());
    String signature = method.node().signature;
    if (instruction instanceof FieldInsnNode access) {
      FieldNode field = hierarchy.resolveField(access);
      signature = field == null ? null : field.signature;
    }
    return AbstractValue.containsProperty(
            values, AbstractValue.Property.CUSTOM_ORDER, new HashSet<>())
        || (signature != null
            && KEY_CLASS
                .matcher(signature)
                .results()
                .anyMatch(key -> hasOwnOrder(key.group(1), keepsEnumOrder))
            && AbstractValue.containsProperty(
                values, AbstractValue.Property.NATURAL_ORDER, new HashSet<>()));
  }

  /** Returns whether a state can hold a value of the class, which is not an enum. */
  boolean isCopiedOnRestore(String className) {
    ClassNode type = dataClasses.get(className);
    return type == null
        ? JDK_VALUE_CLASS.matcher(className).matches()
        : (type.access & Opcodes.ACC_ENUM) == 0;
  }

  List<String> findIgnoredAnnotations(Predicate<String> isTrusted) {
    Set<String> violations = new LinkedHashSet<>();
    for (ClassNode type : dataClasses.values()) {
      if (!isTrusted.test(type.name)) {
        addAnnotations(type.name, type.visibleAnnotations, violations);
        type.fields.forEach(
            field ->
                addAnnotations(type.name + "." + field.name, field.visibleAnnotations, violations));
        type.methods.forEach(
            method ->
                addAnnotations(
                    type.name + "." + method.name, method.visibleAnnotations, violations));
      }
    }
    return List.copyOf(violations);
  }

  private static void addAnnotations(
      String member, @Nullable List<AnnotationNode> annotations, Set<String> violations) {
    for (AnnotationNode annotation :
        annotations == null ? List.<AnnotationNode>of() : annotations) {
      if (JSON_ANNOTATION.matcher(annotation.desc).lookingAt()) {
        violations.add(
            "@%s on %s %s"
                .formatted(
                    annotation.desc.replaceAll(".*/|;", ""),
                    member.replace('/', '.'),
                    Hazard.JSON_ANNOTATION.getExplanation()));
      }
    }
  }

  /** The engine sorts enums by name, and the release's other classes by their JSON text. */
  private boolean hasOwnOrder(String keyClassName, boolean keepsEnumOrder) {
    ClassNode key = hierarchy.findClass(keyClassName);
    if (key == null || (key.access & Opcodes.ACC_ENUM) == 0) {
      return key != null;
    }
    List<String> names =
        key.fields.stream()
            .filter(field -> (field.access & Opcodes.ACC_ENUM) != 0)
            .map(field -> field.name)
            .toList();
    return !keepsEnumOrder && !names.equals(names.stream().sorted().toList());
  }

  /** Adds the views, and the classes of what the logic passes to its context. */
  private void addOutputClasses(ClassHierarchy.MethodBody method, MethodFlow flow) {
    for (AbstractInsnNode instruction : method.node().instructions) {
      if ((instruction instanceof MethodInsnNode call
              && call.owner.equals("io/pinlog/sdk/Context")
              && call.desc.contains("Ljava/lang/Object;)"))
          || (instruction.getOpcode() == Opcodes.ARETURN
              && method.node().name.equals("createView"))) {
        for (AbstractInsnNode source : flow.getOperandSources(instruction, 0)) {
          String name = flow.getSourceType(source).getInternalName();
          addDataClass(name);
          if (instruction instanceof MethodInsnNode call && !call.name.equals("completeWorkflow")) {
            Map<String, ClassNode> eventClasses = new TreeMap<>();
            collectDataClasses(hierarchy, name, eventClasses);
            naturalOrderClasses.removeAll(eventClasses.keySet());
          }
        }
      }
    }
  }

  private void addDataClass(String name) {
    collectDataClasses(hierarchy, name, dataClasses);
  }

  /** Adds the release's classes that the JSON form of class {@code name} can contain. */
  static void collectDataClasses(
      ClassHierarchy hierarchy, String name, Map<String, ClassNode> classes) {
    ClassNode type = hierarchy.findClass(name);
    if (type == null || classes.put(name, type) != null) {
      return;
    }
    collectDataClasses(hierarchy, type.superName, classes);
    if (type.permittedSubclasses != null) {
      type.permittedSubclasses.forEach(variant -> collectDataClasses(hierarchy, variant, classes));
    }
    for (FieldNode field : type.fields) {
      if ((field.access & Opcodes.ACC_STATIC) == 0 && (type.access & Opcodes.ACC_ENUM) == 0) {
        collectDataClasses(hierarchy, Type.getType(field.desc).getInternalName(), classes);
        IdentityHashes.listTypeArguments(field)
            .forEach(
                argument -> collectDataClasses(hierarchy, argument.getInternalName(), classes));
      }
    }
  }
}
