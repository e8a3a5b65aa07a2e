package io.pinlog.engine.check;

import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Finds the uses of SDK members and data types that release 0.1.0 lacks. */
final class FirstLevelScan {
  private static final Pattern SDK_MEMBER =
      Pattern.compile(
          "io/pinlog/sdk/(Deletion|RefusalHandler|SignalRefusal|StateReset|TimeZones|Context\\.log(Info|Warning))\\b");
  private static final Pattern DATA_TYPE =
      Pattern.compile("java/(util/Currency|time/ZonedDateTime)\\b");

  private FirstLevelScan() {}

  static List<String> findViolations(ClassHierarchy hierarchy, Collection<ClassNode> classes) {
    return classes.stream()
        .flatMap(
            type ->
                Stream.concat(
                        findMatches(SDK_MEMBER, listReferences(type)),
                        hierarchy.isLibraryClass(type.name)
                                && !type.superName.equals("java/lang/Record")
                            ? Stream.<String>empty()
                            : findMatches(DATA_TYPE, listFieldTypes(type)))
                    .map(member -> (type.name + " uses " + member).replace('/', '.')))
        .distinct()
        .sorted()
        .toList();
  }

  private static Stream<String> findMatches(Pattern pattern, Stream<String> texts) {
    return texts.flatMap(text -> pattern.matcher(text).results()).map(match -> match.group());
  }

  private static Stream<String> listFieldTypes(ClassNode type) {
    return type.fields.stream()
        .filter(field -> (field.access & Opcodes.ACC_STATIC) == 0)
        .map(field -> field.signature == null ? field.desc : field.signature);
  }

  private static Stream<String> listReferences(ClassNode type) {
    Stream.Builder<String> references = Stream.builder();
    type.interfaces.forEach(references::add);
    for (MethodNode method : type.methods) {
      references.add(method.desc);
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof MethodInsnNode call) {
          references.add(call.owner + "." + call.name);
        } else if (instruction instanceof InvokeDynamicInsnNode call) {
          for (Object argument : call.bsmArgs) {
            if (argument instanceof Handle handle) {
              references.add(handle.getOwner() + "." + handle.getName());
            }
          }
        }
      }
    }
    return references.build();
  }
}
