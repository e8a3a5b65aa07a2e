package io.pinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import org.junit.jupiter.api.Test;

final class ShortSliceThreadFactoryTest {
  private static final Path SCHEDULER_STATE = Path.of("/proc/thread-self/sched");
  private static final String SLICE_PATTERN = "se.slice +: +234567\n";

  @Test
  void threadHasTheSliceAndItsChildDoesNot() throws Exception {
    assumeTrue(
        Files.exists(SCHEDULER_STATE)
            && Version.parse(System.getProperty("os.version")).compareTo(Version.parse("6.12"))
                >= 0);
    ThreadFactory factory = ShortSliceThreadFactory.createYieldingFactory("test", 234_567);
    Callable<String> reader = () -> Files.readString(SCHEDULER_STATE);

    assertThat(callOnThread(factory, reader)).containsPattern(SLICE_PATTERN);
    assertThat(callOnThread(factory, () -> callOnThread(Thread::new, reader)))
        .doesNotContainPattern(SLICE_PATTERN);
  }

  private static String callOnThread(ThreadFactory factory, Callable<String> action)
      throws Exception {
    FutureTask<String> task = new FutureTask<>(action);
    factory.newThread(task).start();
    return task.get();
  }
}
