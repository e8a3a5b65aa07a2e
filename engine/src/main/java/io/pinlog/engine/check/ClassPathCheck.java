package io.pinlog.engine.check;

import static java.util.Objects.requireNonNull;

import io.pinlog.engine.loading.ReleaseArchive;
import io.pinlog.sdk.Logic;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;

/**
 * Finds the classes that a release lacks, or has in different versions. Both only give warnings,
 * because code that never runs may use them.
 */
public final class ClassPathCheck {
  private static final String CLASS_SUFFIX = ".class";
  private static final String SDK_PREFIX = Logic.class.getPackageName().replace('.', '/') + "/";
  private static final int CONSTANT_CLASS_TAG = 7;
  private static final int MAX_NAMED_COUNT = 5;

  private ClassPathCheck() {}

  /** A library's own references are not checked, since many of its dependencies are optional. */
  public static List<String> listWarnings(ReleaseArchive archive) {
    Set<String> files = archive.listEntries();
    Set<String> referencedNames = new TreeSet<>();
    Set<String> duplicateNames = new TreeSet<>();
    for (String file : files) {
      if (!file.endsWith(CLASS_SUFFIX) || file.startsWith("META-INF/") || file.contains("-info")) {
        continue;
      }
      if (archive.containsEntryOutsideLibraries(file)) {
        addReferencedClasses(requireNonNull(archive.readEntry(file)), referencedNames);
      }
      if (archive.countEntries(file) > 1) {
        List<byte[]> copies = archive.readEntries(file).toList();
        if (copies.stream().anyMatch(copy -> !Arrays.equals(copy, copies.get(0)))) {
          duplicateNames.add(file.substring(0, file.length() - CLASS_SUFFIX.length()));
        }
      }
    }
    referencedNames.removeIf(name -> files.contains(name + CLASS_SUFFIX) || isProvided(name));
    List<String> warnings = new ArrayList<>();
    if (!referencedNames.isEmpty()) {
      warnings.add(
          "the release refers to classes that it lacks, so code that uses them fails: %s. Add their JARs under lib/"
              .formatted(formatNames(referencedNames)));
    }
    if (!duplicateNames.isEmpty()) {
      warnings.add(
          "the release has different classes with one name, and loads its own or that of the first library by name: %s"
              .formatted(formatNames(duplicateNames)));
    }
    return warnings;
  }

  private static void addReferencedClasses(byte[] classFile, Set<String> names) {
    ClassReader reader = new ClassReader(classFile);
    char[] buffer = new char[reader.getMaxStringLength()];
    for (int index = 1; index < reader.getItemCount(); index++) {
      // The second half of a long or a double has the offset 0.
      int offset = reader.getItem(index);
      if (offset > 0 && reader.readByte(offset - 1) == CONSTANT_CLASS_TAG) {
        Type type = Type.getObjectType(reader.readUTF8(offset, buffer));
        Type element = type.getSort() == Type.ARRAY ? type.getElementType() : type;
        if (element.getSort() == Type.OBJECT) {
          names.add(element.getInternalName());
        }
      }
    }
  }

  private static boolean isProvided(String name) {
    ClassLoader loader =
        name.startsWith(SDK_PREFIX)
            ? Logic.class.getClassLoader()
            : ClassLoader.getPlatformClassLoader();
    return loader.getResource(name + CLASS_SUFFIX) != null;
  }

  private static String formatNames(Set<String> names) {
    String text = String.join(", ", names.stream().limit(MAX_NAMED_COUNT).toList());
    return text.replace('/', '.')
        + (names.size() > MAX_NAMED_COUNT
            ? " and " + (names.size() - MAX_NAMED_COUNT) + " more"
            : "");
  }
}
