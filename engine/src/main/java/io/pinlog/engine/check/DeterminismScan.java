package io.pinlog.engine.check;

import static java.util.Objects.requireNonNull;

import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Reports the reachable instructions whose result can differ between two executions. */
final class DeterminismScan {
  /** Conversions that localize digits, separators, names or letter case, and the line separator. */
  private static final Pattern LOCALIZED_FORMAT = Pattern.compile("%[-#+ 0,(<$.\\d]*[deEfgGtTSCn]");

  /** Date pattern letters that print localized text or follow the locale's week definition. */
  private static final Pattern LOCALIZED_DATE_PATTERN =
      Pattern.compile("MMM|LLL|QQQ|qqq|[GEecaBzvOwWY]");

  private static final Pattern DATE_FORMATTER_FACTORY =
      Pattern.compile(
          "java/time/format/DateTimeFormatter(\\.ofPattern\\(Ljava/lang/String;\\)|\\.ofLocalized|Builder\\.toFormatter\\(\\))");
  private static final Pattern STRING_FORMAT =
      Pattern.compile("java/lang/String\\.(formatted\\(|format\\(Ljava/lang/String;)");

  private static final Pattern STRING_CONVERSION =
      Pattern.compile(
          ".*\\.toString\\(\\)|java/(lang/String\\.valueOf|lang/StringBuilder\\.append|util/Objects\\.toString)\\(Ljava/lang/Object;\\)|.*\\.makeConcat");

  private static final Pattern FIXED_ZONE = Pattern.compile("Z|(UTC?|GMT)?([+-].*)?");

  /** The few messages of an {@code ArithmeticException} are constants, which a test pins. */
  private static final Pattern EXCEPTION_MESSAGE =
      Pattern.compile(
          "java/(?!lang/ArithmeticException)[\\w/]*(Exception|Error|Throwable)\\.(get(Localized)?Message|toString)\\(");

  private static final Pattern RESOURCE_ERROR =
      Pattern.compile("java/lang/(Throwable|(VirtualMachine|StackOverflow|OutOfMemory)?Error)");

  private final ClassHierarchy hierarchy;
  private final Predicate<String> isTrusted;
  private final DataClassCheck dataClasses;
  private final Reachability reachability;
  private final Map<MethodBody, MethodFlow> flows = new LinkedHashMap<>();
  private final List<CallPath> paths;
  private final IdentityHashes identityHashes;
  private final ValueFlow valueFlow;
  private final StaticMutationAnalysis staticMutation;
  private final ReferenceComparisons referenceComparisons;

  /** Skips the code of the classes whose internal names {@code isTrusted} accepts. */
  DeterminismScan(
      ClassHierarchy hierarchy,
      List<Class<?>> roots,
      Set<Class<?>> stateOnlyClasses,
      Predicate<String> isTrusted) {
    this.hierarchy = hierarchy;
    this.isTrusted = isTrusted;
    reachability = new Reachability(hierarchy, roots);
    RefusedSignals.addSignalClasses(hierarchy, reachability);
    paths =
        reachability.getPaths().stream()
            .filter(path -> !isTrusted.test(path.method().owner().name))
            .toList();
    paths.forEach(path -> flows.computeIfAbsent(path.method(), MethodFlow::new));
    identityHashes = new IdentityHashes(hierarchy, reachability);
    dataClasses = new DataClassCheck(hierarchy, roots, stateOnlyClasses, flows);
    valueFlow = new ValueFlow(hierarchy, reachability, identityHashes, dataClasses, flows);
    referenceComparisons = new ReferenceComparisons(hierarchy, dataClasses, valueFlow, flows);
    staticMutation = new StaticMutationAnalysis(hierarchy, flows);
  }

  /** Returns one description, with a call path, for each violating instruction. */
  List<String> findViolations() {
    List<String> loggingCalls = LoggingScan.findViolations(paths, isTrusted);
    if (!loggingCalls.isEmpty()) {
      return loggingCalls;
    }
    Map<AbstractInsnNode, String> violations = new LinkedHashMap<>();
    for (CallPath path : paths) {
      for (AbstractInsnNode instruction : path.method().node().instructions) {
        checkInstruction(path, instruction)
            .ifPresent(
                violation ->
                    violations.putIfAbsent(
                        instruction, violation + path.formatFrames(instruction)));
      }
    }
    return Stream.concat(
            violations.values().stream(), dataClasses.findIgnoredAnnotations(isTrusted).stream())
        .toList();
  }

  private Optional<String> checkInstruction(CallPath path, AbstractInsnNode instruction) {
    MethodBody method = path.method();
    MethodFlow flow = requireNonNull(flows.get(method));
    List<String> members = ForbiddenMembers.listReferences(instruction);
    for (String member : members) {
      Optional<Hazard> hazard =
          findMemberHazard(member).or(() -> findOperandHazard(method, flow, instruction, member));
      if (hazard.isPresent() && !isExempt(method, instruction, member, hazard.get())) {
        return Optional.of(describeViolation(member, hazard.get()));
      }
    }
    String operation = members.isEmpty() ? "String concatenation" : members.get(0);
    AbstractCall call = valueFlow.findExternalCall(instruction);
    if (call != null && IterationOrderAnalysis.observesOrder(flow, instruction, call)) {
      return Optional.of(describeViolation(operation, Hazard.ITERATION_ORDER));
    }
    if (dataClasses.discardsOrder(valueFlow, method, instruction)) {
      return Optional.of(
          describeViolation(members.isEmpty() ? "The state" : operation, Hazard.DISCARDED_ORDER));
    }
    // A step that throws stores nothing, so only code that can return has to be repeatable.
    if (!hierarchy.isLibraryClass(method.owner().name)) {
      if (call != null
          && readsExceptionMessage(flow, instruction, call)
          && flow.canReturn(instruction)) {
        return Optional.of(describeViolation(operation, Hazard.EXCEPTION_MESSAGE));
      }
      if (referenceComparisons.dependsOnSharing(method, flow, instruction)) {
        return Optional.of(describeViolation("An == or != operator", Hazard.REFERENCE_COMPARISON));
      }
      if (catchesResourceError(method, instruction) && flow.canReturn(instruction)) {
        return Optional.of(
            describeViolation("A catch clause, or a jump out of finally,", Hazard.RESOURCE_ERROR));
      }
    }
    // A hashCode method may combine identity hashes, because table lookups do not observe them.
    if ((!method.node().name.equals("hashCode")
            && valueFlow.computesIdentityHash(method, instruction))
        || (call != null && printsIdentityHash(method, flow, instruction, call))) {
      return Optional.of(describeViolation(operation, Hazard.IDENTITY_HASH));
    }
    return path.initializing()
        ? Optional.empty()
        : staticMutation
            .findMutableStatic(method, instruction)
            .map(
                access ->
                    describeViolation(access.owner + "." + access.name, Hazard.MUTABLE_STATIC));
  }

  /**
   * Exempts the diagnostics and unused constants of libraries, which their users cannot rewrite.
   */
  private boolean isExempt(
      MethodBody method, AbstractInsnNode instruction, String member, Hazard hazard) {
    if (hazard == Hazard.IDENTITY_HASH && method.node().name.equals("hashCode")) {
      return true;
    }
    return hierarchy.isLibraryClass(method.owner().name)
        && (member.startsWith("java/util/logging/")
            || (hazard != Hazard.CLOCK
                && hazard != Hazard.RANDOMNESS
                && requireNonNull(flows.get(method)).isOnErrorPath(instruction))
            || initializesUnreadField(instruction));
  }

  private boolean initializesUnreadField(AbstractInsnNode instruction) {
    AbstractInsnNode consumer = instruction.getNext();
    while (consumer.getOpcode() >= Opcodes.I2L && consumer.getOpcode() <= Opcodes.I2S) {
      consumer = consumer.getNext();
    }
    if (!(consumer instanceof FieldInsnNode store) || store.getOpcode() != Opcodes.PUTSTATIC) {
      return false;
    }
    return reachability.getPaths().stream()
        .flatMap(path -> Stream.of(path.method().node().instructions.toArray()))
        .noneMatch(
            other ->
                other instanceof FieldInsnNode load
                    && load.getOpcode() == Opcodes.GETSTATIC
                    && load.name.equals(store.name));
  }

  /** Also checks a method that a release class inherits from the JDK. */
  private Optional<Hazard> findMemberHazard(String member) {
    int separatorIndex = member.indexOf('.');
    String owner = member.substring(0, separatorIndex);
    Set<String> owners = member.contains("<init>") ? Set.of(owner) : hierarchy.getSupertypes(owner);
    return owners.stream()
        .flatMap(
            type -> ForbiddenMembers.findHazard(type + member.substring(separatorIndex)).stream())
        .findFirst();
  }

  private Optional<Hazard> findOperandHazard(
      MethodBody method, MethodFlow flow, AbstractInsnNode instruction, String member) {
    if (member.startsWith("java/time/ZoneId.of(")
        && !hasLiteralArgument(flow, instruction, FIXED_ZONE.asMatchPredicate())) {
      return Optional.of(Hazard.TIME_ZONE_RULES);
    }
    if (STRING_FORMAT.matcher(member).lookingAt()) {
      boolean neutral =
          hasLiteralArgument(
              flow,
              instruction,
              format -> !LOCALIZED_FORMAT.matcher(format.replace("%%", "")).find());
      return neutral ? Optional.empty() : Optional.of(Hazard.DEFAULT_LOCALE);
    }
    if (DATE_FORMATTER_FACTORY.matcher(member).lookingAt()) {
      boolean neutral =
          (member.contains(".ofPattern")
                  && hasLiteralArgument(
                      flow,
                      instruction,
                      pattern ->
                          !LOCALIZED_DATE_PATTERN
                              .matcher(pattern.replaceAll("'[^']*'", ""))
                              .find()))
              || isLocaleReplaced(method, flow, instruction);
      return neutral ? Optional.empty() : Optional.of(Hazard.DEFAULT_LOCALE);
    }
    if (instruction instanceof MethodInsnNode call) {
      MethodBody callee = hierarchy.resolveMethod(call.owner, call.name, call.desc);
      if (callee != null && (callee.node().access & Opcodes.ACC_NATIVE) != 0) {
        return Optional.of(Hazard.REFLECTION);
      }
    }
    return Optional.empty();
  }

  private static boolean readsExceptionMessage(
      MethodFlow flow, AbstractInsnNode instruction, AbstractCall call) {
    return EXCEPTION_MESSAGE.matcher(call.formatMember()).lookingAt()
        || (STRING_CONVERSION.matcher(call.formatMember()).lookingAt()
            && listArgumentTypes(flow, instruction)
                .anyMatch(
                    type ->
                        EXCEPTION_MESSAGE
                            .matcher(type.getInternalName() + ".toString(")
                            .matches()));
  }

  /** The handler of a {@code finally} block has no type, and catches everything. */
  private static boolean catchesResourceError(MethodBody method, AbstractInsnNode instruction) {
    return instruction instanceof LabelNode
        && method.node().tryCatchBlocks.stream()
            .anyMatch(
                block ->
                    block.handler.equals(instruction)
                        && (block.type == null || RESOURCE_ERROR.matcher(block.type).matches()));
  }

  private static Stream<Type> listArgumentTypes(MethodFlow flow, AbstractInsnNode call) {
    return IntStream.range(0, MethodFlow.countArguments(call))
        .boxed()
        .flatMap(index -> flow.getArgumentSources(call, index).stream())
        .map(flow::getSourceType);
  }

  private boolean printsIdentityHash(
      MethodBody method, MethodFlow flow, AbstractInsnNode instruction, AbstractCall call) {
    if (hierarchy.isLibraryClass(method.owner().name)) {
      return false;
    }
    boolean isConversion = STRING_CONVERSION.matcher(call.formatMember()).lookingAt();
    if (isConversion
        && listArgumentTypes(flow, instruction).anyMatch(identityHashes::hasIdentityString)) {
      return true;
    }
    Stream<Set<AbstractValue>> printedValues =
        call.formatMember().startsWith("java/lang/String.format")
            ? listFormatArguments(method, flow, instruction)
            : isConversion ? call.arguments().stream() : Stream.empty();
    return printedValues.anyMatch(AbstractValue::printsIdentityString)
        && flow.canReturn(instruction)
        && !new TextUsage(hierarchy, reachability, flows).isDiagnosticOnly(method, instruction);
  }

  /** Returns the values of each element of the varargs array of {@code call}. */
  private Stream<Set<AbstractValue>> listFormatArguments(
      MethodBody method, MethodFlow flow, AbstractInsnNode call) {
    if (!(call instanceof MethodInsnNode)) {
      return Stream.empty();
    }
    Set<AbstractInsnNode> arrays = flow.getOperandSources(call, 0);
    return Stream.of(method.node().instructions.toArray())
        .filter(
            store ->
                store.getOpcode() == Opcodes.AASTORE
                    && !Collections.disjoint(flow.getOperandSources(store, 2), arrays))
        .map(store -> valueFlow.getOperandValues(method, store, 0));
  }

  private static boolean hasLiteralArgument(
      MethodFlow flow, AbstractInsnNode call, Predicate<String> condition) {
    return call instanceof MethodInsnNode
        && flow.getArgumentSources(call, 0).stream()
            .allMatch(
                source ->
                    source instanceof LdcInsnNode constant
                        && constant.cst instanceof String text
                        && condition.test(text));
  }

  private static boolean isLocaleReplaced(
      MethodBody method, MethodFlow flow, AbstractInsnNode factoryCall) {
    return Stream.of(method.node().instructions.toArray())
        .anyMatch(
            instruction ->
                instruction instanceof MethodInsnNode call
                    && call.name.equals("withLocale")
                    && call.getOpcode() == Opcodes.INVOKEVIRTUAL
                    && flow.getArgumentSources(call, 0).contains(factoryCall));
  }

  private static String describeViolation(String member, Hazard hazard) {
    return member.replaceFirst("[(:].*", "").replace('/', '.') + " " + hazard.getExplanation();
  }
}
