package io.pinlog.engine.check;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds the classes that {@code SignalRefusal.findSignal} instantiates, which no root declares. */
final class RefusedSignals {
  private RefusedSignals() {}

  /** Extends {@code reachability} by those classes, and by the code that calls on them reach. */
  static void addSignalClasses(ClassHierarchy hierarchy, Reachability reachability) {
    Map<String, ClassNode> classes = new TreeMap<>();
    int previousCount;
    do {
      previousCount = classes.size();
      listSignalTypes(reachability)
          .forEach(
              type ->
                  DataClassCheck.collectDataClasses(hierarchy, type.getInternalName(), classes));
      classes
          .values()
          .forEach(type -> reachability.addConstruction(type.name, describeCodecConstructor(type)));
    } while (classes.size() > previousCount);
  }

  /** If a call's argument is not a class literal, every reachable class literal counts. */
  private static List<Type> listSignalTypes(Reachability reachability) {
    List<AbstractInsnNode> arguments =
        reachability.getPaths().stream().flatMap(RefusedSignals::listArguments).toList();
    Stream<AbstractInsnNode> candidates =
        arguments.stream().allMatch(LdcInsnNode.class::isInstance)
            ? arguments.stream()
            : reachability.getPaths().stream().flatMap(RefusedSignals::streamInstructions);
    return candidates
        .flatMap(
            load ->
                load instanceof LdcInsnNode literal && literal.cst instanceof Type type
                    ? Stream.of(type)
                    : Stream.empty())
        .toList();
  }

  /** A method reference stands for its own argument. */
  private static Stream<AbstractInsnNode> listArguments(CallPath path) {
    return streamInstructions(path)
        .filter(
            call ->
                ForbiddenMembers.listReferences(call).stream()
                    .anyMatch(
                        member -> member.startsWith("io/pinlog/sdk/SignalRefusal.findSignal")))
        .flatMap(
            call ->
                call instanceof MethodInsnNode
                    ? new MethodFlow(path.method()).getOperandSources(call, 0).stream()
                    : Stream.of(call));
  }

  private static Stream<AbstractInsnNode> streamInstructions(CallPath path) {
    return Stream.of(path.method().node().instructions.toArray());
  }

  /**
   * A codec calls the canonical constructor of a record, and otherwise the one without parameters.
   */
  private static String describeCodecConstructor(ClassNode type) {
    return Type.getMethodDescriptor(
        Type.VOID_TYPE,
        Stream.ofNullable(type.recordComponents)
            .flatMap(List::stream)
            .map(component -> Type.getType(component.descriptor))
            .toArray(Type[]::new));
  }
}
