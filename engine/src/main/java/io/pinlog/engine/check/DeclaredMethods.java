package io.pinlog.engine.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pinlog.engine.loading.ReleaseArchive;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Tells a method that a JAR lacks from one that its code merely does not reach. It has a hash of
 * each class's name, and of the methods of the reachable classes, except generated ones.
 */
public final class DeclaredMethods {
  private static final String REACHABLE_SUFFIX = " is reachable";

  private final Set<Long> hashes;

  public DeclaredMethods(Collection<Long> hashes) {
    this.hashes = new TreeSet<>(hashes);
  }

  /** {@code memberName} is a key of a manifest's member fingerprints. */
  public boolean containsMethod(String memberName) {
    return memberName.contains("(") && hashes.contains(computeHash(memberName));
  }

  /** Is false if the method's class is unreachable, or if the JAR could not be analyzed. */
  public boolean lacksMethod(String memberName) {
    String className = memberName.substring(0, memberName.lastIndexOf('.'));
    return hashes.contains(computeHash(className + REACHABLE_SUFFIX))
        ? !containsMethod(memberName)
        : !hashes.isEmpty() && !hashes.contains(computeHash(className));
  }

  /** Returns whether a member's fingerprint is that of every undeclared override or initializer. */
  public static boolean isUndeclared(long fingerprint) {
    return fingerprint == computeHash(MemberFingerprints.UNDECLARED);
  }

  Set<Long> getHashes() {
    return hashes;
  }

  void addClassNames(ReleaseArchive archive) {
    for (String entry : archive.listEntries()) {
      if (entry.endsWith(".class") && archive.containsEntryOutsideLibraries(entry)) {
        hashes.add(computeHash(entry.substring(0, entry.lastIndexOf('.')).replace('/', '.')));
      }
    }
  }

  void addMethods(Reachability code) {
    ClassHierarchy hierarchy = code.getHierarchy();
    for (ClassNode node : code.getClasses()) {
      String className = node.name.replace('/', '.');
      if (hierarchy.isLibraryClass(node.name)
          || !hashes.add(computeHash(className + REACHABLE_SUFFIX))) {
        continue;
      }
      for (String supertype : hierarchy.getSupertypes(node.name)) {
        ClassNode owner = hierarchy.findClass(supertype);
        if (owner != null && !hierarchy.isLibraryClass(supertype)) {
          owner.methods.stream()
              .filter(method -> isHandwritten(owner, method))
              .forEach(
                  method -> hashes.add(computeHash(className + "." + method.name + method.desc)));
        }
      }
    }
  }

  /** Generated code recurs in a class that only has the name of a deleted one. */
  private static boolean isHandwritten(ClassNode owner, MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof InvokeDynamicInsnNode call
          && call.bsm.getOwner().equals("java/lang/runtime/ObjectMethods")) {
        return false;
      }
    }
    return !method.name.startsWith("<")
        && (method.access & Opcodes.ACC_SYNTHETIC) == 0
        && ((owner.access & Opcodes.ACC_ENUM) == 0 || !method.name.matches("values|valueOf"))
        && (owner.recordComponents == null
            || owner.recordComponents.stream()
                .noneMatch(
                    component ->
                        method.name.equals(component.name) && method.desc.startsWith("()")));
  }

  private static long computeHash(String name) {
    return MemberFingerprints.computeHash(name.getBytes(UTF_8));
  }
}
