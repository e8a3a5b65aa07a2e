package io.pinlog.engine.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.pinlog.api.Hashes;
import io.pinlog.engine.check.CanonicalCode.Instruction;
import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import io.pinlog.engine.check.ClassHierarchy.MethodSignature;
import io.pinlog.engine.loading.ReleaseArchive;
import io.pinlog.sdk.Effect;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Divides the code of a handler, converter or projector into members, and hashes each.
 *
 * <p>A change of behavior must change a member that the code has both before and after it. A member
 * that only one side has is no change, so code can be added, moved and removed freely. What takes
 * effect without a change of a caller is therefore a member even while it is undeclared: an
 * override, a static initializer, and a setting of an effect.
 */
final class MemberFingerprints {
  private static final String UNDECLARED = "undeclared";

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
   * initializer. The assignments and mutations of each field are a member too, which other fields
   * do not affect.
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
        addAssignments(node, method, isStatic ? "" : " in <init>" + method.desc);
      }
    }
  }

  private void addAssignments(ClassNode node, MethodNode initializer, String suffix) {
    Map<String, StringBuilder> assignments = new TreeMap<>();
    // The statements since the last assignment, which may compute the next one's value.
    List<Instruction> pending = new ArrayList<>();
    for (List<Instruction> statement : listStatements(node, initializer)) {
      FieldNode receiver = findReceiverField(node, statement);
      if (receiver != null) {
        // A call of forEach only reads its receiver, usually to fill another field.
        if (!(statement.get(statement.size() - 1).node() instanceof MethodInsnNode call
            && call.name.equals("forEach"))) {
          appendAssignment(assignments, receiver, statement);
        }
        continue;
      }
      for (Instruction instruction : statement) {
        pending.add(instruction);
        FieldNode field = findField(node, instruction.node(), Opcodes.PUTFIELD, Opcodes.PUTSTATIC);
        if (field != null) {
          appendAssignment(assignments, field, removeOrdinal(field, pending));
        }
        if (field != null
            || (instruction.node() instanceof MethodInsnNode call
                && initializer.name.equals("<init>")
                && call.name.equals("<init>")
                && call.owner.equals(node.superName))) {
          pending.clear();
        }
      }
    }
    assignments.forEach((name, text) -> addMember(node, "." + name + suffix, text.toString()));
  }

  private void appendAssignment(
      Map<String, StringBuilder> assignments, FieldNode field, List<Instruction> instructions) {
    if (!isStatic(field) || reachability.isAccessed(field)) {
      StringBuilder text = assignments.computeIfAbsent(field.name, name -> new StringBuilder());
      instructions.forEach(instruction -> text.append(instruction.text()).append('\n'));
    }
  }

  /** Splits {@code method} wherever its operand stack is empty. */
  private List<List<Instruction>> listStatements(ClassNode node, MethodNode method) {
    List<Instruction> instructions = code.listInstructions(node, method);
    Frame<BasicValue>[] frames;
    try {
      frames = new Analyzer<>(new BasicInterpreter()).analyze(node.name, method);
    } catch (AnalyzerException e) {
      // The JVM's verifier rejects such a class, so none of its statements runs.
      return List.of(instructions);
    }
    List<List<Instruction>> statements = new ArrayList<>();
    for (Instruction instruction : instructions) {
      Frame<BasicValue> frame = frames[method.instructions.indexOf(instruction.node())];
      if (frame == null || frame.getStackSize() == 0) {
        statements.add(new ArrayList<>());
      }
      statements.get(statements.size() - 1).add(instruction);
    }
    return statements;
  }

  /**
   * Finds the field of a statement such as {@code RATES.put(key, value)} or {@code rates[0] = 1}.
   */
  private @Nullable FieldNode findReceiverField(ClassNode node, List<Instruction> statement) {
    AbstractInsnNode last = statement.get(statement.size() - 1).node();
    int opcode = last.getOpcode();
    boolean isMutation =
        last instanceof MethodInsnNode call
            ? !call.name.equals("<init>")
            : opcode == Opcodes.POP
                || opcode == Opcodes.POP2
                || (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE);
    if (!isMutation || statement.size() < 2) {
      return null;
    }
    int index = statement.get(0).node().getOpcode() == Opcodes.ALOAD ? 1 : 0;
    return findField(node, statement.get(index).node(), Opcodes.GETFIELD, Opcodes.GETSTATIC);
  }

  /**
   * An enum constant's ordinal, which follows its name, changes with the other constants. The
   * enum's initializer covers their order.
   */
  private static List<Instruction> removeOrdinal(FieldNode field, List<Instruction> assignment) {
    if ((field.access & Opcodes.ACC_ENUM) != 0) {
      for (int index = 0; index < assignment.size(); index++) {
        if (assignment.get(index).node() instanceof LdcInsnNode name
            && field.name.equals(name.cst)) {
          List<Instruction> result = new ArrayList<>(assignment);
          result.remove(index + 1);
          return result;
        }
      }
    }
    return assignment;
  }

  private @Nullable FieldNode findField(
      ClassNode node, AbstractInsnNode instruction, int instanceOpcode, int staticOpcode) {
    return instruction instanceof FieldInsnNode access
            && (access.getOpcode() == instanceOpcode || access.getOpcode() == staticOpcode)
            && access.owner.equals(node.name)
        ? hierarchy.resolveField(access)
        : null;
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
        .filter(field -> isStatic(field) == isStatic && field.value == null)
        .map(field -> field.name)
        .sorted()
        .collect(Collectors.joining(", ", " of {", "}"));
  }

  private static boolean isStatic(FieldNode field) {
    return (field.access & Opcodes.ACC_STATIC) != 0;
  }

  private static long computeHash(byte[] bytes) {
    return ByteBuffer.wrap(Hashes.createSha256().digest(bytes)).getLong();
  }
}
