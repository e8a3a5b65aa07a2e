package io.pinlog.engine.loading;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.sdk.Logic;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;

/** Loads a release, which sees the JDK, the SDK and its own libraries, and none of Pinlog's. */
public final class ReleaseClassLoader extends ClassLoader {
  private static final String SDK_PREFIX = Logic.class.getPackageName() + ".";

  static {
    registerAsParallelCapable();
  }

  private final ReleaseArchive archive;

  public ReleaseClassLoader(ReleaseArchive archive) {
    super("release", getPlatformClassLoader());
    this.archive = archive;
    // Whether the JVM runs with -ea must not affect decisions.
    clearAssertionStatus();
  }

  /** Loads the workflows, effect handlers and projections, without initializing them. */
  public List<Class<?>> loadComponents() {
    List<Class<?>> components = new ArrayList<>();
    for (String name : archive.getComponentCandidates()) {
      try {
        ClassReader reader = new ClassReader(requireNonNull(archive.readEntry(name)));
        if (ComponentClasses.isComponent(reader)) {
          String className = reader.getClassName();
          if (!name.equals(className + ".class")) {
            throw new ClassNotFoundException("expected the class at " + className + ".class");
          }
          components.add(loadClass(className.replace('/', '.')));
        }
      } catch (ClassNotFoundException | LinkageError | RuntimeException e) {
        throw new PinlogException(
            ErrorCode.RELEASE_REFUSED, "Cannot load " + name + " from the release: " + e, e);
      }
    }
    return components;
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (name.startsWith(SDK_PREFIX) || name.equals(InterruptChecks.class.getName())) {
      return Class.forName(name, false, ReleaseClassLoader.class.getClassLoader());
    }
    byte[] original = archive.readEntry(name.replace('.', '/') + ".class");
    if (original == null) {
      throw new ClassNotFoundException(name);
    }
    byte[] instrumented = InterruptChecks.instrumentClass(original);
    return defineClass(name, instrumented, 0, instrumented.length);
  }

  @Override
  protected @Nullable URL findResource(String name) {
    byte[] content = archive.readEntry(name);
    return content == null ? null : createUrl(name, content);
  }

  @Override
  protected Enumeration<URL> findResources(String name) {
    return Collections.enumeration(
        archive.readEntries(name).map(content -> createUrl(name, content)).toList());
  }

  private static URL createUrl(String name, byte[] content) {
    URLStreamHandler handler =
        new URLStreamHandler() {
          @Override
          protected URLConnection openConnection(URL resource) {
            return new URLConnection(resource) {
              @Override
              public void connect() {}

              @Override
              public InputStream getInputStream() {
                return new ByteArrayInputStream(content);
              }
            };
          }
        };
    try {
      return new URL("pinlog-release", "", -1, "/" + name, handler);
    } catch (MalformedURLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
