package io.pinlog.worker.deploy.plan;

import io.pinlog.api.BindingKeys;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.Deployment;
import io.pinlog.engine.check.Bindings;

/** Keeps what each converter returned after it has left the binding table, until it is back. */
final class UnboundConverters {
  private UnboundConverters() {}

  /** Returns {@code next} with every converter that {@code previous} knows and it does not bind. */
  static Deployment recordConverters(Deployment previous, Deployment next, ReleaseCode code) {
    Deployment.Builder recorded = Bindings.clearUnboundConverters(next).toBuilder();
    previous.getBindingTable().getUnboundConvertersList().stream()
        .filter(unbound -> !isBound(next, unbound.getKey()))
        .forEach(unbound -> recorded.getBindingTableBuilder().addUnboundConverters(unbound));
    Bindings bindings = new Bindings(previous, code::getManifest);
    for (Binding binding : previous.getBindingTable().getBindingsList()) {
      BindingKey key = binding.getKey();
      if ((key.getKind() == BindingKind.BINDING_UPCASTER
              || key.getKind() == BindingKind.BINDING_DOWNCASTER)
          && binding.getMaxVersion() == BindingKeys.ALL_VERSIONS
          && !isBound(next, key)) {
        recorded
            .getBindingTableBuilder()
            .addUnboundConvertersBuilder()
            .setKey(key)
            .addAllTargets(bindings.listTargets(binding.getRelease(), key));
      }
    }
    return recorded.build();
  }

  private static boolean isBound(Deployment deployment, BindingKey key) {
    return BindingKeys.findBinding(deployment.getBindingTable(), key, BindingKeys.ALL_VERSIONS)
        .isPresent();
  }
}
