package io.pinlog.worker;

import io.pinlog.worker.deploy.DeployExtension;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.extension.WorkerExtension;
import io.pinlog.worker.imports.MappingCheckExtension;
import io.pinlog.worker.projection.ProjectionExtension;
import io.pinlog.worker.retention.RetentionExtension;
import io.pinlog.worker.search.SearchExtension;
import java.util.List;
import java.util.function.Function;

/** Lists the extensions that every worker runs. */
public final class WorkerExtensions {
  public static final List<Function<WorkerContext, WorkerExtension>> FACTORIES =
      List.of(
          DeployExtension::new,
          ProjectionExtension::new,
          UpcastExtension::new,
          RetentionExtension::new,
          SearchExtension::new,
          MappingCheckExtension::new);

  private WorkerExtensions() {}
}
