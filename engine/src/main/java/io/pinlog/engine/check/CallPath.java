package io.pinlog.engine.check;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LineNumberNode;

/**
 * How a method is reached from a root.
 *
 * @param callerLine the line of the call in {@code caller}; 0 without debug information
 * @param initializing whether the path passes through a static initializer
 */
record CallPath(
    ClassHierarchy.MethodBody method,
    @Nullable CallPath caller,
    int callerLine,
    boolean initializing) {
  /** Formats the path like a stack trace whose top frame executes {@code instruction}. */
  String formatFrames(AbstractInsnNode instruction) {
    StringBuilder frames = new StringBuilder();
    int line = findLine(instruction);
    for (CallPath path = this; path != null; path = path.caller) {
      ClassNode owner = path.method.owner();
      frames
          .append("\n    at ")
          .append(owner.name.replace('/', '.'))
          .append('.')
          .append(path.method.node().name);
      if (line > 0 && owner.sourceFile != null) {
        frames.append('(').append(owner.sourceFile).append(':').append(line).append(')');
      }
      line = path.callerLine;
    }
    return frames.toString();
  }

  private static int findLine(AbstractInsnNode instruction) {
    for (AbstractInsnNode node = instruction; node != null; node = node.getPrevious()) {
      if (node instanceof LineNumberNode lineNumber) {
        return lineNumber.line;
      }
    }
    return 0;
  }
}
