package io.pinlog.engine.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.pinlog.api.Hashes;
import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import io.pinlog.engine.check.ClassHierarchy.MethodSignature;
import io.pinlog.engine.loading.ReleaseArchive;
import io.pinlog.sdk.Effect;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Divides the code of a handler, converter or projector into members, and hashes each.
 *
 * <p>A change of behavior must change a member that the code has both before and after it. A member
 * that only one side has is no change, so code can be added, moved and removed freely. What takes
 * effect without a change of a caller is therefore a member even while it is undeclared: an
 * override, a static initializer, and a setting of an effect.
 */
final class MemberFingerprints {
  static final String UNDECLARED = "undeclared";

  private final Reachability reachability;
  private final ClassHierarchy hierarchy;
  private final ClassHierarchy withLibraries;
  private final CanonicalCode code;
  private final Map<String, Long> fingerprints = new TreeMap<>();

  private MemberFingerprints(Reachability reachability, ClassHierarchy withLibraries) {
    this.reachability = reachability;
    this.withLibraries = withLibraries;
    hierarchy = reachability.getHierarchy();
    code = new CanonicalCode(hierarchy);
  }

  /** The members of nested libraries are omitted, since each library has a history of its own. */
  static Map<String, Long> computeFingerprints(
      Reachability reachability, ClassHierarchy withLibraries, ReleaseArchive archive) {
    MemberFingerprints members = new MemberFingerprints(reachability, withLibraries);
    for (ClassNode node : reachability.getClasses()) {
      if (members.hasMembers(node)) {
        members.addDeclarations(node);
        members.addInitializers(node);
      }
    }
    members.listCalledClasses().stream().filter(members::hasMembers).forEach(members::addMethods);
    for (String resource : Fingerprints.listResources(reachability, archive)) {
      members.fingerprints.put(resource, computeHash(requireNonNull(archive.readEntry(resource))));
    }
    return members.fingerprints;
  }

  private boolean hasMembers(ClassNode node) {
    return !CanonicalCode.isLocalClass(node.name) && !withLibraries.isLibraryClass(node.name);
  }

  /** The call of an inherited static method does not reach the class that it names. */
  private Set<ClassNode> listCalledClasses() {
    Set<ClassNode> classes = new LinkedHashSet<>(reachability.getClasses());
    for (CallPath path : reachability.getPaths()) {
      for (AbstractInsnNode instruction : path.method().node().instructions) {
        if (instruction instanceof MethodInsnNode call
            && call.getOpcode() == Opcodes.INVOKESTATIC) {
          Optional.ofNullable(hierarchy.findClass(call.owner)).ifPresent(classes::add);
        }
      }
    }
    return classes;
  }

  private void addDeclarations(ClassNode node) {
    addMember(node, "", CanonicalCode.formatDeclaration(node));
    for (FieldNode field : node.fields) {
      if (!isStatic(field) || reachability.isAccessed(field)) {
        addMember(node, "." + field.name + ":" + field.desc, CanonicalCode.formatField(field));
      }
    }
    if (node.visibleAnnotations != null) {
      node.visibleAnnotations.stream()
          .filter(annotation -> annotation.desc.equals(Type.getDescriptor(Effect.class)))
          .forEach(annotation -> addSettings(node, annotation));
    }
  }

  private void addSettings(ClassNode node, AnnotationNode effect) {
    for (Method setting : Effect.class.getDeclaredMethods()) {
      if (setting.getDefaultValue() != null) {
        int index = effect.values.indexOf(setting.getName());
        boolean isDeclared = index >= 0 && index % 2 == 0;
        addMember(
            node,
            " @Effect." + setting.getName(),
            String.valueOf(isDeclared ? effect.values.get(index + 1) : setting.getDefaultValue()));
      }
    }
  }

  /**
   * An initializer's name has the class's fields, so that the removal of one restores no earlier
   * initializer. Its {@link InitializerMembers parts} are members too.
   */
  private void addInitializers(ClassNode node) {
    String staticName = ".<clinit>" + formatFieldNames(node, /* isStatic= */ true);
    if (node.methods.stream().noneMatch(method -> method.name.equals("<clinit>"))) {
      addMember(node, staticName, UNDECLARED);
    }
    for (MethodNode method : node.methods) {
      if (method.name.startsWith("<")
          && reachability.containsMethod(new MethodBody(node, method))) {
        boolean isStatic = method.name.equals("<clinit>");
        addMember(
            node,
            isStatic ? staticName : ".<init>" + method.desc + formatFieldNames(node, false),
            code.formatMethod(node, method));
        String suffix = isStatic ? "" : " in <init>" + method.desc;
        new InitializerMembers(hierarchy, node, method)
            .formatMembers(code.listInstructions(node, method))
            .forEach((name, text) -> addMember(node, "." + name + suffix, text));
      }
    }
  }

  /** A method's fingerprint is that of the code which a call runs, whichever class declares it. */
  private void addMethods(ClassNode node) {
    if (reachability.isInstantiated(node.name)) {
      for (MethodSignature method : withLibraries.listForeignMethods(node.name)) {
        MethodBody body = hierarchy.resolveMethod(node.name, method.name(), method.descriptor());
        if (body == null || withLibraries.isLibraryClass(body.owner().name)) {
          addMember(node, "." + method.name() + method.descriptor(), UNDECLARED);
        }
      }
    }
    for (String supertype : hierarchy.getSupertypes(node.name)) {
      ClassNode owner = hierarchy.findClass(supertype);
      if (owner == null || withLibraries.isLibraryClass(supertype)) {
        continue;
      }
      for (MethodNode method : owner.methods) {
        MethodBody body = new MethodBody(owner, method);
        if (!method.name.startsWith("<")
            && !CanonicalCode.isLambda(method)
            && (supertype.equals(node.name) || (method.access & Opcodes.ACC_PRIVATE) == 0)
            && reachability.containsMethod(body)
            && body.equals(hierarchy.resolveMethod(node.name, method.name, method.desc))) {
          addMember(node, "." + method.name + method.desc, code.formatMethod(owner, method));
        }
      }
    }
  }

  private void addMember(ClassNode node, String suffix, String text) {
    fingerprints.put(node.name.replace('/', '.') + suffix, computeHash(text.getBytes(UTF_8)));
  }

  private static String formatFieldNames(ClassNode node, boolean isStatic) {
    return node.fields.stream()
        .filter(field -> isStatic(field) == isStatic && (!isStatic || field.value == null))
        .map(field -> field.name)
        .sorted()
        .collect(Collectors.joining(", ", " of {", "}"));
  }

  private static boolean isStatic(FieldNode field) {
    return (field.access & Opcodes.ACC_STATIC) != 0;
  }

  static long computeHash(byte[] bytes) {
    return ByteBuffer.wrap(Hashes.createSha256().digest(bytes)).getLong();
  }
}
