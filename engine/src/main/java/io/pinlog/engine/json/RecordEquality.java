package io.pinlog.engine.json;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;

/** Reads a record's class file, because reflection does not show who wrote a method. */
final class RecordEquality {
  private RecordEquality() {}

  /** Returns whether {@code equals} is the compiler's, which compares every component. */
  static boolean hasGeneratedEquals(Class<?> type) {
    ClassNode node = new ClassNode();
    try (InputStream input =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      if (input == null) {
        return false;
      }
      new ClassReader(input).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the class file of " + type.getName(), e);
    }
    return node.methods.stream()
        .filter(method -> method.name.equals("equals"))
        .flatMap(method -> Stream.of(method.instructions.toArray()))
        .anyMatch(
            instruction ->
                instruction instanceof InvokeDynamicInsnNode call
                    && call.bsm.getOwner().equals("java/lang/runtime/ObjectMethods"));
  }
}
