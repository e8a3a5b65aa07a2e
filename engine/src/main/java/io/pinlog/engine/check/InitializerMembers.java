package io.pinlog.engine.check;

import io.pinlog.engine.check.CanonicalCode.Instruction;
import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Divides a constructor or static initializer into members that do not depend on the other fields.
 *
 * <p>A block is a range of statements that jumps, exception handlers or local variables connect. It
 * belongs to each field that it may write. A member's name has whatever else could move a block
 * into it or out of it, so its text returns to an earlier value only if its own source does.
 */
final class InitializerMembers {
  private static final Pattern IMMUTABLE_TYPE =
      Pattern.compile(
          ".|Ljava/lang/(String|Long|Integer|Short|Byte|Character|Boolean|Double|Float);|Ljava/(math|time)/.*");

  /** The names of the JDK's methods that mutate their receiver. */
  private static final Pattern MUTATOR_NAME =
      Pattern.compile(
          "(add|append|clear|compute|insert|load|merge|offer|push|put|remove|replace|retain|set|sort).*");

  /** Bounds the search of each statement, since a shaded library can have a large call graph. */
  private static final int MAX_CALLEE_COUNT = 16;

  private final ClassHierarchy hierarchy;
  private final ClassNode node;
  private final MethodNode initializer;

  InitializerMembers(ClassHierarchy hierarchy, ClassNode node, MethodNode initializer) {
    this.hierarchy = hierarchy;
    this.node = node;
    this.initializer = initializer;
  }

  /** Returns the text of each member by its name. */
  Map<String, String> formatMembers(List<Instruction> instructions) {
    Map<String, String> textsByField = new TreeMap<>();
    Map<String, Set<String>> qualifiersByField = new HashMap<>();
    Map<String, Integer> useCountsByField = new HashMap<>();
    Map<String, List<String>> otherTextsByShape = new TreeMap<>();
    for (List<List<Instruction>> block : listBlocks(instructions)) {
      Set<String> fields = new TreeSet<>();
      Set<String> qualifiers = new TreeSet<>();
      block.forEach(
          statement -> collectWrittenFields(statement, fields, qualifiers, useCountsByField));
      qualifiers.addAll(fields);
      // A parameter's slot returns when other parameters come and go.
      List<Integer> parameterSlots = listParameterSlots(block);
      parameterSlots.forEach(slot -> qualifiers.add("parameter " + slot));
      String text = formatBlock(block, fields);
      for (String field : fields) {
        textsByField.merge(field, text, String::concat);
        qualifiersByField.computeIfAbsent(field, name -> new TreeSet<>()).addAll(qualifiers);
      }
      if (fields.isEmpty() && parameterSlots.isEmpty() && !endsWithConstructorCall(block)) {
        otherTextsByShape.computeIfAbsent(formatShape(block), shape -> new ArrayList<>()).add(text);
      }
    }
    Map<String, String> members = new TreeMap<>();
    textsByField.forEach(
        (field, text) -> {
          Set<String> qualifiers = Objects.requireNonNull(qualifiersByField.get(field));
          qualifiers.remove(field);
          if (useCountsByField.containsKey(field)) {
            qualifiers.add("use count " + useCountsByField.get(field));
          }
          members.put(qualifiers.isEmpty() ? field : field + " with " + qualifiers, text);
        });
    // With the count in the name, the removal of an added block restores no earlier text.
    otherTextsByShape.forEach(
        (shape, texts) ->
            members.put(
                "%s (%d in the initializer)".formatted(shape, texts.size()),
                String.join("", texts)));
    return members;
  }

  /** Returns the slots of the parameters that {@code block} accesses, except {@code this}. */
  private List<Integer> listParameterSlots(List<List<Instruction>> block) {
    return block.stream()
        .flatMap(List::stream)
        .map(instruction -> getSlot(instruction.node()))
        .filter(slot -> slot > 0 && slot < countParameterSlots())
        .toList();
  }

  private int countParameterSlots() {
    return initializer.name.equals("<init>")
        ? Type.getArgumentsAndReturnSizes(initializer.desc) >> 2
        : 0;
  }

  /** The implicit {@code super()} returns whenever a constructor stops delegating. */
  private static boolean endsWithConstructorCall(List<List<Instruction>> block) {
    List<Instruction> statement = block.get(block.size() - 1);
    return statement.get(statement.size() - 1).node() instanceof MethodInsnNode call
        && call.name.equals("<init>");
  }

  /** A statement begins wherever the operand stack is empty. */
  private List<List<List<Instruction>>> listBlocks(List<Instruction> instructions) {
    Frame<SourceValue>[] frames;
    try {
      frames = new Analyzer<>(new SourceInterpreter()).analyze(node.name, initializer);
    } catch (AnalyzerException e) {
      // The JVM's verifier rejects such a class, so none of its statements runs.
      return List.of();
    }
    int[] rangeEnds = computeRangeEnds(frames);
    List<List<List<Instruction>>> blocks = new ArrayList<>();
    int blockEnd = -1;
    int visitedCount = 0;
    for (Instruction instruction : instructions) {
      int index = initializer.instructions.indexOf(instruction.node());
      if (frames[index] == null || frames[index].getStackSize() == 0) {
        if (index > blockEnd) {
          blocks.add(new ArrayList<>());
        }
        blocks.get(blocks.size() - 1).add(new ArrayList<>());
      }
      List<List<Instruction>> block = blocks.get(blocks.size() - 1);
      block.get(block.size() - 1).add(instruction);
      // A range that begins at a label belongs to the instruction after it.
      for (; visitedCount <= index; visitedCount++) {
        blockEnd = Math.max(blockEnd, rangeEnds[visitedCount]);
      }
    }
    return blocks;
  }

  /** Returns, for each instruction's index, the last index that must be in the same block. */
  private int[] computeRangeEnds(Frame<SourceValue>[] frames) {
    InsnList code = initializer.instructions;
    int[] ends = new int[code.size()];
    for (int index = 0; index < code.size(); index++) {
      List<AbstractInsnNode> related = new ArrayList<>(listTargets(code.get(index)));
      int slot = getSlot(code.get(index));
      if (slot >= 0 && frames[index] != null && !isStore(code.get(index))) {
        related.addAll(frames[index].getLocal(slot).insns);
      }
      for (AbstractInsnNode other : related) {
        int start = Math.min(index, code.indexOf(other));
        ends[start] = Math.max(ends[start], Math.max(index, code.indexOf(other)));
      }
    }
    initializer.tryCatchBlocks.forEach(
        block -> {
          int start = code.indexOf(block.start);
          ends[start] = Math.max(ends[start], code.indexOf(block.handler));
        });
    return ends;
  }

  private static List<LabelNode> listTargets(AbstractInsnNode instruction) {
    if (instruction instanceof JumpInsnNode jump) {
      return List.of(jump.label);
    } else if (instruction instanceof TableSwitchInsnNode table) {
      return Stream.concat(table.labels.stream(), Stream.of(table.dflt)).toList();
    } else if (instruction instanceof LookupSwitchInsnNode lookup) {
      return Stream.concat(lookup.labels.stream(), Stream.of(lookup.dflt)).toList();
    }
    return List.of();
  }

  /** Returns -1 if {@code instruction} accesses no local variable. */
  private static int getSlot(AbstractInsnNode instruction) {
    if (instruction instanceof VarInsnNode variable) {
      return variable.var;
    }
    return instruction instanceof IincInsnNode increment ? increment.var : -1;
  }

  private static boolean isStore(AbstractInsnNode instruction) {
    return instruction.getOpcode() >= Opcodes.ISTORE && instruction.getOpcode() <= Opcodes.ASTORE;
  }

  /**
   * Adds to {@code calls} a method whose code, and not the statement, names those fields. Counts in
   * {@code useCountsByField} a call that may only read a field, whose removal is no revert.
   */
  private void collectWrittenFields(
      List<Instruction> statement,
      Set<String> fields,
      Set<String> calls,
      Map<String, Integer> useCountsByField) {
    List<AbstractInsnNode> nodes = statement.stream().map(Instruction::node).toList();
    fields.addAll(listFields(nodes, /* includesMutableReads= */ false));
    if (!isMutation(nodes.get(nodes.size() - 1))) {
      return;
    }
    MethodInsnNode call = findLastCall(statement);
    boolean callsJdk = call == null || call.owner.startsWith("java/");
    Set<String> candidates = listFields(nodes, /* includesMutableReads= */ true);
    boolean mayOnlyRead =
        nodes.get(nodes.size() - 1).getOpcode() < Opcodes.IASTORE
            || nodes.get(nodes.size() - 1).getOpcode() > Opcodes.SASTORE;
    // As in RATES.put(key, value) or rates[0] = 1.
    int receiverIndex = nodes.size() > 1 && nodes.get(0).getOpcode() == Opcodes.ALOAD ? 1 : 0;
    if (nodes.get(receiverIndex) instanceof FieldInsnNode receiver
        && receiver.owner.equals(node.name)
        && callsJdk
        && (call == null || call.getOpcode() != Opcodes.INVOKESTATIC)) {
      // A call of forEach only reads its receiver, usually to fill another field.
      if (call != null && call.name.equals("forEach")) {
        candidates.remove(receiver.name);
      } else {
        candidates.retainAll(Set.of(receiver.name));
        mayOnlyRead &= call != null && !MUTATOR_NAME.matcher(call.name).matches();
      }
    }
    if (mayOnlyRead) {
      candidates.forEach(field -> useCountsByField.merge(field, 1, Integer::sum));
    }
    if (candidates.isEmpty() && call != null) {
      candidates = listFields(listCalledCode(nodes), /* includesMutableReads= */ true);
      if (!candidates.isEmpty()) {
        calls.add(call.name + "()");
      }
    }
    fields.addAll(candidates);
  }

  private static boolean isMutation(AbstractInsnNode last) {
    int opcode = last.getOpcode();
    return last instanceof MethodInsnNode call
        ? !call.name.equals("<init>")
        : opcode == Opcodes.POP
            || opcode == Opcodes.POP2
            || (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE);
  }

  /** Returns the fields of the initializer's class that {@code code} assigns or may mutate. */
  private Set<String> listFields(List<AbstractInsnNode> code, boolean includesMutableReads) {
    Set<String> names = new HashSet<>();
    for (AbstractInsnNode instruction : code) {
      if (instruction instanceof FieldInsnNode access
          && access.owner.equals(node.name)
          && (access.getOpcode() == Opcodes.PUTFIELD
              || access.getOpcode() == Opcodes.PUTSTATIC
              || (includesMutableReads && !IMMUTABLE_TYPE.matcher(access.desc).matches()))) {
        names.add(access.name);
      }
    }
    return names;
  }

  /** Returns the instructions of the methods and lambdas that {@code statement} reaches. */
  private List<AbstractInsnNode> listCalledCode(List<AbstractInsnNode> statement) {
    List<AbstractInsnNode> code = new ArrayList<>();
    Set<MethodBody> visited = new HashSet<>();
    Deque<AbstractInsnNode> pending = new ArrayDeque<>(statement);
    while (!pending.isEmpty() && visited.size() < MAX_CALLEE_COUNT) {
      MethodBody callee = findCallee(pending.remove());
      if (callee != null && !hierarchy.isLibraryClass(callee.owner().name) && visited.add(callee)) {
        callee.node().instructions.forEach(code::add);
        callee.node().instructions.forEach(pending::add);
      }
    }
    return code;
  }

  private @Nullable MethodBody findCallee(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return hierarchy.resolveMethod(call.owner, call.name, call.desc);
    } else if (instruction instanceof InvokeDynamicInsnNode call
        && call.bsmArgs.length > 1
        && call.bsmArgs[1] instanceof Handle lambda) {
      return hierarchy.resolveMethod(lambda.getOwner(), lambda.getName(), lambda.getDesc());
    }
    return null;
  }

  private static @Nullable MethodInsnNode findLastCall(List<Instruction> statement) {
    for (int index = statement.size() - 1; index >= 0; index--) {
      if (statement.get(index).node() instanceof MethodInsnNode call) {
        return call;
      }
    }
    return null;
  }

  /** Names a block that writes no field by the last call of each of its statements. */
  private static String formatShape(List<List<Instruction>> block) {
    return block.stream()
        .map(InitializerMembers::findLastCall)
        .map(call -> call == null ? "statement" : call.name + "()")
        .collect(Collectors.joining("; ", "{", "}"));
  }

  /**
   * The slots of local variables depend on other blocks, so they are renumbered. An enum constant's
   * ordinal, which follows its name, is omitted. The enum's initializer covers their order.
   */
  private String formatBlock(List<List<Instruction>> block, Set<String> fields) {
    int parameterSlotCount = countParameterSlots();
    Map<Integer, Integer> numbersBySlot = new HashMap<>();
    StringBuilder text = new StringBuilder();
    boolean isOrdinal = false;
    for (Instruction instruction : block.stream().flatMap(List::stream).toList()) {
      AbstractInsnNode current = instruction.node();
      if (getSlot(current) >= parameterSlotCount) {
        numbersBySlot.putIfAbsent(getSlot(current), numbersBySlot.size());
        text.append(current.getOpcode())
            .append(" local ")
            .append(numbersBySlot.get(getSlot(current)))
            .append(current instanceof IincInsnNode increment ? " " + increment.incr : "");
      } else if (!isOrdinal) {
        text.append(instruction.text());
      }
      text.append('\n');
      isOrdinal =
          (node.access & Opcodes.ACC_ENUM) != 0
              && current instanceof LdcInsnNode name
              && current.getPrevious().getOpcode() == Opcodes.DUP
              && fields.contains(name.cst.toString());
    }
    return text.toString();
  }
}
