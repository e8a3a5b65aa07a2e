package io.pinlog.engine.schema;

import com.fasterxml.jackson.databind.JavaType;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.engine.json.Codecs;
import io.pinlog.engine.loading.UserCode;
import io.pinlog.sdk.Migration;
import io.pinlog.sdk.MigrationContext;
import java.lang.annotation.Annotation;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An upcaster, downcaster or migration: a static method of the value to convert. */
public record Converter(Method method) {
  /** Returns the annotated methods of {@code classes}, in an order that every JVM agrees on. */
  public static List<Converter> findConverters(
      List<Class<?>> classes, Class<? extends Annotation> annotation) {
    List<Converter> converters = new ArrayList<>();
    for (Class<?> type : classes) {
      for (Method method : type.getDeclaredMethods()) {
        if (method.isAnnotationPresent(annotation)) {
          Converter converter = new Converter(method);
          UserCode.checkDeclaration(
              Modifier.isStatic(method.getModifiers())
                  && (method.getParameterCount() == 1
                      || (annotation == Migration.class && converter.takesContext()))
                  && method.getReturnType() != void.class,
              "@%s %s must be static, take one parameter%s and return a value"
                  .formatted(
                      annotation.getSimpleName(),
                      converter,
                      annotation == Migration.class
                          ? ", then optionally a MigrationContext,"
                          : ""));
          UserCode.checkDeclaration(
              annotation == Migration.class
                  || !Modifier.isAbstract(converter.getSourceClass().getModifiers()),
              "the parameter of " + converter + " must be a concrete class");
          method.setAccessible(true);
          converters.add(converter);
        }
      }
    }
    converters.sort(Comparator.comparing(converter -> converter.method().toString()));
    return converters;
  }

  public Class<?> getSourceClass() {
    return method.getParameterTypes()[0];
  }

  /** Returns the return type, or its element type if it is a list. */
  public Class<?> getResultClass(Codecs codecs) {
    JavaType result = codecs.resolveType(method.getGenericReturnType());
    return (result.hasRawClass(List.class) ? result.getContentType() : result).getRawClass();
  }

  public Object convertValue(Object source) throws ReflectiveOperationException {
    return requireResult(method.invoke(null, source));
  }

  public Object migrateState(Object state, MigrationContext context)
      throws ReflectiveOperationException {
    return takesContext()
        ? requireResult(method.invoke(null, state, context))
        : convertValue(state);
  }

  private boolean takesContext() {
    return method.getParameterCount() == 2
        && method.getParameterTypes()[1] == MigrationContext.class;
  }

  private Object requireResult(@Nullable Object result) {
    if (result == null) {
      throw new PinlogException(ErrorCode.LOGIC_FAILED, this + " returned null");
    }
    return result;
  }

  @Override
  public String toString() {
    return method.getDeclaringClass().getSimpleName() + "." + method.getName();
  }
}
