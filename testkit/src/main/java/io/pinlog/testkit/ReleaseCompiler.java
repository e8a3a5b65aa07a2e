package io.pinlog.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.pinlog.sdk.Logic;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/** Builds release JARs from source text, in memory. Equal sources give equal JARs. */
public final class ReleaseCompiler {
  private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

  private ReleaseCompiler() {}

  /** Compiles against the SDK; each string is one source file, which may hold several classes. */
  public static byte[] compileRelease(String... sources) {
    return createJar(compileClasses(sources));
  }

  /** Also compiles against {@code libraries}, and nests them under {@code lib/}. */
  public static byte[] compileRelease(List<Path> libraries, String... sources) throws IOException {
    Map<String, byte[]> entries = compileClasses(libraries, sources);
    for (Path library : libraries) {
      entries.put("lib/" + library.getFileName(), Files.readAllBytes(library));
    }
    return createJar(entries);
  }

  /** Returns a modifiable map from JAR entry name to class file. */
  public static Map<String, byte[]> compileClasses(String... sources) {
    return compileClasses(List.of(), sources);
  }

  private static Map<String, byte[]> compileClasses(List<Path> libraries, String... sources) {
    String classPath =
        Stream.concat(Stream.of(locateSdk()), libraries.stream())
            .map(Path::toString)
            .collect(Collectors.joining(File.pathSeparator));
    JavaCompiler compiler =
        requireNonNull(ToolProvider.getSystemJavaCompiler(), "Compiling a release needs a JDK");
    Map<String, byte[]> classes = new TreeMap<>();
    List<SourceFile> files =
        IntStream.range(0, sources.length)
            .mapToObj(index -> new SourceFile(index, sources[index]))
            .toList();
    StringWriter diagnostics = new StringWriter();
    try (JavaFileManager manager =
        new ClassCollector(compiler.getStandardFileManager(null, null, UTF_8), classes)) {
      List<String> options = List.of("-proc:none", "-classpath", classPath);
      if (!compiler.getTask(diagnostics, manager, null, options, null, files).call()) {
        throw new IllegalArgumentException("Compilation failed:\n" + diagnostics);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return classes;
  }

  /** Packs classes, resources and nested {@code lib/NAME.jar} files by entry name. */
  public static byte[] createJar(Map<String, byte[]> entries) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream jar = new ZipOutputStream(bytes)) {
      for (Map.Entry<String, byte[]> entry : new TreeMap<>(entries).entrySet()) {
        ZipEntry header = new ZipEntry(entry.getKey());
        header.setTimeLocal(ENTRY_TIME);
        jar.putNextEntry(header);
        jar.write(entry.getValue());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static Path locateSdk() {
    try {
      return Path.of(Logic.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IllegalStateException("Cannot locate the SDK on the class path", e);
    }
  }

  private static final class SourceFile extends SimpleJavaFileObject {
    private final String source;

    SourceFile(int index, String source) {
      super(URI.create("memory:///Source" + index + ".java"), JavaFileObject.Kind.SOURCE);
      this.source = source;
    }

    @Override
    public CharSequence getCharContent(boolean ignoreEncodingErrors) {
      return source;
    }

    /** Lets the file declare a public class of any name. */
    @Override
    public boolean isNameCompatible(String simpleName, JavaFileObject.Kind fileKind) {
      return !simpleName.endsWith("-info");
    }
  }

  private static final class ClassCollector extends ForwardingJavaFileManager<JavaFileManager> {
    private final Map<String, byte[]> classes;

    ClassCollector(JavaFileManager delegate, Map<String, byte[]> classes) {
      super(delegate);
      this.classes = classes;
    }

    @Override
    public JavaFileObject getJavaFileForOutput(
        JavaFileManager.Location location,
        String className,
        JavaFileObject.Kind kind,
        FileObject sibling) {
      String entryName = className.replace('.', '/') + kind.extension;
      return new SimpleJavaFileObject(URI.create("memory:///" + entryName), kind) {
        @Override
        public OutputStream openOutputStream() {
          return new ByteArrayOutputStream() {
            @Override
            public void close() {
              classes.put(entryName, toByteArray());
            }
          };
        }
      };
    }
  }
}
