package io.pinlog.engine.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.engine.loading.ReleaseArchive;
import io.pinlog.engine.schema.Converter;
import io.pinlog.sdk.TimeZones;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LdcInsnNode;

/**
 * Hashes the bytecode and resources that a logic version can reach. Debug information, member
 * order, constant pool layout and unreachable code do not count, so rebuilding a JAR or adding
 * another version to it keeps the fingerprint.
 */
final class Fingerprints {
  private Fingerprints() {}

  static ByteString computeFingerprint(Reachability reachability, ReleaseArchive archive) {
    return computeFingerprint(reachability, archive, /* includesPermits= */ true);
  }

  static ByteString computeFingerprint(
      Reachability reachability, ReleaseArchive archive, boolean includesPermits) {
    MessageDigest digest = Hashes.createSha256();
    for (ClassNode node : reachability.getClasses()) {
      updateDigest(digest, writeClass(normalizeClass(node, reachability, includesPermits)));
    }
    return completeDigest(digest, reachability, archive);
  }

  private static ByteString completeDigest(
      MessageDigest digest, Reachability reachability, ReleaseArchive archive) {
    for (String resource : listResources(reachability, archive)) {
      updateDigest(digest, resource.getBytes(UTF_8));
      updateDigest(digest, requireNonNull(archive.readEntry(resource)));
    }
    return ByteString.copyFrom(digest.digest());
  }

  static Reachability analyzeConverter(
      Converter converter, List<Class<?>> receiverClasses, ClassHierarchy hierarchy) {
    Reachability reachability = new Reachability(hierarchy, List.of());
    reachability.deferInitializers();
    reachability.addDecodedClasses(List.of(converter.getSourceClass()));
    reachability.addReceiverClasses(receiverClasses);
    reachability.addCall(converter.method());
    reachability.addObservableInitializers();
    return reachability;
  }

  /**
   * Hashes what a converter can execute. Class declarations do not count, because that of the logic
   * differs in every version.
   */
  static ByteString computeConverterFingerprint(Reachability reachability, ReleaseArchive archive) {
    MessageDigest digest = Hashes.createSha256();
    for (ClassNode original : reachability.getClasses()) {
      ClassNode methods = new ClassNode();
      methods.visit(Opcodes.V17, 0, "Methods", null, "java/lang/Object", null);
      methods.methods =
          normalizeClass(original, reachability, /* includesPermits= */ false).methods;
      if (!methods.methods.isEmpty()) {
        updateDigest(digest, writeClass(methods));
      }
    }
    return completeDigest(digest, reachability, archive);
  }

  private static ClassNode normalizeClass(
      ClassNode original, Reachability reachability, boolean includesPermits) {
    Set<String> usedMembers = new HashSet<>();
    original.methods.stream()
        .filter(
            method -> reachability.containsMethod(new ClassHierarchy.MethodBody(original, method)))
        .forEach(method -> usedMembers.add(method.name + method.desc));
    original.fields.stream()
        .filter(field -> (field.access & Opcodes.ACC_STATIC) == 0 || reachability.isAccessed(field))
        .forEach(field -> usedMembers.add(field.name));

    ClassNode node = new ClassNode();
    new ClassReader(writeClass(original)).accept(node, ClassReader.SKIP_DEBUG);
    node.version = Opcodes.V17;
    node.innerClasses.clear();
    node.nestMembers = new ArrayList<>();
    if (!includesPermits) {
      node.permittedSubclasses = new ArrayList<>();
    }
    node.methods.removeIf(method -> !usedMembers.contains(method.name + method.desc));
    node.methods.sort(Comparator.comparing(method -> method.name + method.desc));
    node.fields.removeIf(field -> !usedMembers.contains(field.name));
    return node;
  }

  private static byte[] writeClass(ClassNode node) {
    ClassWriter writer = new ClassWriter(0);
    node.accept(writer);
    return writer.toByteArray();
  }

  /** A lookup by a literal name reaches the matching resources; any other reaches all of them. */
  static List<String> listResources(Reachability reachability, ReleaseArchive archive) {
    Set<String> suffixes = new HashSet<>();
    boolean usesTimeZones = false;
    for (CallPath path : reachability.getPaths()) {
      for (AbstractInsnNode instruction : path.method().node().instructions) {
        if (ForbiddenMembers.listReferences(instruction).stream()
            .anyMatch(member -> member.startsWith("io/pinlog/sdk/TimeZones.getRules"))) {
          usesTimeZones = true;
        }
        if (ForbiddenMembers.listReferences(instruction).stream()
            .anyMatch(
                member -> member.startsWith("java/lang/") && member.contains(".getResource"))) {
          suffixes.add(
              instruction.getPrevious() instanceof LdcInsnNode constant
                      && constant.cst instanceof String name
                  ? name.replaceFirst("^/", "")
                  : "");
        }
      }
    }
    if (usesTimeZones) {
      archive.listEntries().stream()
          .filter(entry -> entry.startsWith(TimeZones.RESOURCE_PREFIX))
          .forEach(suffixes::add);
    }
    return archive.listEntries().stream()
        .filter(
            entry ->
                !entry.endsWith(".class")
                    && !entry.endsWith(".jar")
                    && !entry.equals("META-INF/MANIFEST.MF")
                    && !entry.startsWith("META-INF/maven/"))
        .filter(entry -> suffixes.stream().anyMatch(entry::endsWith))
        .sorted()
        .toList();
  }

  private static void updateDigest(MessageDigest digest, byte[] bytes) {
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(bytes.length).array());
    digest.update(bytes);
  }
}
