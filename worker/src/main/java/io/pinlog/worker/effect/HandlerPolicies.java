package io.pinlog.worker.effect;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.BindingState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EffectName;
import io.pinlog.api.v1.EffectRateLimit;
import io.pinlog.engine.task.EffectDefinition;
import io.pinlog.worker.logic.ReleaseCache;
import java.util.List;

/** Summarizes the handlers that a deployment binds to one effect name. Thread-safe. */
public final class HandlerPolicies {
  private static final int MAX_CACHED_COUNT = 10_000;

  /**
   * What the handlers of all logic versions and request schemas have in common.
   *
   * @param rateLimit the lowest that any of them declares
   */
  public record Policy(
      boolean hasRemoteHandler, boolean hasLocalHandler, EffectRateLimit rateLimit) {}

  private record PolicyKey(EffectName effect, long generation) {}

  private final ReleaseCache releases;
  private final Cache<PolicyKey, Policy> policies =
      Caffeine.newBuilder().maximumSize(MAX_CACHED_COUNT).executor(Runnable::run).build();

  public HandlerPolicies(ReleaseCache releases) {
    this.releases = releases;
  }

  /** Blocks while the handlers' releases load. */
  public Policy getPolicy(Deployment deployment, EffectName effect) {
    PolicyKey key = new PolicyKey(effect, deployment.getGeneration());
    Policy policy = policies.getIfPresent(key);
    if (policy == null) {
      policy = computePolicy(deployment, effect);
      policies.put(key, policy);
    }
    return policy;
  }

  private Policy computePolicy(Deployment deployment, EffectName effect) {
    List<EffectDefinition> handlers =
        deployment.getBindingTable().getBindingsList().stream()
            .filter(
                binding ->
                    binding.getKey().getKind() == BindingKind.BINDING_HANDLER
                        && binding.getKey().getStreamType().equals(effect.getStreamType())
                        && binding.getKey().getName().equals(effect.getName())
                        && binding.getState() != BindingState.BINDING_SUSPENDED)
            .map(Binding::getRelease)
            .distinct()
            .flatMap(release -> releases.getRelease(release).findEffect(effect.getName()).stream())
            .toList();
    double rate =
        handlers.stream()
            .mapToDouble(EffectDefinition::getMaxAttemptsPerSecond)
            .filter(limit -> limit > 0)
            .min()
            .orElse(0);
    return new Policy(
        handlers.stream().anyMatch(EffectDefinition::isRemote),
        handlers.stream().anyMatch(handler -> !handler.isRemote()),
        EffectRateLimit.newBuilder()
            .setAttemptsPerSecond(rate)
            .setGeneration(deployment.getGeneration())
            .build());
  }
}
