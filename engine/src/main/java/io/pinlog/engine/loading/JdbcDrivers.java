package io.pinlog.engine.loading;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.lang.System.Logger.Level;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.function.Consumer;

/**
 * Registers the JDBC drivers of a release while its handlers are open. {@link DriverManager} looks
 * for drivers only once in a process, and would keep a registered one's release loaded.
 */
public final class JdbcDrivers {
  private static final String SERVICE_FILE = "META-INF/services/java.sql.Driver";

  private JdbcDrivers() {}

  /** Does nothing unless {@code loader} is that of a release with a driver. Safe to repeat. */
  @SuppressWarnings("unchecked") // The class is Registrar.
  public static void setRegistered(ClassLoader loader, boolean isRegistered) {
    if (!(loader instanceof ReleaseClassLoader) || loader.getResource(SERVICE_FILE) == null) {
      return;
    }
    try {
      Class<?> registrar = new RegistrarLoader(loader).defineRegistrar();
      ((Consumer<Boolean>) registrar.getConstructor().newInstance()).accept(isRegistered);
    } catch (IOException | ReflectiveOperationException | RuntimeException | LinkageError e) {
      System.getLogger(JdbcDrivers.class.getName())
          .log(Level.WARNING, "Cannot change the registration of a release's JDBC drivers", e);
    }
  }

  /** {@link DriverManager} shows a driver only to a caller whose class loader sees its class. */
  private static final class RegistrarLoader extends ClassLoader {
    RegistrarLoader(ClassLoader releaseLoader) {
      super(releaseLoader);
    }

    Class<?> defineRegistrar() throws IOException {
      String name = Registrar.class.getName();
      try (InputStream input =
          JdbcDrivers.class.getResourceAsStream("/" + name.replace('.', '/') + ".class")) {
        byte[] code = requireNonNull(input).readAllBytes();
        return defineClass(name, code, 0, code.length);
      }
    }
  }

  /** Runs in a {@link RegistrarLoader}, and so can use no other class of Pinlog. */
  public static final class Registrar implements Consumer<Boolean> {
    @Override
    public void accept(Boolean isRegistered) {
      ClassLoader releaseLoader = getClass().getClassLoader().getParent();
      try {
        if (isRegistered) {
          registerDrivers(releaseLoader);
          return;
        }
        for (Driver driver : DriverManager.drivers().toList()) {
          if (releaseLoader.equals(driver.getClass().getClassLoader())) {
            DriverManager.deregisterDriver(driver);
          }
        }
      } catch (SQLException | ServiceConfigurationError e) {
        throw new IllegalStateException(e);
      }
    }

    /** A driver registers itself only when its class is initialized, and not after a reopening. */
    private static void registerDrivers(ClassLoader releaseLoader) throws SQLException {
      Iterator<Driver> drivers = ServiceLoader.load(Driver.class, releaseLoader).iterator();
      while (drivers.hasNext()) {
        Driver driver = drivers.next();
        if (DriverManager.drivers().noneMatch(driver.getClass()::isInstance)) {
          DriverManager.registerDriver(driver);
        }
      }
    }
  }
}
