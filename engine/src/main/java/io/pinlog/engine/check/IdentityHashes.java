package io.pinlog.engine.check;

import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import java.util.Currency;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;

/** Decides from a static type whether a value's hash code differs between JVM runs. */
final class IdentityHashes {
  private static final Pattern CLASS_IN_SIGNATURE = Pattern.compile("(?<![\\w/$])L([^;<]+)");

  private final ClassHierarchy hierarchy;
  private final Reachability reachability;
  private final Set<MethodBody> identityHashMethods = new HashSet<>();
  private final Map<Type, Boolean> results = new HashMap<>();
  private final Map<Type, Boolean> stringResults = new HashMap<>();

  IdentityHashes(ClassHierarchy hierarchy, Reachability reachability) {
    this.hierarchy = hierarchy;
    this.reachability = reachability;
  }

  /** Records a {@code hashCode} method that uses an identity hash. Returns whether that is new. */
  boolean addIdentityHashMethod(MethodBody method) {
    boolean added = identityHashMethods.add(method);
    if (added) {
      results.clear();
      stringResults.clear();
    }
    return added;
  }

  boolean hasIdentityHash(Type type) {
    return results.computeIfAbsent(type, key -> hasIdentityHash(key, new HashSet<>()));
  }

  private boolean hasIdentityHash(Type type, Set<String> visited) {
    if (type.getSort() != Type.OBJECT) {
      return type.getSort() == Type.ARRAY;
    }
    ClassNode node = hierarchy.findClass(type.getInternalName());
    if (node == null) {
      return ClassHierarchy.loadExternalClass(type.getInternalName())
          .filter(
              external ->
                  external.isEnum()
                      || external == Enum.class
                      || external == Class.class
                      || external == Currency.class)
          .isPresent();
    } else if ((node.access & Opcodes.ACC_ENUM) != 0) {
      return true;
    } else if (!visited.add(node.name)) {
      return false;
    } else if ((node.access & Opcodes.ACC_ABSTRACT) != 0) {
      // A library's abstract types have too many unrelated implementations.
      return !hierarchy.isLibraryClass(node.name)
          && reachability.getInstantiatedSubtypes(node.name).stream()
              .anyMatch(subtype -> hasIdentityHash(Type.getObjectType(subtype), visited));
    }
    MethodBody hashCode = hierarchy.resolveMethod(node.name, "hashCode", "()I");
    if (hashCode == null) {
      return inheritsOnlyFromObject(node);
    }
    return isGenerated(hashCode)
        ? listComponentTypes(node).anyMatch(component -> hasIdentityHash(component, visited))
        : identityHashMethods.contains(hashCode);
  }

  /** Like {@link #hasIdentityString}, but also searches the components that a record prints. */
  boolean containsIdentityString(Type type) {
    return stringResults.computeIfAbsent(type, key -> containsIdentityString(key, new HashSet<>()));
  }

  private boolean containsIdentityString(Type type, Set<Type> visited) {
    if (hasIdentityString(type)) {
      return true;
    }
    MethodBody toString =
        type.getSort() == Type.OBJECT && visited.add(type)
            ? hierarchy.resolveMethod(type.getInternalName(), "toString", "()Ljava/lang/String;")
            : null;
    return toString != null
        && isGenerated(toString)
        && listComponentTypes(toString.owner())
            .anyMatch(component -> containsIdentityString(component, visited));
  }

  /** Returns whether {@code method} is one that the compiler has given to a record. */
  private static boolean isGenerated(MethodBody method) {
    return Stream.of(method.node().instructions.toArray())
        .anyMatch(
            instruction ->
                instruction instanceof InvokeDynamicInsnNode call
                    && call.name.equals(method.node().name));
  }

  private static Stream<Type> listComponentTypes(ClassNode node) {
    return node.fields.stream()
        .filter(field -> (field.access & Opcodes.ACC_STATIC) == 0)
        .flatMap(
            field ->
                Stream.concat(
                    Stream.of(Type.getType(field.desc)), listTypeArguments(field).stream()));
  }

  /** Returns whether {@code toString} is that of {@code Object}, and prints an identity hash. */
  boolean hasIdentityString(Type type) {
    if (type.getSort() != Type.OBJECT) {
      return type.getSort() == Type.ARRAY;
    }
    ClassNode node = hierarchy.findClass(type.getInternalName());
    return node != null
        && (node.access & Opcodes.ACC_ABSTRACT) == 0
        && inheritsOnlyFromObject(node)
        && hierarchy.resolveMethod(node.name, "toString", "()Ljava/lang/String;") == null
        && hasIdentityHash(type);
  }

  /** Returns the classes in the type arguments of a JDK container field, nested ones included. */
  static List<Type> listTypeArguments(FieldNode field) {
    return listTypeArguments(field.signature);
  }

  static List<Type> listTypeArguments(@Nullable String signature) {
    return signature == null || !signature.startsWith("Ljava/util/")
        ? List.of()
        : CLASS_IN_SIGNATURE
            .matcher(signature)
            .results()
            .skip(1)
            .map(match -> Type.getObjectType(match.group(1)))
            .toList();
  }

  private boolean inheritsOnlyFromObject(ClassNode node) {
    return hierarchy.getSupertypes(node.name).stream()
        .filter(supertype -> hierarchy.findClass(supertype) == null)
        .findFirst()
        .filter("java/lang/Object"::equals)
        .isPresent();
  }
}
