package io.pinlog.engine.check;

import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.OutputManifest;
import io.pinlog.engine.check.ClassHierarchy.MethodBody;
import io.pinlog.engine.json.Codecs;
import io.pinlog.sdk.Context;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds the events that a logic version passes to its {@code Context}. Those parameters have the
 * type {@code Object}, so the scan follows each argument back to a value with a release's type.
 */
final class OutputScan {
  private static final String CONTEXT = Type.getInternalName(Context.class);
  private static final Map<String, DecisionKind> KINDS_BY_METHOD =
      Map.of(
          "emitEvent", DecisionKind.EMIT_EVENT,
          "sendSignal", DecisionKind.SEND_SIGNAL,
          "startChild", DecisionKind.SEND_SIGNAL,
          "sendReply", DecisionKind.SEND_REPLY,
          "scheduleEffect", DecisionKind.SCHEDULE_EFFECT);

  /** Stands for an argument in the recipe of a string concatenation. */
  private static final char CONCATENATION_ARGUMENT = '\u0001';

  private record Site(MethodBody method, AbstractInsnNode instruction) {}

  private final ClassHierarchy hierarchy;
  private final Reachability reachability;
  private final List<Class<?>> roots;
  private final Codecs codecs = new Codecs();
  private final List<Site> sites = new ArrayList<>();
  private final Map<MethodBody, MethodFlow> flows = new HashMap<>();
  private final Set<OutputManifest> outputs = new LinkedHashSet<>();
  private final Set<Class<?>> outputClasses = new HashSet<>();

  private OutputScan(ClassHierarchy hierarchy, Reachability reachability, List<Class<?>> roots) {
    this.hierarchy = hierarchy;
    this.reachability = reachability;
    this.roots = roots;
    for (MethodBody method :
        reachability.getPaths().stream().map(CallPath::method).distinct().toList()) {
      method.node().instructions.forEach(instruction -> sites.add(new Site(method, instruction)));
    }
  }

  /** {@code roots} are the root classes of {@code reachability}, with the logic class first. */
  static List<OutputManifest> findOutputs(
      ClassHierarchy hierarchy, Reachability reachability, List<Class<?>> roots) {
    OutputScan scan = new OutputScan(hierarchy, reachability, roots);
    scan.sites.forEach(scan::scanInstruction);
    return List.copyOf(scan.outputs);
  }

  /** Returns the classes that the events of {@link #findOutputs} may contain. */
  static Set<Class<?>> findOutputClasses(
      ClassHierarchy hierarchy, Reachability reachability, List<Class<?>> roots) {
    OutputScan scan = new OutputScan(hierarchy, reachability, roots);
    scan.sites.forEach(scan::scanInstruction);
    Set<Class<?>> classes = new HashSet<>();
    scan.outputClasses.forEach(
        type -> scan.codecs.collectClasses(scan.codecs.resolveType(type), classes));
    return classes;
  }

  private void scanInstruction(Site site) {
    if (site.instruction() instanceof MethodInsnNode call) {
      DecisionKind kind = findKind(call.owner, call.name);
      if (kind != null) {
        int eventDepth = getEventDepth(call.desc);
        String target = findTarget(site, kind, eventDepth + 1);
        OutputManifest output = OutputManifest.newBuilder().setKind(kind).setTarget(target).build();
        traceValues(listOperands(site, eventDepth).toList(), output);
      }
    } else if (site.instruction() instanceof InvokeDynamicInsnNode reference
        && reference.bsmArgs.length > 2
        && reference.bsmArgs[1] instanceof Handle method
        && reference.bsmArgs[2] instanceof Type signature) {
      DecisionKind kind = findKind(method.getOwner(), method.getName());
      if (kind != null) {
        OutputManifest output = OutputManifest.newBuilder().setKind(kind).build();
        Type[] parameters = signature.getArgumentTypes();
        if (!addEvents(
            parameters[parameters.length - 1 - getEventDepth(method.getDesc())], output)) {
          addUntypedEvents(output);
        }
      }
    }
  }

  /** Returns how many arguments follow the event, which is the only one of type {@code Object}. */
  private static int getEventDepth(String methodDescriptor) {
    return methodDescriptor.endsWith("Ljava/lang/Object;)V") ? 0 : 1;
  }

  private @Nullable DecisionKind findKind(String owner, String methodName) {
    DecisionKind kind = KINDS_BY_METHOD.get(methodName);
    return kind != null && hierarchy.getSupertypes(owner).contains(CONTEXT) ? kind : null;
  }

  /** Returns the effect's name or the receiver's stream type, or "" unless it is a constant. */
  private String findTarget(Site call, DecisionKind kind, int depth) {
    List<Site> sources =
        kind == DecisionKind.EMIT_EVENT || kind == DecisionKind.SEND_REPLY
            ? List.of()
            : listOperands(call, depth).toList();
    AbstractInsnNode source = sources.size() == 1 ? sources.get(0).instruction() : null;
    String text = "";
    if (source instanceof LdcInsnNode constant) {
      text = constant.cst.toString();
    } else if (source instanceof InvokeDynamicInsnNode concatenation
        && concatenation.name.equals("makeConcatWithConstants")) {
      text = concatenation.bsmArgs[0].toString();
    }
    String target =
        kind == DecisionKind.SEND_SIGNAL ? text.substring(0, Math.max(0, text.indexOf('/'))) : text;
    return target.indexOf(CONCATENATION_ARGUMENT) < 0 ? target : "";
  }

  private void traceValues(List<Site> values, OutputManifest output) {
    Set<Site> visited = new HashSet<>();
    Deque<Site> pending = new ArrayDeque<>(values);
    while (!pending.isEmpty()) {
      Site value = pending.remove();
      if (visited.add(value) && !addEvents(getType(value), output)) {
        List<Site> origins = listOrigins(value).toList();
        if (origins.isEmpty() && value.instruction().getOpcode() != Opcodes.ACONST_NULL) {
          addUntypedEvents(output);
        }
        pending.addAll(origins);
      }
    }
  }

  /** Returns what is assigned to a parameter, field or result, or nothing if that is unknown. */
  private Stream<Site> listOrigins(Site value) {
    if (value.instruction() instanceof MethodFlow.ParameterSource parameter) {
      return sites.stream()
          .filter(
              site ->
                  site.instruction() instanceof MethodInsnNode call
                      && canInvoke(call, value.method()))
          .flatMap(
              site ->
                  listOperands(
                      site,
                      MethodFlow.countArguments(site.instruction())
                          - 1
                          - parameter.parameterIndex));
    } else if (value.instruction() instanceof MethodInsnNode call) {
      return sites.stream()
          .filter(
              site ->
                  site.instruction().getOpcode() == Opcodes.ARETURN
                      && canInvoke(call, site.method()))
          .flatMap(site -> listOperands(site, 0));
    } else if (value.instruction() instanceof FieldInsnNode read) {
      FieldNode field = hierarchy.resolveField(read);
      return sites.stream()
          .filter(
              site ->
                  field != null
                      && site.instruction() instanceof FieldInsnNode write
                      && (write.getOpcode() == Opcodes.PUTFIELD
                          || write.getOpcode() == Opcodes.PUTSTATIC)
                      && field.equals(hierarchy.resolveField(write)))
          .flatMap(site -> listOperands(site, 0));
    }
    return value.instruction().getOpcode() == Opcodes.CHECKCAST
        ? listOperands(value, 0)
        : Stream.empty();
  }

  private boolean canInvoke(MethodInsnNode call, MethodBody method) {
    return call.name.equals(method.node().name)
        && call.desc.equals(method.node().desc)
        && hierarchy.findClass(call.owner) != null
        && Stream.concat(
                Stream.of(call.owner), reachability.getInstantiatedSubtypes(call.owner).stream())
            .anyMatch(owner -> method.equals(hierarchy.resolveMethod(owner, call.name, call.desc)));
  }

  /**
   * Handles a value from a JDK container or a lambda, such as an element of a {@code List<Object>}.
   * It can be any object that the logic creates and passes on without its type, except the parts of
   * states and inputs.
   */
  private void addUntypedEvents(OutputManifest output) {
    Set<Type> rootTypes = roots.stream().map(Type::getType).collect(Collectors.toSet());
    sites.stream()
        .filter(site -> !hierarchy.isLibraryClass(site.method().owner().name))
        .flatMap(this::listUntypedOperands)
        .map(this::getType)
        .filter(type -> !rootTypes.contains(type))
        .distinct()
        .forEach(type -> addEvents(type, output.toBuilder().setUncertain(true).build()));
  }

  private Stream<Site> listUntypedOperands(Site site) {
    int opcode = site.instruction().getOpcode();
    if (site.instruction() instanceof MethodInsnNode call && call.owner.startsWith("java/util/")) {
      return IntStream.range(0, Type.getArgumentCount(call.desc))
          .boxed()
          .flatMap(depth -> listOperands(site, depth));
    }
    boolean returnsObject =
        opcode == Opcodes.ARETURN && site.method().node().desc.endsWith(")Ljava/lang/Object;");
    return opcode == Opcodes.AASTORE || returnsObject ? listOperands(site, 0) : Stream.empty();
  }

  /**
   * Adds the instantiated subtypes of {@code type}. Returns false if it is not a release's type.
   */
  private boolean addEvents(Type type, OutputManifest output) {
    if (type.getSort() != Type.OBJECT || hierarchy.findClass(type.getInternalName()) == null) {
      return false;
    }
    Set<String> subtypes = reachability.getInstantiatedSubtypes(type.getInternalName());
    for (String subtype : subtypes) {
      describeEvent(subtype)
          .ifPresent(
              schema ->
                  outputs.add(
                      output.toBuilder()
                          .setSchema(schema)
                          .setUncertain(output.getUncertain() || subtypes.size() > 1)
                          .build()));
    }
    return true;
  }

  private Optional<EventSchema> describeEvent(String className) {
    try {
      Class<?> type =
          Class.forName(className.replace('/', '.'), false, roots.get(0).getClassLoader());
      EventSchema schema = codecs.getEventCodec(type).describeSchema();
      outputClasses.add(type);
      return Optional.of(schema);
    } catch (ClassNotFoundException | LinkageError | RuntimeException e) {
      // A step that passes a class without a codec fails, so no record has such an event.
      return Optional.empty();
    }
  }

  private Stream<Site> listOperands(Site site, int depth) {
    return getFlow(site).getOperandSources(site.instruction(), depth).stream()
        .map(source -> new Site(site.method(), source))
        .sorted(Comparator.comparing(source -> getType(source).getDescriptor()));
  }

  private Type getType(Site value) {
    return getFlow(value).getSourceType(value.instruction());
  }

  private MethodFlow getFlow(Site site) {
    return flows.computeIfAbsent(site.method(), MethodFlow::new);
  }
}
