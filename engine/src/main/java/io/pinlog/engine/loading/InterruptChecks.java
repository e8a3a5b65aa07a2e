package io.pinlog.engine.loading;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * Makes logic stop when its thread is interrupted, which is how a deadline ends an infinite loop.
 * Release classes call {@link #checkInterrupt} on method entry and before each backward jump.
 */
public final class InterruptChecks {
  private InterruptChecks() {}

  /** An error, so that a {@code catch (Exception e)} in the logic does not swallow it. */
  public static final class DeadlineExceededError extends Error {
    DeadlineExceededError() {
      super("the deadline was exceeded");
    }
  }

  /** Called by instrumented code only. */
  public static void checkInterrupt() {
    Thread thread = Thread.currentThread();
    if (thread instanceof PausableThread pausable) {
      pausable.runPendingPause();
    }
    if (thread.isInterrupted() && canAbortCaller()) {
      throw new DeadlineExceededError();
    }
  }

  /**
   * Effect handlers and their libraries keep Java's usual interrupt semantics. A static initializer
   * is never aborted, because its class would stay unusable for every other stream.
   */
  static boolean canAbortCaller() {
    List<StackWalker.StackFrame> frames = StackWalker.getInstance().walk(Stream::toList);
    return frames.stream()
            .anyMatch(
                frame ->
                    frame.getClassName().equals(UserCode.class.getName())
                        && frame.getMethodName().equals("callLogic"))
        && frames.stream().noneMatch(frame -> frame.getMethodName().equals("<clinit>"));
  }

  static byte[] instrumentClass(byte[] original) {
    ClassReader reader = new ClassReader(original);
    // The call has no operands, so stack sizes and frames stay valid.
    ClassWriter writer = new ClassWriter(reader, 0);
    reader.accept(
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] exceptions) {
            return new CheckInserter(
                super.visitMethod(access, name, descriptor, signature, exceptions));
          }
        },
        0);
    return writer.toByteArray();
  }

  private static final class CheckInserter extends MethodVisitor {
    private static final String OWNER = InterruptChecks.class.getName().replace('.', '/');

    private final Set<Label> visitedLabels = new HashSet<>();

    CheckInserter(MethodVisitor delegate) {
      super(Opcodes.ASM9, delegate);
    }

    @Override
    public void visitCode() {
      super.visitCode();
      insertCheck();
    }

    @Override
    public void visitLabel(Label label) {
      visitedLabels.add(label);
      super.visitLabel(label);
    }

    @Override
    public void visitJumpInsn(int opcode, Label label) {
      if (visitedLabels.contains(label)) {
        insertCheck();
      }
      super.visitJumpInsn(opcode, label);
    }

    private void insertCheck() {
      super.visitMethodInsn(Opcodes.INVOKESTATIC, OWNER, "checkInterrupt", "()V", false);
    }
  }
}
