package io.pinlog.engine.check;

import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import io.pinlog.engine.check.ClassHierarchy.MethodSignature;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * The release code that a set of root classes can execute, by rapid type analysis: a virtual call
 * reaches an override only if reachable code instantiates its class.
 */
final class Reachability {
  /** Code is visited at most twice: once on behalf of static initializers, and once for steps. */
  private record Visit<T>(T target, boolean initializing) {}

  private record VirtualCall(String name, String descriptor, boolean initializing) {}

  private record CallSite(@Nullable CallPath path, int line) {
    boolean isInitializing() {
      return path != null && path.initializing();
    }
  }

  private final ClassHierarchy hierarchy;
  private final Map<Visit<MethodBody>, CallPath> paths = new LinkedHashMap<>();
  private final Map<String, ClassNode> classes = new TreeMap<>();
  private final Set<FieldNode> accessedFields = new HashSet<>();
  private final Set<Visit<String>> instantiations = new HashSet<>();
  private final Map<String, Set<String>> instantiatedSubtypes = new HashMap<>();
  private final Map<String, Map<VirtualCall, CallSite>> virtualCallsByOwner = new HashMap<>();
  private final Deque<CallPath> pending = new ArrayDeque<>();
  private final List<MethodBody> deferredInitializers = new ArrayList<>();
  private boolean defersInitializers;

  /** Treats every root class as instantiated, and each of its methods as called. */
  Reachability(ClassHierarchy hierarchy, List<Class<?>> roots) {
    this.hierarchy = hierarchy;
    CallSite entry = new CallSite(null, 0);
    for (Class<?> root : roots) {
      instantiateClass(Type.getInternalName(root), entry);
    }
    // Callbacks are traversed first, so that a reported path starts at one if possible.
    traversePending();
    for (Class<?> root : roots) {
      ClassNode node = hierarchy.findClass(Type.getInternalName(root));
      if (node != null) {
        node.methods.forEach(method -> reachMethod(new MethodBody(node, method), entry));
      }
    }
    traversePending();
  }

  /** Treats each class as instantiated by a codec, which may call any of its constructors. */
  void addDecodedClasses(List<Class<?>> decodedClasses) {
    CallSite entry = new CallSite(null, 0);
    for (Class<?> type : decodedClasses) {
      ClassNode node = hierarchy.findClass(Type.getInternalName(type));
      if (node != null) {
        instantiateClass(node.name, entry);
        node.methods.stream()
            .filter(method -> method.name.equals("<init>"))
            .forEach(method -> reachMethod(new MethodBody(node, method), entry));
      }
    }
    traversePending();
  }

  /** Treats a class as instantiated by the constructor with {@code descriptor}. */
  void addConstruction(String className, String descriptor) {
    CallSite entry = new CallSite(null, 0);
    instantiateClass(className, entry);
    reachMethod(hierarchy.resolveMethod(className, "<init>", descriptor), entry);
    traversePending();
  }

  /** Treats {@code method} as called. */
  void addCall(Method method) {
    reachMethod(
        hierarchy.resolveMethod(
            Type.getInternalName(method.getDeclaringClass()),
            method.getName(),
            Type.getMethodDescriptor(method)),
        new CallSite(null, 0));
    traversePending();
  }

  /** Follows virtual calls into {@code receiverClasses}. One that gets no call stays unreached. */
  void addReceiverClasses(List<Class<?>> receiverClasses) {
    receiverClasses.forEach(type -> addReceiverClass(Type.getInternalName(type)));
    traversePending();
  }

  /**
   * Reaches the overrides of libraries' methods, which a hierarchy without libraries does not show.
   * Returns whether that has added code.
   */
  boolean addLibraryCallbacks(ClassHierarchy withLibraries) {
    int pathCount = paths.size();
    Set<String> visited = new HashSet<>();
    for (int count = -1; count < instantiations.size(); ) {
      count = instantiations.size();
      for (String name : instantiations.stream().map(Visit::target).sorted().toList()) {
        if (visited.add(name)) {
          for (MethodSignature method : withLibraries.listForeignMethods(name)) {
            reachMethod(
                hierarchy.resolveMethod(name, method.name(), method.descriptor()),
                new CallSite(null, 0));
          }
        }
      }
      traversePending();
    }
    return paths.size() > pathCount;
  }

  /**
   * Leaves static initializers to {@link #addObservableInitializers}, except those of enums, whose
   * constants a codec can supply, and of synthetic classes, which hold the tables of enum switches.
   */
  void deferInitializers() {
    defersInitializers = true;
  }

  /**
   * Reaches all deferred initializers if reachable code accesses a static field other than an enum
   * constant or a synthetic one, because any of them may modify that field's value.
   */
  void addObservableInitializers() {
    defersInitializers = false;
    int mask = Opcodes.ACC_STATIC | Opcodes.ACC_ENUM | Opcodes.ACC_SYNTHETIC;
    if (accessedFields.stream().anyMatch(field -> (field.access & mask) == Opcodes.ACC_STATIC)) {
      deferredInitializers.forEach(method -> reachMethod(method, new CallSite(null, 0)));
      traversePending();
    }
  }

  ClassHierarchy getHierarchy() {
    return hierarchy;
  }

  boolean isInstantiated(String name) {
    return instantiations.contains(new Visit<>(name, false))
        || instantiations.contains(new Visit<>(name, true));
  }

  Collection<CallPath> getPaths() {
    return paths.values();
  }

  /** Returns the referenced classes in order of name. */
  Collection<ClassNode> getClasses() {
    return classes.values();
  }

  boolean containsMethod(MethodBody method) {
    return paths.containsKey(new Visit<>(method, false))
        || paths.containsKey(new Visit<>(method, true));
  }

  Set<String> getInstantiatedSubtypes(String name) {
    return instantiatedSubtypes.getOrDefault(name, Set.of());
  }

  boolean isAccessed(FieldNode field) {
    return accessedFields.contains(field);
  }

  private void traversePending() {
    while (!pending.isEmpty()) {
      CallPath path = pending.remove();
      CallSite site = new CallSite(path, 0);
      for (AbstractInsnNode instruction : path.method().node().instructions) {
        if (instruction instanceof LineNumberNode lineNumber) {
          site = new CallSite(path, lineNumber.line);
        } else {
          traverseInstruction(instruction, site);
        }
      }
    }
  }

  private void traverseInstruction(AbstractInsnNode instruction, CallSite site) {
    int opcode = instruction.getOpcode();
    if (instruction instanceof MethodInsnNode call) {
      callMethod(
          call.owner,
          call.name,
          call.desc,
          opcode == Opcodes.INVOKEVIRTUAL || opcode == Opcodes.INVOKEINTERFACE,
          site);
    } else if (instruction instanceof FieldInsnNode access) {
      referenceClass(access.owner, site);
      FieldNode field = hierarchy.resolveField(access);
      if (field != null) {
        accessedFields.add(field);
      }
    } else if (instruction instanceof TypeInsnNode type && opcode == Opcodes.NEW) {
      instantiateClass(type.desc, site);
    } else if (instruction instanceof LdcInsnNode constant) {
      traverseConstant(constant.cst, site);
    } else if (instruction instanceof InvokeDynamicInsnNode call) {
      if (call.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")) {
        // A lambda inherits the default methods of its interface.
        instantiateClass(Type.getReturnType(call.desc).getInternalName(), site);
      }
      traverseConstant(call.bsm, site);
      Stream.of(call.bsmArgs).forEach(argument -> traverseConstant(argument, site));
    }
  }

  private void traverseConstant(Object constant, CallSite site) {
    if (constant instanceof Type type && type.getSort() == Type.OBJECT) {
      referenceClass(type.getInternalName(), site);
    } else if (constant instanceof Handle handle && handle.getTag() >= Opcodes.H_INVOKEVIRTUAL) {
      if (handle.getTag() == Opcodes.H_NEWINVOKESPECIAL) {
        instantiateClass(handle.getOwner(), site);
      }
      callMethod(
          handle.getOwner(),
          handle.getName(),
          handle.getDesc(),
          handle.getTag() == Opcodes.H_INVOKEVIRTUAL
              || handle.getTag() == Opcodes.H_INVOKEINTERFACE,
          site);
    } else if (constant instanceof ConstantDynamic dynamic) {
      traverseConstant(dynamic.getBootstrapMethod(), site);
      for (int index = 0; index < dynamic.getBootstrapMethodArgumentCount(); index++) {
        traverseConstant(dynamic.getBootstrapMethodArgument(index), site);
      }
    }
  }

  private void callMethod(
      String owner, String name, String descriptor, boolean virtual, CallSite site) {
    MethodBody declared = hierarchy.resolveMethod(owner, name, descriptor);
    if (!virtual || (declared != null && (declared.node().access & Opcodes.ACC_PRIVATE) != 0)) {
      reachMethod(declared, site);
      return;
    }
    VirtualCall call = new VirtualCall(name, descriptor, site.isInitializing());
    if (virtualCallsByOwner
            .computeIfAbsent(owner, key -> new LinkedHashMap<>())
            .putIfAbsent(call, site)
        == null) {
      for (String subtype : getInstantiatedSubtypes(owner)) {
        reachMethod(hierarchy.resolveMethod(subtype, name, descriptor), site);
      }
    }
  }

  private void instantiateClass(String name, CallSite site) {
    if (hierarchy.findClass(name) == null
        || !instantiations.add(new Visit<>(name, site.isInitializing()))) {
      return;
    }
    referenceClass(name, site);
    hierarchy.listCallbacks(name).forEach(callback -> reachMethod(callback, site));
    addReceiverClass(name);
  }

  private void addReceiverClass(String name) {
    for (String supertype : hierarchy.getSupertypes(name)) {
      instantiatedSubtypes.computeIfAbsent(supertype, key -> new LinkedHashSet<>()).add(name);
      virtualCallsByOwner
          .getOrDefault(supertype, Map.of())
          .forEach(
              (call, callSite) ->
                  reachMethod(
                      hierarchy.resolveMethod(name, call.name(), call.descriptor()), callSite));
    }
  }

  private void referenceClass(String name, CallSite site) {
    for (String supertype : hierarchy.getSupertypes(name)) {
      ClassNode node = hierarchy.findClass(supertype);
      if (node != null && classes.put(supertype, node) == null) {
        node.methods.stream()
            .filter(method -> method.name.equals("<clinit>"))
            .forEach(method -> reachInitializer(new MethodBody(node, method), site));
      }
    }
  }

  private void reachInitializer(MethodBody initializer, CallSite site) {
    if (defersInitializers
        && (initializer.owner().access & (Opcodes.ACC_ENUM | Opcodes.ACC_SYNTHETIC)) == 0) {
      deferredInitializers.add(initializer);
    } else {
      reachMethod(initializer, site);
    }
  }

  private void reachMethod(@Nullable MethodBody method, CallSite site) {
    // A root's method that only its static initializer calls must keep that classification.
    if (method == null || (site.path() == null && containsMethod(method))) {
      return;
    }
    boolean initializing = site.isInitializing() || method.node().name.equals("<clinit>");
    CallPath path = new CallPath(method, site.path(), site.line(), initializing);
    if (paths.putIfAbsent(new Visit<>(method, initializing), path) == null) {
      pending.add(path);
      referenceClass(method.owner().name, site);
    }
  }
}
