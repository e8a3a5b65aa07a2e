package io.pinlog.engine.loading;

import io.pinlog.sdk.Effect;
import io.pinlog.sdk.Projection;
import io.pinlog.sdk.Workflow;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.AnnotationVisitor;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Opcodes;

/** Recognizes the class files of workflows, effect handlers and projections. */
final class ComponentClasses {
  private static final Set<String> ANNOTATIONS =
      Set.of(
          Workflow.class.descriptorString(),
          Effect.class.descriptorString(),
          Projection.class.descriptorString());

  private ComponentClasses() {}

  /** Also true for a malformed {@code classFile}, whose error the class loader then reports. */
  static boolean isCandidate(byte[] classFile) {
    try {
      return isComponent(new ClassReader(classFile));
    } catch (RuntimeException e) {
      return true;
    }
  }

  static boolean isComponent(ClassReader reader) {
    Set<String> descriptors = new HashSet<>();
    reader.accept(
        new ClassVisitor(Opcodes.ASM9) {
          @Override
          public @Nullable AnnotationVisitor visitAnnotation(String descriptor, boolean visible) {
            if (visible) {
              descriptors.add(descriptor);
            }
            return null;
          }
        },
        ClassReader.SKIP_CODE);
    return descriptors.stream().anyMatch(ANNOTATIONS::contains);
  }
}
