package io.pinlog.engine.check;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.engine.loading.ReleaseArchive;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;

/** The parsed classes of one release. JDK and SDK classes are external. Not thread-safe. */
final class ClassHierarchy {
  /** A method that the release declares. */
  record MethodBody(ClassNode owner, MethodNode node) {}

  record MethodSignature(String name, String descriptor) {}

  private final Function<String, byte @Nullable []> fileReader;
  private final Predicate<String> isOwnFile;
  private final Map<String, Optional<ClassNode>> classes = new HashMap<>();
  private final Map<String, Set<String>> supertypes = new HashMap<>();

  ClassHierarchy(ReleaseArchive archive) {
    this(archive, /* includesLibraries= */ true);
  }

  /** Without {@code includesLibraries}, the classes of nested libraries are external too. */
  ClassHierarchy(ReleaseArchive archive, boolean includesLibraries) {
    this(
        file ->
            includesLibraries || archive.containsEntryOutsideLibraries(file)
                ? archive.readEntry(file)
                : null,
        archive::containsEntryOutsideLibraries);
  }

  /** {@code fileReader} returns null for the class file of an external class. */
  ClassHierarchy(Function<String, byte @Nullable []> fileReader, Predicate<String> isOwnFile) {
    this.fileReader = fileReader;
    this.isOwnFile = isOwnFile;
  }

  /** Returns the class with an internal name, or null if it is external. */
  @Nullable ClassNode findClass(String name) {
    return classes.computeIfAbsent(name, this::parseClass).orElse(null);
  }

  /** Returns {@code name}, its superclasses, then its interfaces, each up to an external type. */
  Set<String> getSupertypes(String name) {
    return supertypes.computeIfAbsent(name, this::collectSupertypes);
  }

  /** Returns the implementation that {@code owner} declares or inherits from the release. */
  @Nullable MethodBody resolveMethod(String owner, String name, String descriptor) {
    MethodBody resolved = null;
    for (ClassNode type : listInternalSupertypes(owner)) {
      for (MethodNode method : type.methods) {
        if (method.name.equals(name)
            && method.desc.equals(descriptor)
            && (method.access & Opcodes.ACC_ABSTRACT) == 0
            && (resolved == null || getSupertypes(type.name).contains(resolved.owner().name))) {
          resolved = new MethodBody(type, method);
        }
      }
    }
    return resolved;
  }

  @Nullable FieldNode resolveField(FieldInsnNode access) {
    return listInternalSupertypes(access.owner).stream()
        .flatMap(type -> type.fields.stream())
        .filter(field -> field.name.equals(access.name))
        .findFirst()
        .orElse(null);
  }

  /** Returns the methods of {@code name} that external code can call through a supertype. */
  List<MethodBody> listCallbacks(String name) {
    List<MethodBody> callbacks = new ArrayList<>();
    for (String supertype : getSupertypes(name)) {
      if (findClass(supertype) == null) {
        for (Method method : listOverridableMethods(supertype)) {
          MethodBody callback =
              resolveMethod(name, method.getName(), Type.getMethodDescriptor(method));
          if (callback != null) {
            callbacks.add(callback);
          }
        }
      }
    }
    return callbacks;
  }

  /** Returns the overridable methods that {@code name} has from libraries, the JDK or the SDK. */
  List<MethodSignature> listForeignMethods(String name) {
    List<MethodSignature> methods = new ArrayList<>();
    int mask = Opcodes.ACC_STATIC | Opcodes.ACC_PRIVATE | Opcodes.ACC_FINAL;
    for (String supertype : getSupertypes(name)) {
      ClassNode node = findClass(supertype);
      if (node == null) {
        listOverridableMethods(supertype).stream()
            .filter(method -> !Modifier.isFinal(method.getModifiers()))
            .map(method -> new MethodSignature(method.getName(), Type.getMethodDescriptor(method)))
            .forEach(methods::add);
      } else if (isLibraryClass(supertype)) {
        node.methods.stream()
            .filter(method -> (method.access & mask) == 0 && !method.name.startsWith("<"))
            .forEach(method -> methods.add(new MethodSignature(method.name, method.desc)));
      }
    }
    return methods;
  }

  boolean isLibraryClass(String name) {
    return !isOwnFile.test(name + ".class");
  }

  private List<ClassNode> listInternalSupertypes(String name) {
    return getSupertypes(name).stream()
        .flatMap(supertype -> Stream.ofNullable(findClass(supertype)))
        .toList();
  }

  private Set<String> collectSupertypes(String name) {
    Set<String> names = new LinkedHashSet<>();
    Deque<String> pending = new ArrayDeque<>(List.of(name));
    while (!pending.isEmpty()) {
      String current = pending.removeFirst();
      ClassNode node = findClass(current);
      if (names.add(current) && node != null) {
        pending.addFirst(node.superName);
        pending.addAll(node.interfaces);
      }
    }
    return names;
  }

  private Optional<ClassNode> parseClass(String name) {
    byte[] bytes =
        name.startsWith("java/") || name.startsWith("io/pinlog/sdk/")
            ? null
            : fileReader.apply(name + ".class");
    if (bytes == null) {
      return Optional.empty();
    }
    try {
      ClassNode node = new ClassNode();
      new ClassReader(bytes).accept(node, ClassReader.SKIP_FRAMES);
      return Optional.of(node);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new PinlogException(
          ErrorCode.RELEASE_REFUSED, "Cannot parse class " + name + ": " + e.getMessage(), e);
    }
  }

  private static List<Method> listOverridableMethods(String name) {
    List<Method> methods = new ArrayList<>();
    loadExternalClass(name)
        .ifPresent(
            external -> {
              methods.addAll(List.of(external.getMethods()));
              for (Class<?> type = external; type != null; type = type.getSuperclass()) {
                Stream.of(type.getDeclaredMethods())
                    .filter(method -> Modifier.isProtected(method.getModifiers()))
                    .forEach(methods::add);
              }
            });
    methods.removeIf(method -> Modifier.isStatic(method.getModifiers()));
    return methods;
  }

  static Optional<Class<?>> loadExternalClass(String name) {
    try {
      return Optional.of(
          Class.forName(name.replace('/', '.'), false, ClassHierarchy.class.getClassLoader()));
    } catch (ClassNotFoundException | LinkageError e) {
      // Libraries refer to optional dependencies. Code that needs a missing class cannot run.
      return Optional.empty();
    }
  }
}
