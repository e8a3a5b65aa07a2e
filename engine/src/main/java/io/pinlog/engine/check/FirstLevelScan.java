package io.pinlog.engine.check;

import io.pinlog.api.v1.EffectManifest;
import io.pinlog.engine.Release;
import io.pinlog.engine.task.EffectDefinition;
import io.pinlog.sdk.Projection;
import io.pinlog.sdk.Workflow;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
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

  /** {@code roots} are the root classes of the logic and the projectors of {@code release}. */
  static List<String> findViolations(Release release, List<Class<?>> roots) {
    ClassHierarchy hierarchy = new ClassHierarchy(release.getArchive());
    Reachability reachability = new Reachability(hierarchy, roots);
    Set<String> ownClasses =
        release.getArchive().listEntries().stream()
            .filter(file -> file.endsWith(".class"))
            .filter(release.getArchive()::containsEntryOutsideLibraries)
            .map(file -> file.substring(0, file.lastIndexOf('.')))
            .collect(Collectors.toSet());
    Set<String> codeClasses = new HashSet<>(ownClasses);
    Set<String> dataClasses = listEncodedClasses(release, hierarchy, reachability, roots);
    dataClasses.addAll(ownClasses);
    for (CallPath path : reachability.getPaths()) {
      ClassNode owner = path.method().owner();
      codeClasses.add(owner.name);
      if (owner.superName.equals("java/lang/Record")) {
        dataClasses.add(owner.name);
      }
    }
    // Only their type arguments declare the type of a state or row.
    List<String> declaringClasses =
        roots.stream()
            .filter(
                root ->
                    root.isAnnotationPresent(Workflow.class)
                        || root.isAnnotationPresent(Projection.class))
            .map(Type::getInternalName)
            .toList();
    return Stream.of(
            findUses(hierarchy, codeClasses, SDK_MEMBER, FirstLevelScan::listReferences),
            findUses(hierarchy, dataClasses, DATA_TYPE, FirstLevelScan::listFieldTypes),
            findUses(
                hierarchy, declaringClasses, DATA_TYPE, type -> Stream.ofNullable(type.signature)))
        .flatMap(Function.identity())
        .distinct()
        .sorted()
        .toList();
  }

  private static Set<String> listEncodedClasses(
      Release release, ClassHierarchy hierarchy, Reachability reachability, List<Class<?>> roots) {
    Set<Class<?>> classes =
        new HashSet<>(OutputScan.findOutputClasses(hierarchy, reachability, roots));
    for (EffectManifest manifest : release.getManifest().getEffectsList()) {
      EffectDefinition effect = release.findEffect(manifest.getName()).orElseThrow();
      classes.addAll(effect.listDecodedClasses());
      classes.addAll(effect.listResultClasses());
    }
    Map<ClassHierarchy.MethodBody, MethodFlow> views = new HashMap<>();
    reachability.getPaths().stream()
        .filter(path -> path.method().node().name.equals("createView"))
        .forEach(path -> views.computeIfAbsent(path.method(), MethodFlow::new));
    Set<String> names = new HashSet<>(new DataClassCheck(hierarchy, roots, views).getClassNames());
    classes.forEach(type -> names.add(Type.getInternalName(type)));
    return names;
  }

  private static Stream<String> findUses(
      ClassHierarchy hierarchy,
      Collection<String> classNames,
      Pattern pattern,
      Function<ClassNode, Stream<String>> references) {
    return classNames.stream()
        .flatMap(
            name ->
                Stream.ofNullable(hierarchy.findClass(name))
                    .flatMap(references)
                    .flatMap(text -> pattern.matcher(text).results())
                    .map(match -> (name + " uses " + match.group()).replace('/', '.')));
  }

  /** An enum is encoded by its name, so its fields do not count. */
  private static Stream<String> listFieldTypes(ClassNode type) {
    return type.fields.stream()
        .filter(
            field ->
                (field.access & Opcodes.ACC_STATIC) == 0 && (type.access & Opcodes.ACC_ENUM) == 0)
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
